"""One round of matching for an unbroken series of appends: envelopes in, envelopes out."""

from collections import defaultdict
from collections.abc import Container, Sequence

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.matching.channel import Channel
from fedspectra.matching.envelopes import Envelope, Group, build_rows
from fedspectra.matching.history import KnownFaults, PairHistory, learn_pair
from fedspectra.matching.ledger import OWN, PEER
from fedspectra.matching.matcher import Matcher
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.peers import Peer, PeerDirectory
from fedspectra.matching.sampling import HISTORY_SLOTS, Export, Request, RowSampler, list_key_kinds
from fedspectra.protocol.evidence import SLOTS_PER_DAY

_MIN_BASELINE_ROWS = 16
_RENEWAL_PERIOD_SLOTS = 36
"""All banks renew pairs in the multiples of this, so that they share one scan of the history."""


class Exchange:
    """Matches the rows that are appended from `slot` on. It replaces all channels of `directory`.

    Args:
        open_rates: See `Matcher`.
    """

    def __init__(
        self,
        directory: PeerDirectory,
        slot: int,
        open_rates: dict[int, float],
        parameters: Parameters,
    ) -> None:
        self._directory, self._export_slot = directory, slot
        self.matcher = Matcher(slot, open_rates, parameters)
        self._sampler = RowSampler(parameters.bulk_factor)
        self._row_count = self.expired_row_count = 0
        """The rows that have left the graph, which the `position` of a ROW record includes."""
        self._streaming_peers: set[int] = set()
        self._member_serial = -1
        """That of `directory` when the history was last searched for counterparties."""
        for peer in directory.keyed_peers:
            peer.channel = None

    def exchange_rows(
        self,
        graph: Graph,
        start: int,
        slot: int,
        envelopes: Sequence[tuple[Peer, Envelope]],
        known: KnownFaults,
        deferred_names: Container[str],
    ) -> list[tuple[Peer, Envelope]]:
        """Pass the new rows of `slot` to `matcher`, and return the envelopes to send.

        Args:
            start: The first row of `graph` that the previous call lacked.
            envelopes: Those that have arrived since, with their senders.
            deferred_names: The peers that get no envelope now.
        """
        directory, code_peers = self._directory, self._directory.map_codes(graph.bank_codes)
        counterparties = self._replace_channels(graph, slot)
        accepted = _accept_envelopes(envelopes)
        channels = {peer: peer.channel for peer in directory.keyed_peers if peer.channel}
        requests = {
            peer.index: Request(peer.key, each.level, (*each.key_kinds, *each.peer_key_kinds))
            for peer, each in channels.items()
            if peer.key and each.is_open
        }
        starting = [peer for peer, each in accepted.items() if each[0].sequence == 0]
        unsent = [peer for peer, each in channels.items() if each.is_open and not each.sent_count]
        histories: dict[int, list[Group]] = {}
        if selected := {peer.index: requests[peer.index] for peer in (*starting, *unsent)}:
            histories = self._sampler.sample_history(graph, code_peers, selected)
        export = Export()
        self.expired_row_count += (self._row_count or start) - start
        self._row_count = graph.snapshot_row_count
        if start < graph.snapshot_row_count:
            gap, self._export_slot = max(slot - self._export_slot, 1), slot
            export = self._sampler.sample_export(graph, code_peers, requests, start, gap)
            counterparties += export.peers

        # The rows of a stream that has ended would stay unmatched.
        streaming = {peer.index for peer, each in channels.items() if each.received_count}
        learned = dict.fromkeys(self._streaming_peers - streaming, PairHistory())
        self._streaming_peers = streaming
        for peer in starting:
            own_groups, envelope = histories.get(peer.index, []), accepted[peer][0]
            learned[peer.index] = _start_pair(peer, slot, own_groups, envelope, known)
        if learned:
            self.matcher.replace_peers(learned, known)
        # The history of a starting peer has this round's rows already.
        self._add_rows(slot, export, accepted, {peer.index for peer in starting})

        directory.request_keys(counterparties)
        results, status = [], self.matcher.get_status(known)
        for peer, channel in channels.items():
            groups = (export.groups if channel.sent_count else histories).get(peer.index, [])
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
        is_matched = [
            (channel := self._directory.peers[peer].channel) is not None
            and channel.received_count > 0
            and group.key_kind in channel.key_kinds
            and not (holder == OWN and peer in skipped)
            for peer, holder, _, group in groups
        ]
        sizes = [len(group.hashes) // 2 for *_, group in groups]
        self.matcher.add_rows(slot, rows[np.array(is_matched, np.bool_).repeat(sizes)], statuses)


def _accept_envelopes(envelopes: Sequence[tuple[Peer, Envelope]]) -> dict[Peer, list[Envelope]]:
    """Return, by sender, those of `envelopes` that continue its present stream, in order."""
    accepted: dict[Peer, list[Envelope]] = defaultdict(list)
    for peer, envelope in envelopes:
        assert peer.channel is not None
        is_next = peer.channel.accept_envelope(envelope)
        if peer.channel.received_count == is_next:  # The stream has started again.
            accepted.pop(peer, None)
        if is_next:
            accepted[peer].append(envelope)
    return accepted


def _start_pair(
    peer: Peer, slot: int, own_groups: list[Group], envelope: Envelope, known: KnownFaults
) -> PairHistory:
    """Return `learn_pair` for `peer`, request its kind of hash, and schedule the pair's renewal.

    `own_groups` is the bank's history in `slot`, and `envelope` has the peer's.
    """
    assert peer.channel is not None and envelope.status is not None
    groups = [(peer.index, OWN, slot, each) for each in own_groups]
    groups += [(peer.index, PEER, envelope.status.slot, each) for each in envelope.groups]
    rows_by_kind = {
        kind: build_rows(each for each in groups if each[3].key_kind == kind)
        for kind in peer.channel.key_kinds
    }
    pair = learn_pair(rows_by_kind, slot, known.excluded_slots)
    peer.channel.key_kinds = () if pair.key_kind is None else (pair.key_kind,)
    period = HISTORY_SLOTS if pair.row_count >= _MIN_BASELINE_ROWS else SLOTS_PER_DAY
    # The offset spreads the renewals, each of which discards one pair's evidence.
    renewal_slot = slot + period + peer.index * 101 % period
    peer.renewal_slot = renewal_slot - renewal_slot % _RENEWAL_PERIOD_SLOTS
    return pair
