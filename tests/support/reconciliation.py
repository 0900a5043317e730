"""A consortium as counts per slot, and its rounds through the reconcilers and the detector."""

from collections import defaultdict
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np

from fedspectra.detection.detector import Detector
from fedspectra.detection.state import DetectorState
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.reconciliation.counting import Counts, PeriodCounts
from fedspectra.reconciliation.envelopes import CountEnvelope
from fedspectra.reconciliation.reconciler import Reconciler
from fedspectra.reconciliation.series import DAY_COUNT, SLOT_COUNT

DAY = 288
MIDNIGHT = 180
"""The step at which the first day after the history is complete."""
FIRST_SLOT = 20_000 * 288
START = 4 * 288 + 108
"""Index of the first slot after the history: 09:00 on the fifth day."""


class Network:
    """`counts` is [slot, bank, direction, counterparty]. Step k ends at slot `START + k`."""

    def __init__(self, sizes=(1,) * 12, step_count=48, batch_share=0.0, row_count=300, seed=0):
        self.rng = rng = np.random.default_rng(seed)
        self.ids, self.step_count = [f"b{index:02}" for index in range(len(sizes))], step_count
        rates = np.outer(sizes, sizes) * (1 - np.eye(len(sizes))) * row_count / sum(sizes)
        cycle = 1 - 0.5 * np.cos(2 * np.pi * np.arange(START + step_count) / 288)
        debits = rng.poisson(cycle[:, None, None] * rates)
        batched = rng.binomial(debits, batch_share)
        credits = rng.binomial(debits - batched, 0.994)
        delayed = rng.binomial(credits, 0.015)
        credits += np.roll(delayed, 1, axis=0) - delayed
        for payee in range(len(sizes)):
            for stop in range(72 + payee % 12, len(debits), 72):
                credits[stop, :, payee] += batched[stop - 72 : stop, :, payee].sum(axis=0)
        self.counts = np.stack([debits, credits.swapaxes(1, 2)], axis=2)
        self.recount_serial = 0
        self.clock_changes = {}
        """By bank: the step from which its clock is ahead, and by how many slots."""
        self.late_slot_count = None
        """The `allowed_lateness` that the banks declare."""

    def scale_rows(self, bank, factor, first_step=-START, stop_step=10**6, direction=slice(None)):
        rows = self.counts[START + first_step : START + stop_step, bank, direction]
        rows[:] = rows * int(factor) + self.rng.binomial(rows, factor % 1)

    def create_counts(self, bank, step):
        change_step, offset = self.clock_changes.get(bank, (0, 0))
        counts, gap = self.counts[: START + step, bank], range(0)
        if step > change_step and offset:
            before, after = np.split(counts, [max(START + change_step, -offset)])
            counts = np.zeros((max(len(before), len(counts) + offset), *counts.shape[1:]))
            counts[: len(before)] += before
            counts[len(before) + offset :][: len(after)] += after
            # `Timeline.gaps` has the hour that a clock skips.
            gap = range(len(before), len(before) + offset) if step - change_step < 48 else gap

        def create_periods(width, period_count):
            end = len(counts) // width
            recent = counts[max(end - period_count, 0) * width : end * width]
            sums = recent.reshape(-1, width, *counts.shape[1:]).sum(axis=1)
            values = np.zeros((len(self.ids), 2, period_count), np.int32)
            values[..., period_count - len(sums) :] = sums.T
            starts = width * np.arange(end - period_count, end)
            is_known = (starts >= 0) & ~((starts >= gap.start) & (starts < gap.stop) & (width == 1))
            return PeriodCounts(FIRST_SLOT // width + end, values, is_known)

        return Counts(
            snapshot=step + 1,
            names=tuple(self.ids),
            days=create_periods(DAY, DAY_COUNT),
            slots=create_periods(1, SLOT_COUNT),
            late_share=0.0 if step else None,
            open_slot=self.late_slot_count and FIRST_SLOT + len(counts) - self.late_slot_count,
            recount_serial=self.recount_serial,
        )


class DailyNetwork(Network):
    """Its banks have only dates. With `is_stream` false, each snapshot is a full window."""

    def __init__(self, day_count, sizes=(1,) * 6, is_stream=True, row_count=30, seed=0):
        super().__init__(sizes, MIDNIGHT + day_count * DAY + 1, row_count=row_count, seed=seed)
        self.is_stream = is_stream

    def create_counts(self, bank, step):
        counts = super().create_counts(bank, step)
        return replace(counts, slots=None, late_share=counts.late_share if self.is_stream else None)


class Rounds:
    """`change_envelope` returns the encodings that arrive in place of one that a bank sends."""

    def __init__(self, network, change_envelope=lambda sender, recipient, content: [content]):
        self.network, self.change_envelope, self.state = network, change_envelope, DetectorState()
        self.reconcilers, self.inboxes = defaultdict(Reconciler), defaultdict(list)
        self.entries, self.findings, self.version = {}, {}, 0
        self.revoked_ids = set()

    def run_steps(self, steps=None, is_present=lambda bank, step: True):
        for step in range(self.network.step_count) if steps is None else steps:
            banks = [each for each in enumerate(self.network.ids) if is_present(each[0], step)]
            self.run_round({name: self.network.create_counts(bank, step) for bank, name in banks})
        return self

    def run_round(self, counts, accepted=()):
        findings = self.exchange_counts(counts)
        contributions = []
        for name, each in findings.items():
            contribution = create_contribution(name, counts[name].snapshot)
            self.entries[name] = msgspec.structs.replace(
                contribution,
                base_version=self.version,
                evidence=contribution.evidence | each.evidence,
                counterparty_counts=each.counterparty_counts,
            )
            contributions.append(self.entries[name])
        self.version += 1
        detector = Detector(self.state, WeightingPolicy(), self.version)
        decisions = detector.decide_contributions(contributions, accepted)
        banks = {name: each.bank for name, each in zip(findings, decisions, strict=True)}
        self.state = detector.advance_state(banks, accepted)

    def exchange_counts(self, counts, entries=None):
        """Run a round's two exchanges among the banks of `counts`, and return their findings."""
        entries = self.state.revoked_banks | self.state.banks if entries is None else entries
        for is_final in (False, True):
            sent = {}
            for name, own in counts.items():
                reconciler, entry = self.reconcilers[name], entries.get(name)
                reconciler.update_counts(own, entry.incidents if entry else ())
                for sender, content in self.inboxes.pop(name, ()):
                    with suppress(ValueError):
                        envelope = msgspec.msgpack.decode(content, type=CountEnvelope)
                        reconciler.accept_envelope(sender, envelope)
                if is_final:
                    self.findings[name] = reconciler.create_findings(entry)
                sent[name] = reconciler.create_envelopes(self.network.ids, is_final)
            for name, envelopes in sent.items():
                for peer in sorted(envelopes.keys() - self.revoked_ids):
                    arrivals = self.change_envelope(
                        name, peer, msgspec.msgpack.encode(envelopes[peer])
                    )
                    self.inboxes[peer] += [(name, each) for each in arrivals]
        return {name: self.findings[name] for name in counts}

    def restart_banks(self, names=None, keeps_memory=False):
        for name in names or self.network.ids:
            self.reconcilers[name] = Reconciler(
                self.reconcilers[name].memory if keeps_memory else None
            )
            self.inboxes.pop(name, None)

    @property
    def incidents(self):
        return {name: bank.incidents for name, bank in self.state.banks.items() if bank.incidents}


def create_contribution(client_id, snapshot):
    return Contribution(
        client_id=client_id,
        update_id="",
        update_digest="",
        base_version=0,
        graph_version="",
        account_count=1000,
        snapshot=snapshot,
        snapshot_id=str(snapshot),
        scores={},
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(),
    )
