"""One round of matching for an unbroken series of appends: envelopes in, envelopes out."""

from collections import defaultdict
from collections.abc import Container, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.matching.channel import Channel
from fedspectra.matching.clocks import PeerClock, RowKinds
from fedspectra.matching.collectors import CollectorTable
from fedspectra.matching.envelopes import Envelope, Group, build_rows
from fedspectra.matching.history import KnownFaults, PairHistory, learn_collectors, learn_pair
from fedspectra.matching.history_rows import HISTORY_SLOTS, decode_history, encode_history
from fedspectra.matching.ledger import OWN, PEER
from fedspectra.matching.matcher import Fault, Matcher
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.peers import Peer, PeerDirectory
from fedspectra.matching.sampling import (
    Export,
    Request,
    RowSampler,
    SampledHistory,
    list_key_kinds,
)
from fedspectra.matching.unjudged import UnjudgedPeriod
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_MIN_BASELINE_ROWS = 16
_RENEWAL_PERIOD_SLOTS = 36
"""All banks renew pairs in the multiples of this, so that they share one scan of the history."""


class Exchange:
    """Matches the rows appended to `graph` from `slot` on. It replaces `directory`'s channels.

    Args:
        unjudged: See `Matcher`.
        open_faults: See `Matcher`.
    """

    def __init__(
        self,
        directory: PeerDirectory,
        graph: Graph,
        slot: int,
        unjudged: UnjudgedPeriod,
        open_faults: dict[int, Fault],
        parameters: Parameters,
    ) -> None:
        self._directory, self._export_slot = directory, slot
        self._collectors = CollectorTable(graph.account_count)
        self.matcher = Matcher(slot, unjudged, open_faults, self._collectors, parameters)
        self._sampler = RowSampler(parameters.bulk_factor, self._collectors)
        self._row_count = self.expired_row_count = 0
        """The rows that have left the graph, which the `position` of a ROW record includes."""
        self._streaming_peers: set[int] = set()
        self._member_serial = -1
        """That of `directory` when the history was last searched for counterparties."""
        self._levels: dict[int, int] | None = None
        """The result of that search, until the next append."""
        self._histories: dict[int, SampledHistory] = {}
        """By peer: the histories that await the peer's, until the next append."""
        for peer in directory.keyed_peers:
            peer.channel, peer.clock = None, PeerClock()

    def backdate_start(self, slot_count: int) -> None:
        """Record, before the first append, that the last export was `slot_count` slots older."""
        self._export_slot -= slot_count
        self.matcher.backdate_start(slot_count)

    def exchange_rows(
        self,
        graph: Graph,
        start: int,
        row_kinds: RowKinds,
        slot: int,
        envelopes: Sequence[tuple[Peer, Envelope]],
        known: KnownFaults,
        deferred_names: Container[str],
    ) -> list[tuple[Peer, Envelope]]:
        """Pass the new rows of `slot` to `matcher`, and return the envelopes to send.

        Args:
            start: The first row of `graph` that the previous call lacked.
            row_kinds: Those of the rows from `start`.
            envelopes: Those that have arrived since, with their senders.
            deferred_names: The peers that get no envelope now.
        """
        directory, code_peers = self._directory, self._directory.map_codes(graph.bank_codes)
        has_export = start < graph.snapshot_row_count
        if (self._row_count, start) != (graph.snapshot_row_count,) * 2:
            self._levels = None
        self.expired_row_count += (self._row_count or start) - start
        self._row_count = graph.snapshot_row_count
        counterparties = self._replace_channels(graph, slot)
        accepted = _accept_envelopes(envelopes, slot)
        channels = {peer: peer.channel for peer in directory.keyed_peers if peer.channel}
        requests = {
            peer.index: Request(peer.key, each.level, each.key_kinds + each.peer_key_kinds)
            for peer, each in channels.items()
            if peer.key and each.is_open
        }
        starting = {peer.index: each[0] for peer, each in accepted.items() if each[0].is_history}
        selected = {
            peer.index: requests[peer.index]
            for peer, each in channels.items()
            if (peer.index in starting and not (each.sent_count and peer.index in self._histories))
            or (each.is_open and not each.sent_count and peer.name not in deferred_names)
        }
        sampled, export, earlier_slot = {}, Export(), self._export_slot if has_export else slot
        if selected:
            sampled = self._sampler.sample_history(
                graph, code_peers, selected, self.expired_row_count
            )
        histories = self._histories | sampled
        if has_export:
            gap, self._export_slot = max(slot - self._export_slot, 1), slot
            export = self._sampler.sample_export(graph, code_peers, requests, start, gap, row_kinds)
            counterparties += export.peers

        # The rows of a stream that has ended would stay unmatched.
        streaming = {peer.index for peer, each in channels.items() if each.is_streaming}
        learned = dict.fromkeys(self._streaming_peers - streaming, PairHistory())
        self._streaming_peers = streaming
        for index, envelope in starting.items():
            own = histories[index], slot if index in sampled else earlier_slot
            learned[index] = _start_pair(directory.peers[index], slot, *own, envelope, known)
        if learned:
            learned = learn_collectors(learned, self._collectors, slot, known.excluded_slots)
            awaited_count = len(requests) - len(streaming)
            idle_slot_count = slot - self._export_slot
            self.matcher.replace_peers(learned, known, slot, idle_slot_count, awaited_count)
        # A history that this call has sampled has the rows of `export` already.
        self._add_rows(slot, export, accepted, starting.keys() & sampled.keys())
        kept = sampled if has_export else histories
        awaiting = {peer.index for peer, each in channels.items() if not each.is_streaming}
        self._histories = {index: kept[index] for index in kept.keys() & awaiting}

        directory.request_keys(counterparties)
        results, status = [], self.matcher.get_status(known)
        for peer, channel in channels.items():
            rows: list[Group] | bytes
            if peer.index in sampled and not channel.sent_count:
                rows = encode_history(sampled[peer.index].rows, channel.peer_key_kinds)
            else:
                groups = export.groups.get(peer.index, [])
                rows = [each for each in groups if each.key_kind in channel.peer_key_kinds]
            created = channel.create_envelopes(status, rows, peer.name in deferred_names)
            results += [(peer, each) for each in created]
        return results

    def _replace_channels(self, graph: Graph, slot: int) -> list[int]:
        """Give a new channel to each peer that needs one.

        Returns the peers in the history of `graph`, if any channel or member is new.
        """
        peers = [
            peer
            for peer in self._directory.keyed_peers
            if peer.channel is None
            or peer.channel.is_broken
            or (peer.renewal_slot is not None and slot >= peer.renewal_slot)
        ]
        if self._member_serial != self._directory.member_serial:
            self._member_serial, self._levels = self._directory.member_serial, None
        elif not peers:
            return []
        if self._levels is None:
            code_peers = self._directory.map_codes(graph.bank_codes)
            self._levels = self._sampler.select_levels(graph, code_peers)
        for peer in peers:
            level = self._levels.get(peer.index, 0)
            peer.channel = Channel(level, list_key_kinds(graph), slot)
            peer.renewal_slot = None
        return list(self._levels)

    def _add_rows(
        self, slot: int, export: Export, accepted: dict[Peer, list[Envelope]], skipped: set[int]
    ) -> None:
        """Pass the `accepted` envelopes, and the `export` without the peers `skipped`, on."""
        groups, statuses = [], {}
        for peer, envelopes in accepted.items():
            for envelope in envelopes:
                assert envelope.status is not None
                statuses[peer.index] = envelope.status
                if isinstance(envelope.rows, list):
                    groups += [(peer.index, PEER, envelope.status.slot, i) for i in envelope.rows]
        groups += [(peer, OWN, slot, i) for peer, each in export.groups.items() for i in each]
        rows = build_rows(groups)
        rows["position"][rows["holder"] == OWN] = export.indices + self.expired_row_count
        rows["account"][rows["holder"] == OWN] = export.accounts
        is_matched = [
            (channel := self._directory.peers[peer].channel) is not None
            and channel.is_streaming
            and group.key_kind in channel.key_kinds
            and not (holder == OWN and peer in skipped)
            for peer, holder, _, group in groups
        ]
        sizes = [len(group.hashes) // 2 for *_, group in groups]
        self.matcher.add_rows(slot, rows[np.array(is_matched, np.bool_).repeat(sizes)], statuses)


def _accept_envelopes(
    envelopes: Sequence[tuple[Peer, Envelope]], slot: int
) -> dict[Peer, list[Envelope]]:
    """Return, by sender, those of `envelopes` that continue its present stream, in order.

    Their slots are converted to the bank's clock, on which they have arrived in `slot`.
    """
    accepted: dict[Peer, list[Envelope]] = defaultdict(list)
    for peer, envelope in envelopes:
        assert peer.channel is not None
        is_next = peer.channel.accept_envelope(envelope)
        if not peer.channel.is_streaming or (is_next and envelope.is_history):
            accepted.pop(peer, None)
        if is_next:
            assert envelope.status is not None
            peer.clock.record_answer(peer.channel.answered_slot, envelope.status.slot)
            accepted[peer].append(envelope)
    for peer, stream in accepted.items():
        statuses = [each.status for each in stream if each.status]
        if offset := peer.clock.estimate_offset(slot, statuses[-1].slot):
            stream[:] = (
                replace(
                    each, status=replace(i, slot=i.slot + offset, watermark=i.watermark + offset)
                )
                for each, i in zip(stream, statuses, strict=True)
            )
    return accepted


def _start_pair(
    peer: Peer,
    slot: int,
    own: SampledHistory,
    own_slot: int,
    envelope: Envelope,
    known: KnownFaults,
) -> PairHistory:
    """Return `learn_pair` for `peer`, request its kind of hash, and schedule the pair's renewal.

    `own` is the bank's history, which ends in `own_slot`, and `envelope` has the peer's.
    """
    assert peer.channel and envelope.status and isinstance(envelope.rows, bytes)
    own_rows = own.rows.build_records(peer.index, OWN, own_slot)
    own_rows["position"], own_rows["account"] = own.positions, own.accounts
    history = decode_history(envelope.rows)
    rows = np.concatenate((own_rows, history.build_records(peer.index, PEER, envelope.status.slot)))
    key_kinds = np.concatenate((own.rows.key_kinds, history.key_kinds))
    rows_by_kind = {kind: rows.compress(key_kinds == kind) for kind in peer.channel.own_key_kinds}
    pair = learn_pair(rows_by_kind, slot, known.excluded_slots)
    peer.channel.key_kinds = () if pair.key_kind is None else (pair.key_kind,)
    period = HISTORY_SLOTS if pair.row_count >= _MIN_BASELINE_ROWS else SLOTS_PER_DAY
    # The offset spreads the renewals, each of which discards one pair's evidence.
    renewal_slot = slot + period + peer.index * 101 % period
    peer.renewal_slot = renewal_slot - renewal_slot % _RENEWAL_PERIOD_SLOTS
    return pair
