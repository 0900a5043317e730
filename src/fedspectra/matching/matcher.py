"""Decides from sampled hashes whether this bank has extra rows, or lacks rows."""

import statistics
from collections import deque
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.alarms import NO_ALARM, Alarm, AlarmState, KnownFault
from fedspectra.matching.baseline import (
    SUMS_SHAPE,
    compute_baseline,
    estimate_daily_rates,
    sum_healthy_counts,
)
from fedspectra.matching.collectors import CollectorTable, exclude_collections
from fedspectra.matching.envelopes import Episode, Status
from fedspectra.matching.episodes import MAX_EPISODE_COUNT, find_episodes
from fedspectra.matching.evidence import (
    FAULT_RATES,
    build_ratio_table,
    find_rate_index,
    is_refuted,
    sum_excess,
    sum_ratios,
)
from fedspectra.matching.expectations import EPISODE, Expectations, rate_rows
from fedspectra.matching.fault_ends import find_last_faulty_index, select_dating_rows
from fedspectra.matching.history import NO_MATCHES, NO_ROWS, KnownFaults, PairHistory
from fedspectra.matching.history_faults import find_history_faults
from fedspectra.matching.lags import PairLags
from fedspectra.matching.ledger import (
    BATCH,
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
from fedspectra.matching.progress import ExportProgress
from fedspectra.matching.shares import (
    CODE_COUNT,
    SHARES,
    SHARES_SHAPE,
    clear_empty_bins,
    encode_shares,
    pool_shares,
)
from fedspectra.matching.unjudged import UnjudgedPeriod, select_unjudged_rows
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_NO_PEER = -1
_MIN_EXTRA_PROBABILITY = 0.9
_RELEASE_SLOTS = 12
"""The repair learns for so many slots of a row that has matched late."""
_BATCH_SLOT_COUNT = 12
"""The histories that arrive within so many slots are searched for a fault together."""


class Fault(NamedTuple):
    """A fault that began `age` slots ago, and affects about `rate` of the interbank rows."""

    rate: float
    age: int
    direction: int
    """That of the holder's rows which show it."""


class Matcher:
    """The evidence of one bank. Peers are numbered from 0.

    Args:
        slot: The present slot, in which the bank's history ends.
        unjudged: The part of that history which is evidence.
        open_faults: By holder, a fault that is known to be open. It is reported until
            there is evidence of its end.
    """

    def __init__(
        self,
        slot: int,
        unjudged: UnjudgedPeriod,
        open_faults: dict[int, Fault],
        collectors: CollectorTable,
        parameters: Parameters,
    ) -> None:
        self._parameters, self._ratio_table = parameters, build_ratio_table()
        self._slot = self._batch_slot = self._assessed_slot = slot
        self._batch: dict[int, PairHistory] = {}
        self._states = [AlarmState(parameters) for _ in HOLDERS]
        for holder, (rate, age, direction) in open_faults.items():
            self._states[holder].known_fault = KnownFault(direction, rate, slot, slot - age)
        self._ledger, self._progress = Ledger(), ExportProgress(parameters, slot)
        for slots in unjudged.exports:
            self._progress.hold_slots(slots)
        self._start_slot, self._judged_slot = slot, unjudged.judged_slot
        self._window_slot = max(unjudged.judged_slot, slot - WINDOW_SLOTS)
        """The histories' rows after this slot enter the ledger."""
        self._dating_rows: list[Records] = []
        """The results of `select_dating_rows`, while a known fault can precede the start."""
        self._unjudged_until = -WINDOW_SLOTS
        """The latest slot in which a history has added rows to the ledger."""
        self._lags, self._collectors = PairLags(), collectors
        self._first_lags: dict[int, tuple[int, int]] = {}
        """By peer and holder: the lags that the pair's latest history has shown."""
        self._late_matches: deque[tuple[int, Records]] = deque()
        """With their slots: the recent MATCH records whose own row came before the peer's."""
        self._counts = np.zeros((1, *SUMS_SHAPE))
        self._baseline = compute_baseline(self._counts, parameters)
        self._peer_slots, self._peer_watermarks = np.zeros(1, np.int64), np.zeros(1, np.int64)
        self._peer_shares = np.zeros((1, *SHARES_SHAPE), np.uint8)
        self._shares = np.full(SHARES_SHAPE, CODE_COUNT - 1, np.uint8).tobytes()
        self._peer_leading_codes = np.zeros(1, np.uint8)
        self._peer_episodes = np.zeros((1, MAX_EPISODE_COUNT), EPISODE)
        self._episodes: tuple[Episode, ...] = ()
        """With `_shares`: what `assess_rows` has found in `_assessed_slot`."""

    @property
    def has_baseline(self) -> bool:
        """Whether any pair's history has shown its usual unmatched share."""
        return bool(self._counts.any())

    def replace_peers(
        self,
        pairs: Mapping[int, PairHistory],
        known: KnownFaults,
        present_slot: int,
        idle_slot_count: int,
        awaited_count: int,
    ) -> None:
        """Start again with the peers of `pairs`, and search their histories for a fault.

        The bank's history ends with an export that arrived `idle_slot_count` before `present_slot`.
        `awaited_count` further peers are about to send their histories.
        """
        peer_count, slot = max(pairs) + 1, self._slot
        is_starting = present_slot <= self._start_slot + _BATCH_SLOT_COUNT
        first_peers = pairs.keys() - self._first_lags.keys() if is_starting else set()
        self._dating_rows += [
            select_dating_rows(pairs[peer], self._judged_slot, present_slot, idle_slot_count)
            for peer in sorted(first_peers)
        ]
        pairs = {
            peer: select_unjudged_rows(
                pair,
                self._window_slot if peer in first_peers else None,
                present_slot,
                idle_slot_count,
            )
            for peer, pair in pairs.items()
        }
        for peer, pair in pairs.items():
            offset = 0 if pair.offset is None else pair.offset + idle_slot_count
            own_lag, peer_lag = pair.posting_lags
            self._first_lags[peer] = own_lag + offset, peer_lag - offset
            self._lags.replace_peer(peer, self._first_lags[peer])
            self._record_late_matches(pair.matches, pair.offset or 0)
        self._counts = _extend_array(self._counts, peer_count)
        self._peer_episodes = _extend_array(self._peer_episodes, peer_count)
        self._peer_slots = _extend_array(self._peer_slots, peer_count)
        self._peer_watermarks = _extend_array(self._peer_watermarks, peer_count)
        self._peer_shares = _extend_array(self._peer_shares, peer_count)
        self._peer_leading_codes = _extend_array(self._peer_leading_codes, peer_count)
        unmatched_rows = np.concatenate([each.unmatched_rows for each in pairs.values()])
        self._ledger.replace_peers(list(pairs), unmatched_rows, slot)
        if unjudged_pairs := [each for each in pairs.values() if len(each.rows)]:
            self._add_unjudged_rows(unjudged_pairs, present_slot)
        if slot > self._batch_slot + _BATCH_SLOT_COUNT:
            self._batch_slot, self._batch = slot, {}
        for peer, pair in pairs.items():
            self._batch[peer] = pair._replace(
                unmatched_rows=NO_ROWS, matches=NO_MATCHES, rows=NO_ROWS
            )
        rates = self._search_batch(known, awaited_count)
        for peer, pair in self._batch.items():
            self._counts[peer] = sum_healthy_counts(pair.counts, rates)
        self._baseline = compute_baseline(self._counts, self._parameters)

    def _add_unjudged_rows(self, pairs: list[PairHistory], slot: int) -> None:
        """Make the `rows` of `pairs`, whose histories have arrived in `slot`, evidence."""
        rows = np.concatenate([each.rows for each in pairs])
        self._ledger.add_rows(rows[np.argsort(rows["slot"], kind="stable")], self._slot)
        self._progress.record_history(self._ledger.rows[-len(rows) :])
        # The peers' histories can end later, and the bank may yet export that period in any order.
        # The peers take that lag from the histories, so it must not be in the watermark too.
        offset = statistics.median_low(each.offset or 0 for each in pairs)
        self._progress.hold_slots(range(slot + offset + 1, slot + 1), is_reported=False)
        self._unjudged_until = slot

    def backdate_start(self, slot_count: int) -> None:
        """Record that the bank's history had ended `slot_count` slots before the first slot."""
        self._judged_slot -= slot_count
        self._window_slot -= slot_count
        self._progress.export_slot -= slot_count
        self._progress.hold_slots(range(self._start_slot - slot_count + 1, self._start_slot + 1))
        for peer, (own_lag, peer_lag) in self._first_lags.items():
            self._lags.replace_peer(peer, (own_lag + slot_count, peer_lag))

    def _search_batch(self, known: KnownFaults, awaited_count: int) -> NDArray[np.float64]:
        """Return `find_history_faults` of the latest histories, and record those faults."""
        pairs = [each for each in self._batch.values() if each.key_kind is not None]
        others = np.setdiff1d(np.flatnonzero(self._counts.any(axis=(1, 2, 3, 4))), [*self._batch])
        if len(pairs) <= len(others) + awaited_count:
            pairs = []  # A few renewed or early pairs do not represent the counterparties.
        all_rates = find_history_faults(pairs, known.is_accepted, self._parameters)
        for holder, rates in enumerate(all_rates):
            if not rates.any():
                if lasting_rate := known.lasting_rates.get(holder):
                    counts = np.sum([i.counts[:, :, holder] for i in self._batch.values()], axis=0)
                    rates += estimate_daily_rates(counts, lasting_rate)
                continue
            day_count = int(np.flatnonzero(rates.any(axis=1))[-1]) + 1
            direction = CREDIT if rates[:, CREDIT].any() else DEBIT
            rate = float(np.median(rates[: max(day_count - 1, 1), direction]))
            onset = self._batch_slot - SLOTS_PER_DAY * day_count
            fault = KnownFault(direction, rate, self._batch_slot, onset, is_from_history=True)
            self._states[holder].known_fault = fault
        return all_rates

    def add_rows(self, slot: int, rows: Records, statuses: dict[int, Status]) -> None:
        """Advance to `slot`, with the ROW records and the peers' `statuses` that have arrived.

        All their peers must have been passed to `replace_peers`. Later slots count as `slot`.
        """
        watermarks = np.stack((self._peer_watermarks, self._peer_watermarks))
        watermarks[PEER] = self._progress.latest_slot
        if statuses:
            peers, values = list(statuses), statuses.values()
            self._peer_slots[peers] = [min(each.slot, slot) for each in values]
            self._peer_watermarks[peers] = [min(each.watermark, slot) for each in values]
            shares = np.frombuffer(b"".join(each.shares for each in values), np.uint8)
            self._peer_shares[peers] = shares.reshape(-1, *SHARES_SHAPE)
            self._peer_leading_codes[peers] = [each.leading_code for each in values]
            self._peer_episodes["rate"][peers] = 0
            for peer, status in statuses.items():
                for index, (holder, first_age, last_age, rate) in enumerate(status.episodes):
                    # An episode that reaches the present can continue.
                    slots = status.slot - first_age, status.slot - (last_age or -WINDOW_SLOTS)
                    self._peer_episodes[peer, index] = holder, *slots, FAULT_RATES[rate]
        rows["slot"] = np.minimum(rows["slot"], slot)
        self._slot = slot
        matches = self._ledger.add_rows(rows, slot)
        self._record_late_matches(matches, 0)
        is_retracted = matches["is_retracted"] > 0
        retracted, matches = matches[is_retracted], matches[~is_retracted]
        self._progress.record_rows(slot, self._ledger.rows, rows, matches)
        collectors = self._collectors
        is_collector = collectors.find_collectors(matches["account"])
        gaps = self._progress.export_gaps[np.minimum(slot - matches["own_slot"], WINDOW_SLOTS - 1)]
        is_leading = self._lags.record_matches(
            self._ledger.rows, rows, matches, is_collector, watermarks, gaps
        )
        collectors.add_credits(matches, is_leading, slot)
        collectors.retract_credits(retracted)

    def _record_late_matches(self, matches: Records, offset: int) -> None:
        while self._late_matches and self._late_matches[0][0] <= self._slot - _RELEASE_SLOTS:
            self._late_matches.popleft()
        if (is_late := matches["peer_slot"] - matches["own_slot"] > offset).any():
            self._late_matches.append((self._slot, matches[is_late]))

    def find_late_rows(self) -> NDArray[np.uint32]:
        """Return the `position` of each own row that has recently got its late counterpart."""
        matches = np.concatenate([NO_MATCHES, *(each for _, each in self._late_matches)])[::-1]
        positions, indices = np.unique(matches["position"], return_index=True)
        return np.asarray(positions[matches["is_retracted"][indices] == 0])

    def get_status(self, known: KnownFaults) -> Status:
        """Return the status for the peers, with the results of the latest `assess_rows`."""
        slot, elapsed = self._slot, self._slot - self._assessed_slot
        episodes = [
            (holder, first_age + elapsed, last_age and last_age + elapsed, rate_index)
            for holder, first_age, last_age, rate_index in self._episodes
        ]
        # The bank's own tests can find a fault that is too weak for an episode.
        if slots := known.latest_slots:
            ages = max(slot - slots[0], 0), max(slot - slots[-1], 0)
            episodes += [(holder, *ages, find_rate_index(known.latest_rate)) for holder in HOLDERS]
        recent = tuple(
            (holder, min(first_age, WINDOW_SLOTS), last_age, rate_index)
            for holder, first_age, last_age, rate_index in episodes
            if last_age < WINDOW_SLOTS
        )
        watermark = self._progress.predict_watermark(slot)
        code = round(self._collectors.compute_leading_share() ** 0.5 * (CODE_COUNT - 1))
        return Status(slot, watermark, self._shares, recent, leading_code=code)

    def assess_rows(self) -> dict[int, Fault | None]:
        """Return the fault that each holder's rows show.

        Unmatched `OWN` rows are extra rows, and unmatched `PEER` rows are missing ones. A holder
        without any evidence is absent.
        """
        progress, rows, parameters = self._progress, self._ledger.rows, self._parameters
        slot, late_shares = self._slot, progress.compute_late_shares()
        watermarks = self._peer_watermarks - self._lags.lags[OWN]
        leading_shares = np.tile((self._peer_leading_codes / (CODE_COUNT - 1)) ** 2, (2, 1))
        leading_shares[OWN] = self._collectors.compute_leading_share()
        expectations = Expectations(
            slot,
            self._baseline,
            progress.export_gaps,
            progress.export_delay,
            progress.latest_slot,
            progress.is_due,
            late_shares,
            self._lags.compute_late_shares(),
            self._lags.lags,
            leading_shares,
            self._peer_slots,
            watermarks,
            pool_shares(self._peer_shares, self._peer_slots > 0),
            self._peer_episodes,
        )
        self._rate_rows(rows, expectations)
        episodes = find_episodes(rows, slot, len(self._counts), self._ratio_table, parameters)
        self._assessed_slot, self._episodes = slot, tuple(episodes)
        shares = encode_shares(rows, slot, watermarks, late_shares[CREDIT])
        self._shares = shares.tobytes()
        ratios = self._sum_ratios(rows, expectations, _NO_PEER)
        known_slots = [each.known_fault.slot for each in self._states if each.known_fault]
        if min([slot, *known_slots]) > self._start_slot + _BATCH_SLOT_COUNT:
            self._dating_rows = []
        return {
            holder: self._find_fault(holder, ratios, expectations)
            for holder, state in enumerate(self._states)
            if ratios[holder, :, : BATCH + holder].any()
            or (state.known_fault and self.has_baseline)
        }

    def _rate_rows(self, rows: Records, expectations: Expectations) -> Records:
        """Apply `rate_rows` and `exclude_collections` to `rows`, and return them."""
        rate_rows(rows, expectations, self._parameters)
        has_fault = self._states[OWN].is_open or self._states[OWN].known_fault is not None
        settled_slot = self._collectors.find_settled_slot()
        exclude_collections(rows, self._collectors.counts, settled_slot, has_fault)
        return rows

    def _sum_ratios(
        self, rows: Records, expectations: Expectations, excluded_peer: int
    ) -> NDArray[np.float32]:
        parameters = self._parameters
        if self._slot < self._unjudged_until + parameters.unreported_slots:
            # Peers that have started too have not yet reported their own faults in these rows.
            slot_count = max(self._slot - self._window_slot, parameters.unreported_slots)
            parameters = parameters._replace(unreported_slots=slot_count)
        return sum_ratios(rows, expectations, self._ratio_table, excluded_peer, parameters)

    def delay_drops(self, slot_count: int) -> None:
        """Open an alarm of missing rows only after `slot_count` slots, in which they can arrive."""
        self._states[PEER].opening_delay = slot_count

    def count_healthy_slots(self) -> int:
        """Return the slots since the end of the latest fault, or 0 if it has none."""
        slots = [each.end_slot for each in self._states if each.has_closed]
        is_open = any(each.is_open for each in self._states)
        return 0 if is_open or not slots else self._slot - max(slots)

    def find_extra_rows(self, fault: Fault) -> NDArray[np.uint32]:
        """Return the `position` of each own row that `fault` of `assess_rows` has likely added.

        A copy is left out, since it is unknown which of the equal rows is the true one.
        """
        rows = self._ledger.rows
        rows = rows[(rows["holder"] == OWN) & (rows["slot"] >= self._slot - fault.age - 1)]
        cells = rows["peer"].astype(np.int64) << 17 | rows["hash"].astype(np.int64) << 1
        cells |= rows["direction"]
        is_unmatched = rows["state"] == UNMATCHED
        matched = 1 - SHARES[rows["limit_code"]]
        faulty = matched * fault.rate
        is_extra = is_unmatched & (faulty >= _MIN_EXTRA_PROBABILITY * (1 - matched + faulty))
        is_extra &= (rows["slot"] >= self._slot - fault.age) & ~np.isin(cells, cells[~is_unmatched])
        return np.asarray(rows["position"][is_extra])

    def _find_fault(
        self, holder: int, ratios: NDArray[np.float32], expectations: Expectations
    ) -> Fault | None:
        """Decide whether the rows of `holder` show a fault, given the result of `sum_ratios`."""
        state, parameters, slot, fault = self._states[holder], self._parameters, self._slot, None
        # An export after a long gap has a higher limit, as it has many jobs.
        limits = parameters.slot_limit * np.cbrt(expectations.export_gaps ** (holder == OWN))
        weight = parameters.own_row_weight if holder == OWN else 1.0
        ratios, rows, table = ratios[holder], self._ledger.rows, self._ratio_table
        known = state.revise_known_fault(slot, ratios, limits, weight)
        alarm = state.find_alarm(slot, ratios, limits, weight, known)
        if known and alarm.has_ended and known.slot <= self._start_slot + _BATCH_SLOT_COUNT:
            earlier = self._search_unjudged_period(holder, known, expectations, limits, weight)
            alarm = earlier if earlier.has_ended else alarm
        if alarm.direction != NO_ALARM:
            period = slot - alarm.age, slot - alarm.last_age
            counts, excess, evidence = sum_excess(
                rows,
                len(self._counts),
                holder,
                alarm.direction,
                period,
                table[..., alarm.rate_index],
            )
            # Without rows yet, as after a restart, this is the rate of the hypothesis.
            rate = (excess.sum() + FAULT_RATES[alarm.rate_index]) / (counts.sum() + 1)
            fault = Fault(float(np.clip(rate, FAULT_RATES[0], 1)), alarm.age, alarm.direction)
            if known and alarm.age >= known.get_age(slot):
                fault = fault._replace(age=slot - known.onset)
            elif not state.is_open and is_refuted(counts, excess, evidence, parameters):
                alarm, fault = Alarm(), None
            else:
                ratios = self._sum_ratios(rows, expectations, int(evidence.argmax()))
                ratios, others_weight = ratios[holder], weight * parameters.single_peer_factor
                if not state.confirm_alarm(slot, ratios[: alarm.age + 1], limits, others_weight):
                    alarm, fault = Alarm(), None
        if fault:
            onset = slot - fault.age
            state.latest_fault = KnownFault(fault.direction, fault.rate, slot - alarm.age, onset)
        elif state.is_open and not alarm.has_ended and (latest := state.latest_fault):
            # Rows that have expired, or that a peer's restart has discarded, refute nothing.
            alarm = state.find_alarm(slot, ratios, limits, weight, latest)
            if alarm.direction != NO_ALARM:
                fault = Fault(latest.rate, slot - latest.onset, latest.direction)
        state.record_alarm(slot, alarm)
        return fault

    def _search_unjudged_period(
        self,
        holder: int,
        known: KnownFault,
        expectations: Expectations,
        limits: NDArray[np.float64],
        weight: float,
    ) -> Alarm:
        """Return the alarm if `known` can have ended at any time since the last verdict."""
        state, parameters, slot = self._states[holder], self._parameters, self._slot
        # The shares of a peer that was stopped too do not cover the ages of the downtime.
        expectations = expectations._replace(peer_shares=clear_empty_bins(expectations.peer_shares))
        rows = self._rate_rows(self._ledger.rows.copy(), expectations)
        ratios = self._sum_ratios(rows, expectations, _NO_PEER)[holder]
        end_slot, oldest_slot = self._judged_slot, slot - WINDOW_SLOTS + 1
        if end_slot < oldest_slot:
            rows, rate_index = (
                np.concatenate([NO_ROWS, *self._dating_rows]),
                find_rate_index(known.rate),
            )
            end_slot += find_last_faulty_index(
                rows[(rows["holder"] == holder) & (rows["direction"] == known.direction)],
                self._baseline.shares[:, holder, known.direction, 0],
                self._ratio_table[..., rate_index],
                ratios[::-1, known.direction, rate_index],
                oldest_slot - end_slot,
                parameters.alarm_level,
            )
        if end_slot >= oldest_slot:
            return state.find_alarm(slot, ratios, limits, weight, known._replace(slot=end_slot))
        # A return after so long needs the evidence of a new fault.
        alarm = AlarmState(parameters).find_alarm(slot, ratios, limits, weight, None)
        return Alarm(last_age=slot - end_slot) if alarm == Alarm() else alarm


def _extend_array(array: NDArray[Any], length: int) -> NDArray[Any]:
    """Return `array`, with zeros appended if its first axis is shorter than `length`."""
    zeros = np.zeros((max(length - len(array), 0), *array.shape[1:]), array.dtype)
    return np.concatenate((array, zeros))
