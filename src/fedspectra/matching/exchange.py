"""One round of matching for an unbroken series of appends: envelopes in, envelopes out."""

from collections import defaultdict
from collections.abc import Container, Sequence

import numpy as np
from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.matching.channel import Channel
from fedspectra.matching.clocks import PeerClock, RowKinds
from fedspectra.matching.collectors import CollectorTable
from fedspectra.matching.envelopes import Envelope, build_rows
from fedspectra.matching.history import KnownFaults, PairHistory, learn_collectors, learn_pair
from fedspectra.matching.ledger import OWN, PEER, Records
from fedspectra.matching.matcher import Fault, Matcher
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.peers import Peer, PeerDirectory
from fedspectra.matching.sampling import (
    HISTORY_SLOTS,
    Export,
    Indices,
    Request,
    RowSampler,
    list_key_kinds,
)
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_MIN_BASELINE_ROWS = 16
_RENEWAL_PERIOD_SLOTS = 36
"""All banks renew pairs in the multiples of this, so that they share one scan of the history."""


class Exchange:
    """Matches the rows appended to `graph` from `slot` on. It replaces `directory`'s channels.

    Args:
        open_faults: See `Matcher`.
    """

    def __init__(
        self,
        directory: PeerDirectory,
        graph: Graph,
        slot: int,
        open_faults: dict[int, Fault],
        parameters: Parameters,
    ) -> None:
        self._directory, self._export_slot = directory, slot
        self._collectors = CollectorTable(graph.account_count)
        self.matcher = Matcher(slot, open_faults, self._collectors, parameters)
        self._sampler = RowSampler(parameters.bulk_factor, self._collectors)
        self._row_count = self.expired_row_count = 0
        """The rows that have left the graph, which the `position` of a ROW record includes."""
        self._streaming_peers: set[int] = set()
        self._member_serial = -1
        """That of `directory` when the history was last searched for counterparties."""
        for peer in directory.keyed_peers:
            peer.channel, peer.clock = None, PeerClock()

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
        counterparties = self._replace_channels(graph, slot)
        accepted = _accept_envelopes(envelopes, slot)
        channels = {peer: peer.channel for peer in directory.keyed_peers if peer.channel}
        requests = {
            peer.index: Request(peer.key, each.level, (*each.key_kinds, *each.peer_key_kinds))
            for peer, each in channels.items()
            if peer.key and each.is_open
        }
        starting = [peer for peer, each in accepted.items() if each[0].sequence == 0]
        unsent = [peer for peer, each in channels.items() if each.is_open and not each.sent_count]
        history = export = Export()
        if selected := {peer.index: requests[peer.index] for peer in (*starting, *unsent)}:
            history = self._sampler.sample_history(graph, code_peers, selected)
        self.expired_row_count += (self._row_count or start) - start
        self._row_count = graph.snapshot_row_count
        if start < graph.snapshot_row_count:
            gap, self._export_slot = max(slot - self._export_slot, 1), slot
            export = self._sampler.sample_export(graph, code_peers, requests, start, gap, row_kinds)
            counterparties += export.peers

        # The rows of a stream that has ended would stay unmatched.
        streaming = {peer.index for peer, each in channels.items() if each.received_count}
        learned = dict.fromkeys(self._streaming_peers - streaming, PairHistory())
        self._streaming_peers = streaming
        if starting:
            own_rows = self._build_own_rows(history, slot)
            for peer in starting:
                learned[peer.index] = _start_pair(
                    peer, slot, own_rows.get(peer.index), accepted[peer][0], known
                )
        if learned:
            learned = learn_collectors(learned, self._collectors, slot, known.excluded_slots)
            self.matcher.replace_peers(learned, known, slot - self._export_slot)
        # The history of a starting peer has this round's rows already.
        self._add_rows(slot, export, accepted, {peer.index for peer in starting})

        directory.request_keys(counterparties)
        results, status = [], self.matcher.get_status(known)
        for peer, channel in channels.items():
            groups = (export if channel.sent_count else history).groups.get(peer.index, [])
            groups = [each for each in groups if each.key_kind in channel.peer_key_kinds]
            created = channel.create_envelopes(status, groups, peer.name in deferred_names)
            results += [(peer, each) for each in created]
        return results

    def _replace_channels(self, graph: Graph, slot: int) -> list[int]:
        """Give a new channel to each peer that needs one.

        Returns the peers in the history of `graph`, if it had to be read.
        """
        peers = [
            peer
            for peer in self._directory.keyed_peers
            if peer.channel is None
            or peer.channel.is_broken
            or (peer.renewal_slot is not None and slot >= peer.renewal_slot)
        ]
        if not peers and self._member_serial == self._directory.member_serial:
            return []
        self._member_serial = self._directory.member_serial
        levels = self._sampler.select_levels(graph, self._directory.map_codes(graph.bank_codes))
        for peer in peers:
            peer.channel = Channel(levels.get(peer.index, 0), list_key_kinds(graph))
            peer.renewal_slot = None
        return list(levels)

    def _build_own_rows(self, sample: Export, slot: int) -> dict[int, tuple[Records, Indices]]:
        """Return, by peer, the ROW records of the history's `sample` and their kinds of hashes."""
        results, stop = {}, 0
        for peer, groups in sample.groups.items():
            rows = build_rows((peer, OWN, slot, each) for each in groups)
            start, stop = stop, stop + len(rows)
            rows["position"] = sample.indices[start:stop] + self.expired_row_count
            rows["account"] = sample.accounts[start:stop]
            sizes = [len(each.hashes) // 2 for each in groups]
            results[peer] = rows, np.repeat([each.key_kind for each in groups], sizes)
        return results

    def _add_rows(
        self, slot: int, export: Export, accepted: dict[Peer, list[Envelope]], skipped: set[int]
    ) -> None:
        """Pass the `accepted` envelopes, and the `export` without the peers `skipped`, on."""
        groups, statuses = [], {}
        for peer, envelopes in accepted.items():
            for envelope in envelopes:
                assert envelope.status is not None
                statuses[peer.index] = envelope.status
                if envelope.sequence:
                    groups += [(peer.index, PEER, envelope.status.slot, i) for i in envelope.groups]
        groups += [(peer, OWN, slot, i) for peer, each in export.groups.items() for i in each]
        rows = build_rows(groups)
        rows["position"][rows["holder"] == OWN] = export.indices + self.expired_row_count
        rows["account"][rows["holder"] == OWN] = export.accounts
        is_matched = [
            (channel := self._directory.peers[peer].channel) is not None
            and channel.received_count > 0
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
        if peer.channel.received_count == is_next:  # The stream has started again.
            accepted.pop(peer, None)
        if is_next:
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
    own: tuple[Records, Indices] | None,
    envelope: Envelope,
    known: KnownFaults,
) -> PairHistory:
    """Return `learn_pair` for `peer`, request its kind of hash, and schedule the pair's renewal.

    `own` is the bank's history in `slot`, from `_build_own_rows`, and `envelope` has the peer's.
    """
    assert peer.channel is not None and envelope.status is not None
    rows_by_kind = {}
    for kind in peer.channel.key_kinds:
        groups = (each for each in envelope.groups if each.key_kind == kind)
        rows = build_rows((peer.index, PEER, envelope.status.slot, each) for each in groups)
        rows_by_kind[kind] = np.concatenate((own[0][own[1] == kind], rows)) if own else rows
    pair = learn_pair(rows_by_kind, slot, known.excluded_slots)
    peer.channel.key_kinds = () if pair.key_kind is None else (pair.key_kind,)
    period = HISTORY_SLOTS if pair.row_count >= _MIN_BASELINE_ROWS else SLOTS_PER_DAY
    # The offset spreads the renewals, each of which discards one pair's evidence.
    renewal_slot = slot + period + peer.index * 101 % period
    peer.renewal_slot = renewal_slot - renewal_slot % _RENEWAL_PERIOD_SLOTS
    return pair
