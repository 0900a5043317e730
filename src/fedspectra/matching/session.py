"""A bank's part in matching: snapshots and envelopes in, evidence and envelopes out."""

from collections.abc import Container, Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.detection.matching_statistics import (
    ALARM_DEVIATION,
    MATCHING_SOURCE,
    UNMATCHED_ROWS,
    UNRECORDED_ROWS,
)
from fedspectra.graph.appends import Append, KnownRows, find_append
from fedspectra.graph.matched_rows import MatchedRows
from fedspectra.graph.transfers import RowsInParts
from fedspectra.graph.version import Graph
from fedspectra.matching.clocks import DataClock, find_latest_time
from fedspectra.matching.envelopes import Envelope
from fedspectra.matching.exchange import Exchange
from fedspectra.matching.history import KnownFaults
from fedspectra.matching.history_rows import HISTORY_SLOTS
from fedspectra.matching.ledger import CREDIT, DEBIT, OWN, PEER
from fedspectra.matching.matcher import Fault
from fedspectra.matching.parameters import PARAMETERS, Parameters
from fedspectra.matching.peers import Peer, PeerDirectory
from fedspectra.matching.sampling import list_key_kinds
from fedspectra.matching.unjudged import find_unjudged_period
from fedspectra.protocol.evidence import (
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    Cursor,
    Evidence,
    Interval,
    Score,
)
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor

_STATISTIC_NAMES = {OWN: UNMATCHED_ROWS, PEER: UNRECORDED_ROWS}
_MAX_CLOCK_REGRESSION_SLOTS = 2
_DEBIT_BIT = 4
_MAX_EXCLUDED_SLOTS = 4 * SLOTS_PER_DAY
_NO_COLUMNS = "the transfers need src_bank, dst_bank, timestamp, and amount or end_to_end_id"
_NO_APPEND = "it starts with the next export that only adds rows"
_NO_BASELINE = "no counterparty has sent a history with about a day of matching rows"
_NO_ROWS = "none of the sampled rows since its start is due at both banks and is evidence"


class MatchingSession:
    """The matching state of the bank with `directory`. None of it is stored.

    After a restart, a corrected part or an acceptance, the banks exchange their histories again.
    """

    def __init__(self, directory: PeerDirectory, parameters: Parameters = PARAMETERS) -> None:
        self._directory, self._parameters = directory, parameters
        self._exchange: Exchange | None = None
        self._known_rows = KnownRows()
        self._has_row_order = True
        """Whether the rows have kept their order during the exchange, as repair needs."""
        self._conditions: object = None
        self.matched_rows: MatchedRows | None = None
        """What the last `assess_rows` has found, if the bank has a fault or an incident."""
        self._slot, self._clock = 0, DataClock(0, 0)
        self._has_append = False
        """Whether the exchange has seen an export arrive, which dates the end of the history."""
        self.idle_reason: str | None = None
        """Why the last `assess_rows` has found nothing to judge."""

    def exchange_rows(
        self,
        graph: Graph,
        time: float,
        envelopes: Sequence[tuple[Peer, Envelope]],
        entry: Contributor | None,
        deferred_names: Container[str],
    ) -> list[tuple[Peer, Envelope]]:
        """Match the new rows of `graph` and of `envelopes`, and return those to send.

        A round calls this twice, so that it also matches the peers' rows of the same round.

        Args:
            time: The Unix time, which counts as the arrival of the rows since the previous call.
            envelopes: Those that have arrived since that call, with their senders.
            entry: The latest decision about the bank.
            deferred_names: The peers that get no envelope now. A later one has their rows.
        """
        incidents, slot = entry.incidents if entry else (), int(time // SLOT_SECONDS)
        earlier_parts = self._known_rows.parts
        append, self._known_rows = find_append(self._known_rows, graph)
        key_kinds, cursor = list_key_kinds(graph), _get_cursor(entry)
        if entry and not earlier_parts and (cursor or _has_appended_rows(graph)):
            append = Append(graph.snapshot_row_count)
        conditions = key_kinds, [each.opened_version for each in incidents if each.is_accepted][-1:]
        # An error below leaves no exchange, so that the next round starts from the history.
        exchange, self._exchange = self._exchange, None
        if append is None or not key_kinds:
            return []
        start = append.start
        is_clock_reset = slot < self._slot - _MAX_CLOCK_REGRESSION_SLOTS
        if conditions != self._conditions or is_clock_reset or self._clock.is_lost:
            exchange = None
        if exchange is None:
            # Full exports would send a history each, so only an append starts an exchange.
            if self._known_rows.parts == earlier_parts:
                return []
            self._slot, self._conditions = slot, conditions
            latest_time = find_latest_time(graph) or 0
            self._clock, self._has_append = DataClock(latest_time, slot), False
            self._has_row_order = True
            judged_time = cursor.time if cursor else None
            new_row_start = start if earlier_parts else graph.new_row_start
            unjudged = find_unjudged_period(graph, slot, latest_time, judged_time, new_row_start)
            faults = _list_open_faults(incidents, cursor)
            exchange = Exchange(self._directory, graph, slot, unjudged, faults, self._parameters)
        self._slot = slot = max(self._slot, slot)
        if not self._has_append and start < graph.snapshot_row_count:
            self._has_append = True
            exchange.backdate_start(self._clock.backdate_start(graph, slot))
        self._has_row_order &= append.is_known is None
        has_expiries = bool(earlier_parts) and start < earlier_parts[-1].stop
        row_kinds = self._clock.add_rows(graph, append, slot, has_expiries)
        known = self._describe_incidents(incidents)
        results = exchange.exchange_rows(
            graph, start, row_kinds, slot, envelopes, known, deferred_names
        )
        self._exchange = exchange
        return results

    def assess_rows(
        self, graph: Graph, entry: Contributor | None, wait_seconds: int = 0
    ) -> dict[str, Evidence]:
        """Return the evidence by source, for the `graph` and `entry` of the last `exchange_rows`.

        Missing rows open an alarm only after `wait_seconds`.
        """
        self.matched_rows = None
        if not self._exchange:
            self.idle_reason = _NO_APPEND if list_key_kinds(graph) else _NO_COLUMNS
            return {}
        matcher = self._exchange.matcher
        matcher.delay_drops(-(-wait_seconds // SLOT_SECONDS))
        faults = matcher.assess_rows()
        self.idle_reason = None if faults else _NO_ROWS if matcher.has_baseline else _NO_BASELINE
        if (fault := faults.get(OWN)) or (entry and entry.incidents):
            extra = matcher.find_extra_rows(fault) if fault else np.zeros(0, np.uint32)
            self.matched_rows = MatchedRows(
                self._locate_rows(graph, extra), self._locate_rows(graph, matcher.find_late_rows())
            )
        cursor = _get_cursor(entry)
        if not faults or (token := _create_token(self._slot, faults, cursor)) is None:
            return {}
        return {MATCHING_SOURCE: self._create_evidence(graph, faults, token, cursor)}

    def _locate_rows(self, graph: Graph, positions: NDArray[np.uint32]) -> RowsInParts:
        assert self._exchange is not None
        rows = np.sort(positions - np.uint32(self._exchange.expired_row_count % (1 << 32)))
        is_present = (rows < graph.snapshot_row_count) & self._has_row_order
        return RowsInParts(graph.transfer_parts, rows[is_present])

    def _describe_incidents(self, incidents: Sequence[Incident]) -> KnownFaults:
        periods, rates = [], {}
        for incident in incidents:
            period = self._get_excluded_slots(incident)
            if incident.is_open and len(period) > _MAX_EXCLUDED_SLOTS:
                rates = _get_open_rates([incident])
            else:
                periods.append(period)
        known = KnownFaults(periods, rates, any(each.is_accepted for each in incidents))
        if not incidents or (latest := incidents[-1]).is_accepted:
            return known
        return known._replace(
            latest_slots=self._get_excluded_slots(latest), latest_rate=latest.rate
        )

    def _get_excluded_slots(self, incident: Incident) -> range:
        """Return the slots of `incident`, or those before it if it is the accepted new baseline."""
        if incident.started_at is None:
            return range(0)
        first, last = (
            self._slot + (time - self._clock.time) // SLOT_SECONDS
            for time in (incident.started_at, incident.ended_at or self._clock.time)
        )
        return range(first) if incident.is_accepted else range(first, last + 1)

    def _create_evidence(
        self, graph: Graph, faults: dict[int, Fault | None], token: str, cursor: Cursor | None
    ) -> Evidence:
        """Return the present slot's `faults` as the interval that follows `cursor`.

        More digits of a rate would reveal the row count.
        """
        scores = {
            _STATISTIC_NAMES[holder]: Score(
                ALARM_DEVIATION, rate=float(f"{fault.rate:.2g}"), age=fault.age
            )
            if fault
            else Score(0.0)
            for holder, fault in faults.items()
        }
        # The coordinators take the start of the interval that closes an alarm for the fault's end.
        assert self._exchange is not None
        healthy_count = self._exchange.matcher.count_healthy_slots()
        slot_count = max(healthy_count - self._clock.count_idle_slots(self._slot), 1)
        interval = Interval(
            token=token,
            snapshot=graph.snapshot,
            start_time=self._clock.time - slot_count * SLOT_SECONDS,
            end_time=self._clock.time,
            scores=scores,
            has_unknown_onset=any(each and each.age >= HISTORY_SLOTS for each in faults.values()),
        )
        return Evidence(previous_token=cursor.token if cursor else None, intervals=(interval,))


def _has_appended_rows(graph: Graph) -> bool:
    return 0 < graph.new_row_start < graph.snapshot_row_count


def _create_token(slot: int, faults: dict[int, Fault | None], cursor: Cursor | None) -> str | None:
    """Return the token of `faults`, or None if `cursor` has counted the same verdict in `slot`.

    A token is the slot, the number of its earlier verdicts, and the bits of the holders with a
    fault. `_DEBIT_BIT` records which rows must show its end, also after a restart.
    """
    bits = (
        (1 | _DEBIT_BIT * (fault.direction == DEBIT)) << holder
        for holder, fault in faults.items()
        if fault
    )
    verdict = str(sum(bits))
    if cursor is None or not cursor.token.startswith(f"{slot}-"):
        return f"{slot}-0-{verdict}"
    _, count, earlier_verdict = cursor.token.split("-")
    return None if verdict == earlier_verdict else f"{slot}-{int(count) + 1}-{verdict}"


def _get_cursor(entry: Contributor | None) -> Cursor | None:
    return entry.cursors.get(MATCHING_SOURCE) if entry else None


def _list_open_faults(incidents: Sequence[Incident], cursor: Cursor | None) -> dict[int, Fault]:
    """Return, by holder, the open fault of `incidents`, as of the verdict of `cursor`."""
    verdict = int(cursor.token.split("-")[-1]) if cursor else 0
    return {
        holder: Fault(rate, 0, DEBIT if verdict >> holder & _DEBIT_BIT else CREDIT)
        for holder, rate in _get_open_rates(incidents).items()
    }


def _get_open_rates(incidents: Sequence[Incident]) -> dict[int, float]:
    """Return, by holder, the rate of the open one of `incidents` if that holder's rows show it."""
    return {
        holder: incident.rate
        for incident in incidents
        for holder, name in _STATISTIC_NAMES.items()
        if incident.is_open and name in incident.evidence
    }
