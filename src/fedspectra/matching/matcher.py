"""Decides from sampled hashes whether this bank has extra rows, or lacks rows."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.alarms import NO_ALARM, Alarm, find_alarm
from fedspectra.matching.baseline import compute_baseline, sum_healthy_counts
from fedspectra.matching.envelopes import Status
from fedspectra.matching.evidence import (
    AGE_EDGES,
    FAULT_RATES,
    SHARES_SHAPE,
    Expectations,
    build_ratio_table,
    encode_shares,
    sum_evidence,
)
from fedspectra.matching.history import NO_ROWS, ROWS_PER_SLOT, KnownFaults, PairHistory
from fedspectra.matching.history_faults import find_history_faults
from fedspectra.matching.ledger import (
    CREDIT,
    DEBIT,
    HOLDERS,
    OWN,
    PEER,
    UNMATCHED,
    WINDOW_SLOTS,
    Ledger,
    Records,
)
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.progress import ExportProgress, PeerLateness
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_NO_PEER = -1
_MIN_EXTRA_PROBABILITY = 0.9
_BATCH_SLOT_COUNT = 12
"""The histories that arrive within so many slots are searched for a fault together."""


class Fault(NamedTuple):
    """A fault that began `age` slots ago, and affects about `rate` of the interbank rows."""

    rate: float
    age: int


class _KnownFault(NamedTuple):
    """A fault that began in the slot `onset`, and was still open in `slot`."""

    direction: int
    rate: float
    slot: int
    onset: int


class Matcher:
    """The evidence of one bank. Peers are numbered from 0.

    Args:
        slot: The present slot.
        open_rates: By holder, the rate of a fault that is known to be open. It is reported until
            there is evidence of its end.
    """

    def __init__(self, slot: int, open_rates: dict[int, float], parameters: Parameters) -> None:
        self._parameters, self._ratio_table = parameters, build_ratio_table(parameters)
        self._slot = self._batch_slot = slot
        self._batch: dict[int, PairHistory] = {}
        self._alarmed_holders: set[int] = set()
        self._known_faults = {
            holder: _KnownFault(CREDIT, rate, slot, slot) for holder, rate in open_rates.items()
        }
        self._ledger, self._progress = Ledger(), ExportProgress(parameters, slot)
        self._lateness = PeerLateness()
        self._counts = np.zeros((1, 2, 2, 2, 2))
        self._usual_credits = np.zeros(1)
        self._baseline = compute_baseline(self._counts, parameters)
        self._peer_slots, self._peer_watermarks = np.zeros(1, np.int64), np.zeros(1, np.int64)
        self._peer_shares = np.zeros((1, *SHARES_SHAPE), np.uint8)
        self._shares = self._peer_shares[0].tobytes()
        self._slot_limits = np.ones((2, WINDOW_SLOTS))
        """By [holder, age]. An export after a long gap has a higher limit, as it has many jobs."""

    def replace_peers(self, pairs: Mapping[int, PairHistory], known: KnownFaults) -> None:
        """Start again with the peers of `pairs`, and search their histories for a fault."""
        peer_count, slot = max(pairs) + 1, self._slot
        self._lateness.add_peers(peer_count)
        self._counts = _extend_array(self._counts, peer_count)
        self._usual_credits = _extend_array(self._usual_credits, peer_count)
        self._peer_slots = _extend_array(self._peer_slots, peer_count)
        self._peer_watermarks = _extend_array(self._peer_watermarks, peer_count)
        self._peer_shares = _extend_array(self._peer_shares, peer_count)
        unmatched_rows = np.concatenate([each.unmatched_rows for each in pairs.values()])
        self._ledger.replace_peers(list(pairs), unmatched_rows, slot)
        if slot > self._batch_slot + _BATCH_SLOT_COUNT:
            self._batch_slot, self._batch = slot, {}
        self._batch |= {peer: each._replace(unmatched_rows=NO_ROWS) for peer, each in pairs.items()}
        rates = self._search_batch(known)
        for peer, pair in self._batch.items():
            self._counts[peer] = sum_healthy_counts(pair.counts, rates)
            self._usual_credits[peer] = pair.counts[:, ROWS_PER_SLOT, PEER, CREDIT, 0].sum()
        self._baseline = compute_baseline(self._counts, self._parameters)

    def _search_batch(self, known: KnownFaults) -> NDArray[np.float64]:
        """Return `find_history_faults` of the latest histories, and record those faults."""
        pairs = [each for each in self._batch.values() if each.key_kind is not None]
        if 2 * len(pairs) <= np.count_nonzero(self._counts.any(axis=(1, 2, 3, 4))):
            pairs = []  # A few renewed pairs do not represent the counterparties.
        all_rates = find_history_faults(pairs, known.is_accepted, self._parameters)
        for holder, rates in enumerate(all_rates):
            if not rates.any():
                rates += known.lasting_rates.get(holder, 0.0)
                continue
            day_count = int(np.flatnonzero(rates.any(axis=1))[-1]) + 1
            direction = CREDIT if rates[:, CREDIT].any() else DEBIT
            rate = float(np.median(rates[: max(day_count - 1, 1), direction]))
            onset = self._batch_slot - SLOTS_PER_DAY * day_count
            self._known_faults[holder] = _KnownFault(direction, rate, self._batch_slot, onset)
        return all_rates

    def add_rows(self, slot: int, rows: Records, statuses: dict[int, Status]) -> None:
        """Advance to `slot`, with the ROW records and the peers' `statuses` that have arrived.

        All their peers must have been passed to `replace_peers`. Later slots count as `slot`.
        """
        watermarks = self._peer_watermarks.copy()
        if statuses:
            peers, values = list(statuses), statuses.values()
            self._peer_slots[peers] = [min(each.slot, slot) for each in values]
            self._peer_watermarks[peers] = [min(each.watermark, slot) for each in values]
            shares = np.frombuffer(b"".join(each.shares for each in values), np.uint8)
            self._peer_shares[peers] = shares.reshape(-1, *SHARES_SHAPE)
        rows["slot"] = np.minimum(rows["slot"], slot)
        limits = self._slot_limits[OWN]
        if elapsed := min(slot - self._slot, WINDOW_SLOTS):
            limits[elapsed:] = limits[:-elapsed]
            limits[:elapsed] = (slot - self._progress.export_slot) ** (1 / 3)
        self._slot = slot
        matches = self._ledger.add_rows(rows, slot)
        own_count = int(np.count_nonzero(rows["holder"] == OWN))
        self._progress.record_rows(slot, self._ledger.rows, rows, matches, own_count)
        self._lateness.record_rows(self._ledger.rows, rows, matches, watermarks)

    def get_status(self) -> Status:
        """Return the status for the peers, with the shares of the latest `assess_rows`."""
        return Status(self._slot, self._progress.predict_watermark(self._slot), self._shares)

    def assess_rows(self) -> dict[int, Fault | None]:
        """Return the fault that each holder's rows show.

        Unmatched `OWN` rows are extra rows, and unmatched `PEER` rows are missing ones. A holder
        without any evidence is absent.
        """
        progress, rows = self._progress, self._ledger.rows
        expectations = Expectations(
            self._slot,
            self._baseline,
            self._usual_credits.sum(),
            progress.get_watermark(),
            progress.latest_slot,
            progress.compute_late_shares(),
            self._lateness.compute_shares(),
            self._peer_slots,
            self._peer_watermarks,
            self._peer_shares,
        )
        table, parameters = self._ratio_table, self._parameters
        ratios, sums = sum_evidence(rows, expectations, table, _NO_PEER, parameters)
        self._shares = encode_shares(sums, expectations).tobytes()
        faults = {
            holder: self._find_fault(holder, ratios, sums, expectations)
            for holder in HOLDERS
            if ratios[holder].any() or (holder in self._known_faults and self._counts.any())
        }
        self._alarmed_holders = {holder for holder, fault in faults.items() if fault}
        return faults

    def find_extra_rows(self, fault: Fault) -> NDArray[np.uint32]:
        """Return the `position` of each own row that `fault` of `assess_rows` has likely added.

        A copy is left out, since it is unknown which of the equal rows is the true one.
        """
        rows = self._ledger.rows
        rows = rows[(rows["holder"] == OWN) & (rows["slot"] >= self._slot - fault.age - 1)]
        cells = rows["peer"].astype(np.int64) << 17 | rows["hash"].astype(np.int64) << 1
        cells |= rows["direction"]
        is_unmatched, matched = rows["state"] == UNMATCHED, rows["expected_match"] / 255
        faulty = matched * fault.rate
        is_extra = is_unmatched & (faulty >= _MIN_EXTRA_PROBABILITY * (1 - matched + faulty))
        is_extra &= (rows["slot"] >= self._slot - fault.age) & ~np.isin(cells, cells[~is_unmatched])
        return np.asarray(rows["position"][is_extra])

    def _find_fault(
        self,
        holder: int,
        ratios: NDArray[np.float32],
        sums: NDArray[np.float64],
        expectations: Expectations,
    ) -> Fault | None:
        """Return the fault in the rows of `holder`, given the results of `sum_evidence`."""
        alarm, parameters = self._find_alarm(ratios, holder, 1.0), self._parameters
        if alarm.direction == NO_ALARM:
            return None
        rate, known = float(FAULT_RATES[alarm.rate_index]), self._known_faults.get(holder)
        if known and alarm.age >= self._slot - known.slot:
            return Fault(rate, self._slot - known.onset)
        bin_count = AGE_EDGES.searchsorted(alarm.age, "right")
        worst_peer = int(sums[holder, alarm.direction, :bin_count, 1].sum(axis=0).argmax())
        rows, table = self._ledger.rows, self._ratio_table
        others, _ = sum_evidence(rows, expectations, table, worst_peer, parameters)
        confirmed = self._find_alarm(others, holder, parameters.single_peer_factor)
        return None if confirmed.direction == NO_ALARM else Fault(rate, alarm.age)

    def _find_alarm(self, ratios: NDArray[np.float32], holder: int, weight: float) -> Alarm:
        """Return `find_alarm` for the `ratios` of `holder`, if they count `weight` times."""
        parameters, known = self._parameters, Alarm()
        if fault := self._known_faults.get(holder):
            rate_index = int(np.abs(np.log(FAULT_RATES / max(fault.rate, 1e-3))).argmin())
            known = Alarm(fault.direction, rate_index, int(self._slot - fault.slot))
        level = parameters.alarm_level / weight
        if holder in self._alarmed_holders:
            level *= parameters.open_level_factor
        if holder == OWN:
            level /= parameters.own_row_weight
        limits = self._slot_limits[holder] * parameters.slot_limit
        return find_alarm(ratios[holder], limits, level, known, parameters)


def _extend_array(array: NDArray[Any], length: int) -> NDArray[Any]:
    """Return `array`, with zeros appended if its first axis is shorter than `length`."""
    zeros = np.zeros((max(length - len(array), 0), *array.shape[1:]), array.dtype)
    return np.concatenate((array, zeros))
