"""Decides from sampled hashes whether this bank has extra rows, or lacks rows."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.alarms import NO_ALARM, find_alarm
from fedspectra.matching.baseline import COUNTS_SHAPE, compute_baseline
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
from fedspectra.matching.ledger import CREDIT, OWN, PEER, WINDOW_SLOTS, Ledger, Records
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.progress import ExportProgress

_NO_PEER = -1
_ASSUMED_SLOT_COUNT = 4
"""The number of slots whose evidence stands for a fault from before the matcher's start."""


class Fault(NamedTuple):
    """A fault that began `age` slots ago, and affects about `rate` of the interbank rows."""

    rate: float
    age: int


class Matcher:
    """The evidence of one bank. Peers are numbered from 0.

    Args:
        slot: The present slot.
        open_rates: By holder, the rate of a fault that is known to be open. It is reported until
            there is evidence of its end.
    """

    def __init__(self, slot: int, open_rates: dict[int, float], parameters: Parameters) -> None:
        self._parameters, self._ratio_table = parameters, build_ratio_table(parameters)
        self._first_slot, self._slot, self._open_rates = slot, slot, open_rates
        self._ledger, self._progress = Ledger(), ExportProgress(parameters, slot)
        self._counts = np.zeros((1, *COUNTS_SHAPE))
        self._baseline = compute_baseline(self._counts, parameters)
        self._peer_slots, self._peer_watermarks = np.zeros(1, np.int64), np.zeros(1, np.int64)
        self._peer_shares = np.zeros((1, *SHARES_SHAPE), np.uint8)
        self._shares = self._peer_shares[0].tobytes()
        self._slot_limits = np.full((2, WINDOW_SLOTS), parameters.slot_limit)
        """By [holder, age]. An export after a long gap has a higher limit, as it has many jobs."""

    def replace_peers(self, counts: dict[int, NDArray[np.float64]], history: Records) -> None:
        """Start again with the peers in `counts`, whose matched `history` has those counts."""
        peer_count = max(counts) + 1
        self._counts = _extend_array(self._counts, peer_count)
        self._peer_slots = _extend_array(self._peer_slots, peer_count)
        self._peer_watermarks = _extend_array(self._peer_watermarks, peer_count)
        self._peer_shares = _extend_array(self._peer_shares, peer_count)
        self._counts[list(counts)] = list(counts.values())
        self._baseline = compute_baseline(self._counts, self._parameters)
        self._ledger.replace_peers(list(counts), history, self._slot)

    def add_rows(self, slot: int, rows: Records, statuses: dict[int, Status]) -> None:
        """Advance to `slot`, with the ROW records and the peers' `statuses` that have arrived.

        All their peers must have been passed to `replace_peers`. Later slots count as `slot`.
        """
        if statuses:
            peers, values = list(statuses), statuses.values()
            self._peer_slots[peers] = [min(each.slot, slot) for each in values]
            self._peer_watermarks[peers] = [min(each.watermark, slot) for each in values]
            shares = np.frombuffer(b"".join(each.shares for each in values), np.uint8)
            self._peer_shares[peers] = shares.reshape(-1, *SHARES_SHAPE)
        rows["slot"] = np.minimum(rows["slot"], slot)
        limits, limit = self._slot_limits[OWN], self._parameters.slot_limit
        if elapsed := min(slot - self._slot, WINDOW_SLOTS):
            limits[elapsed:] = limits[:-elapsed]
            limits[:elapsed] = limit * (slot - self._progress.export_slot) ** (1 / 3)
        self._slot = slot
        matches = self._ledger.add_rows(rows, slot)
        own_count = int(np.count_nonzero(rows["holder"] == OWN))
        self._progress.record_rows(slot, self._ledger.rows, rows, matches, own_count)

    def get_status(self) -> Status:
        """Return the status for the peers, with the shares of the latest `assess_rows`."""
        return Status(self._slot, self._progress.get_watermark(), self._shares)

    def assess_rows(self) -> dict[int, Fault | None]:
        """Return the fault that each holder's rows show.

        Unmatched `OWN` rows are extra rows, and unmatched `PEER` rows are missing ones. A holder
        without any evidence is absent.
        """
        progress, rows = self._progress, self._ledger.rows
        expectations = Expectations(
            self._slot,
            self._baseline,
            self._counts[:, -1, :, :, 0].sum(axis=0),
            progress.get_watermark(),
            progress.latest_slot,
            progress.compute_late_shares(),
            self._peer_slots,
            self._peer_watermarks,
            self._peer_shares,
        )
        table, parameters = self._ratio_table, self._parameters
        ratios, sums = sum_evidence(rows, expectations, table, _NO_PEER, parameters)
        faults: dict[int, Fault | None] = {}
        for holder in (OWN, PEER):
            if not ratios[holder].any():
                continue
            direction, rate_index, age = self._find_alarm(ratios, holder, 1.0)
            if direction != NO_ALARM:
                bin_count = AGE_EDGES.searchsorted(age, "right")
                worst_peer = int(sums[holder, direction, :bin_count, 1].sum(axis=0).argmax())
                others, _ = sum_evidence(rows, expectations, table, worst_peer, parameters)
                direction, _, _ = self._find_alarm(others, holder, parameters.single_peer_factor)
            fault = Fault(float(FAULT_RATES[rate_index]), age)
            faults[holder] = None if direction == NO_ALARM else fault
        self._shares = encode_shares(sums, expectations).tobytes()
        return faults

    def _find_alarm(
        self, ratios: NDArray[np.float64], holder: int, weight: float
    ) -> tuple[int, int, int]:
        """Return `find_alarm` for the `ratios` of `holder`, if they count `weight` times."""
        parameters, first_age = self._parameters, self._slot - self._first_slot
        if rate := self._open_rates.get(holder):
            rate_index = np.abs(np.log(FAULT_RATES / rate)).argmin()
            ages = slice(first_age, first_age + _ASSUMED_SLOT_COUNT)
            ratios[holder, ages, CREDIT, rate_index] = parameters.alarm_level
        level = parameters.alarm_level / weight
        if holder == OWN:
            level /= parameters.own_row_weight
        # The bank's own debits are in flight for as long as it chooses, so they prove nothing.
        debit_limit = 0.0 if holder == OWN else parameters.slow_slot_limit
        return find_alarm(ratios[holder], self._slot_limits[holder], debit_limit, level, parameters)


def _extend_array(array: NDArray[Any], length: int) -> NDArray[Any]:
    """Return `array`, with zeros appended if its first axis is shorter than `length`."""
    zeros = np.zeros((max(length - len(array), 0), *array.shape[1:]), array.dtype)
    return np.concatenate((array, zeros))
