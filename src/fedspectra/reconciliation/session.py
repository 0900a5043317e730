"""A bank's exchange with its counterparties: one encrypted item per pair for counts and hashes."""

import logging
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec

from fedspectra.graph.version import Graph
from fedspectra.matching.envelopes import Envelope
from fedspectra.matching.keys import BankKey
from fedspectra.matching.outbox import Outbox
from fedspectra.matching.parameters import Parameters
from fedspectra.matching.peers import Peer, PeerDirectory
from fedspectra.matching.session import MatchingSession
from fedspectra.protocol.mailbox import BulkItem, Item, MailboxReply
from fedspectra.protocol.manifest import Contributor
from fedspectra.reconciliation.counting import Counts, RowCounter
from fedspectra.reconciliation.daily_scorer import DailyMemory
from fedspectra.reconciliation.envelopes import CountEnvelope
from fedspectra.reconciliation.reconciler import Findings, Reconciler
from fedspectra.reconciliation.timeline import Timeline

logger = logging.getLogger(__name__)

_MAX_IDLE_ROUND_COUNT = 3
"""Matching can have nothing to judge for so many rounds, as at a start, before that is logged."""


class Bundle(msgspec.Struct, array_like=True, omit_defaults=True):
    """The plaintext of one item."""

    counts: CountEnvelope | None = None
    former_hashes: list[msgspec.Raw] = []
    """Those of release 0.4, which are ignored. That release ignores the next field."""
    hashes: list[Envelope] = []

    @property
    def has_history(self) -> bool:
        """Whether it starts a pair's counts or hashes, and so is outside a round's budget."""
        update = self.counts.update if self.counts else None
        starts_hashes = any(each.is_history or not each.peer_session for each in self.hashes)
        return bool(update and update.is_history) or starts_hashes


_decoder = msgspec.msgpack.Decoder(Bundle)


class Round(NamedTuple):
    """What a round has pinned."""

    graph: Graph
    timeline: Timeline | None
    time: float
    """The Unix time, which counts as the arrival of the rows since the previous round."""
    entry: Contributor | None
    """The latest decision about the bank."""


class PeerSession:
    """The state of the bank with `key`. With `matching_parameters`, it also sends hashes.

    A round calls `exchange_items` before and after its training, so that it also compares the rows
    that the counterparties have in the same round.
    """

    def __init__(
        self,
        key: BankKey,
        matching_parameters: Parameters | None = None,
        memory: DailyMemory | None = None,
    ) -> None:
        self._name, self._directory = key.name, PeerDirectory(key)
        self.matching = matching_parameters and MatchingSession(
            self._directory, matching_parameters
        )
        self.reconciler, self._counter = Reconciler(memory), RowCounter()
        self._outbox, self._mailbox_id = Outbox(), ""
        self._counted: tuple[Timeline, list[str | None], Counts] | None = None
        self._idle_round_count = 0
        self._logged_idle_reason: str | None = None

    def exchange_items(
        self,
        pinned: Round,
        replies: Sequence[MailboxReply],
        is_final: bool,
        waiting_names: Container[object] = (),
    ) -> tuple[list[Item], Findings | None]:
        """Process the mailbox's new `replies`. Return the items to post and, if the exchange
        `is_final` in its round, the findings about the `pinned` graph.

        The peers `waiting_names` get no envelope, because an earlier item is still unposted.
        """
        directory, reconciler, (graph, _, time, entry) = self._directory, self.reconciler, pinned
        if not is_final:
            directory.start_round()
            self._log_idle_matching()
        received = self._open_replies(replies)
        if counts := self._count_rows(pinned):
            reconciler.update_counts(counts, entry.incidents if entry else ())
        for peer, bundle in received:
            try:
                if bundle.counts:
                    reconciler.accept_envelope(peer.name, bundle.counts)
            except ValueError as error:
                logger.warning("%s: ignoring the counts of %s: %s", self._name, peer.name, error)

        bundles: dict[str, Bundle] = {}
        outbox = self._outbox
        outbox.waiting_names = waiting_names
        if self.matching:
            envelopes = [(peer, each) for peer, bundle in received for each in bundle.hashes]
            for peer, envelope in self.matching.exchange_rows(
                graph, time, envelopes, entry, outbox
            ):
                bundles.setdefault(peer.name, Bundle()).hashes.append(envelope)
        findings = None
        if is_final:
            findings = reconciler.create_findings(entry) if counts else Findings({})
            if self.matching:
                wait_seconds = pinned.timeline.wait_seconds if pinned.timeline else 0
                findings.evidence.update(self.matching.assess_rows(graph, entry, wait_seconds))
        if counts:
            directory.request_keys(directory.get_peer(i).index for i in reconciler.reference_names)
            names = {peer.name for peer in directory.keyed_peers if peer.name not in outbox}
            for name, each in reconciler.create_envelopes(names, is_final).items():
                bundles.setdefault(name, Bundle()).counts = each
        items: list[Item] = [BulkItem(i.bank, i.content) for i in directory.exchange_keys()]
        for name, bundle in bundles.items():
            item = directory.get_peer(name).encrypt_item(msgspec.msgpack.encode(bundle))
            if bundle.has_history:
                items.append(BulkItem(name, item.content))
            else:
                outbox.add_item(item)
        if not is_final:
            outbox.start_round(len(directory.peers) + 1)
        return items + outbox.take_items(), findings

    def _log_idle_matching(self) -> None:
        """Log once why matching has had no verdict in the last rounds, and when it has one."""
        reason = self.matching.idle_reason if self.matching else None
        self._idle_round_count = self._idle_round_count + 1 if reason else 0
        if reason == self._logged_idle_reason:
            return
        if reason is None:
            logger.info("%s: matching has rows to judge", self._name)
        elif self._idle_round_count > _MAX_IDLE_ROUND_COUNT:
            logger.warning("%s: matching has nothing to judge: %s", self._name, reason)
        else:
            return
        self._logged_idle_reason = reason

    def _open_replies(self, replies: Sequence[MailboxReply]) -> list[tuple[Peer, Bundle]]:
        """Return the valid bundles of `replies`, with their senders. Any other counts as lost."""
        received = []
        for reply in replies:
            members, mailbox_id = reply.decode_members(), reply.cursor.mailbox_id
            if self._mailbox_id not in ("", mailbox_id):
                self._directory.repeat_requests()
                self.reconciler.repeat_requests()
            self._mailbox_id = mailbox_id
            for name in self._directory.add_members(members, mailbox_id):
                self.reconciler.remove_link(name)
        for reply in replies:  # Only a later reply may list the sender of a bulk item.
            for item in reply.items:
                try:
                    if opened := self._directory.open_item(item):
                        received.append((opened[0], _decoder.decode(opened[1])))
                except (ValueError, OSError) as error:
                    logger.warning("%s: ignoring an item from %s: %s", self._name, item.bank, error)
        return [(peer, bundle) for peer, bundle in received if peer.key]

    def _count_rows(self, pinned: Round) -> Counts | None:
        if pinned.timeline is None:
            return None
        peers, indices = self._directory.peers, self._directory.map_codes(pinned.graph.bank_codes)
        names = [peers[index].name if index >= 0 else None for index in indices.tolist()]
        counted = self._counted
        if not (counted and counted[0] is pinned.timeline and counted[1] == names):
            counts = self._counter.count_rows(pinned.graph, pinned.timeline, names)
            counted = self._counted = pinned.timeline, names, counts
        return counted[2]
