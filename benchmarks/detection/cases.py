"""Every bank of a consortium twice: healthy, and with one fault."""

from dataclasses import dataclass, replace
from itertools import product

import numpy as np

from benchmarks.detection.generators.injection import inject_variant
from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.signature.compute import VolumeOrigin
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault

RATES = (0.05, 0.1, 0.2, 0.5)
TIMINGS = ("from_start", "later", "recovering", "fixed", "ramp", "intermittent")
"""A third of the faults have no clean history."""


@dataclass(frozen=True)
class Report:
    """What the detector sees of one snapshot, and its ground truth."""

    scores: dict[str, float]
    account_count: int
    fault_rate: float
    event: str | None


@dataclass(frozen=True)
class Case:
    healthy: list[Report]
    faulty: list[Report]
    mode: str
    kinds: tuple[str, ...]
    """The correct diagnoses."""
    timing: str


def measure_snapshots(snapshots, fault_rates, known=()):
    """Return the reports of one bank. `known` has the reports of its first snapshots."""
    reports, previous = [], None
    for index, snapshot in enumerate(snapshots):
        graph = build_graph(snapshot.accounts, snapshot.transfers, previous, snapshot.is_append)
        if index < len(known):
            reports.append(known[index])
        else:
            scores = compute_signature(graph, previous, volume_origin=VolumeOrigin(0.0, 0))
            reports.append(Report(scores, graph.account_count, fault_rates[index], snapshot.event))
        previous = graph
    return reports


def convert_bank(bank):
    """Return the case of a bank that its generator has already corrupted."""
    # A generator that counts whole rows misses the nominal rate slightly.
    rates = [
        min(RATES, key=lambda nominal: abs(nominal - rate))
        if rate and bank.timing != "ramp"
        else rate
        for rate in (snapshot.fault_rate for snapshot in bank.faulty)
    ]
    start = next((index for index, rate in enumerate(rates) if rate), len(rates))
    healthy = measure_snapshots(bank.healthy, [0.0] * len(rates))
    faulty = measure_snapshots(bank.faulty, rates, healthy[:start])
    return Case(healthy, faulty, bank.fault, bank.kinds, bank.timing)


def create_case(snapshots, seed, bank_index):
    """Return the case of a bank whose clean snapshots are `snapshots`."""
    rng = np.random.default_rng([seed, bank_index, 1])
    plans = list(product(FAULT_KINDS_BY_MODE, RATES, TIMINGS))
    mode, rate, timing = plans[
        np.random.default_rng(seed).permutation(len(plans))[bank_index % len(plans)]
    ]
    count = len(snapshots)
    start = 0 if timing in ("from_start", "fixed") else int(rng.integers(1, max(count - 2, 2)))
    indices = {
        "fixed": range(count // 2),
        "recovering": range(start, start + 1),
        "intermittent": range(start, count, 2),
    }
    rates = [rate * (index in indices.get(timing, range(start, count))) for index in range(count)]
    if timing == "ramp":
        rates = [each * (index - start + 1) / (count - start) for index, each in enumerate(rates)]
    inject = inject_variant if rng.random() < 0.5 else inject_fault

    def corrupt_snapshot(snapshot, rate):
        account_ids, fault_seed = snapshot.accounts["account_id"], int(rng.integers(2**31))
        transfers = inject(snapshot.transfers, account_ids, Fault(mode, rate), fault_seed)
        return replace(snapshot, transfers=transfers)

    corrupted = [
        corrupt_snapshot(each, rate) if rate else each
        for each, rate in zip(snapshots, rates, strict=True)
    ]
    healthy = measure_snapshots(snapshots, [0.0] * count)
    faulty = measure_snapshots(corrupted, rates, healthy[:start])
    return Case(healthy, faulty, mode, FAULT_KINDS_BY_MODE[mode], timing)
