"""The other banks that take part: their codes, and the pair key and channel of each."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np

from fedspectra.matching.channel import MAX_RETRY_ROUNDS, RETRY_ROUNDS, Channel
from fedspectra.matching.clocks import PeerClock
from fedspectra.matching.keys import BankKey, PairKey
from fedspectra.matching.sampling import NO_PEER, Indices
from fedspectra.protocol.mailbox import Item

_KEY_REQUEST, _KEY_REPLY, _ENVELOPE = b"\x01", b"\x02", b"\x03"
"""The first byte of an item. Both key messages have the sender's offer."""


@dataclass(eq=False)
class Peer:
    """Another bank that takes part."""

    index: int
    name: str
    codes: tuple[str, ...]
    """Empty once another bank has taken over from this revoked one."""
    mailbox_id: str = ""
    """The mailbox that has last listed `codes`."""
    key: PairKey | None = None
    channel: Channel | None = None
    clock: PeerClock = field(default_factory=PeerClock)
    renewal_slot: int | None = None
    """When the channel is replaced, so that its baseline and sampling level are learned again."""
    key_request_round: int = 0
    key_retry_rounds: int = RETRY_ROUNDS

    def encrypt_item(self, plaintext: bytes) -> Item:
        """Return the item that carries `plaintext` to this peer, whose `key` must be known."""
        assert self.key is not None
        return Item(self.name, _ENVELOPE + self.key.encrypt_envelope(plaintext))


class PeerDirectory:
    """The peers of the bank with `key`. It agrees on a pair key only with its counterparties."""

    def __init__(self, key: BankKey) -> None:
        self._key = key
        self.peers: list[Peer] = []
        self.keyed_peers: list[Peer] = []
        self._peers_by_name: dict[str, Peer] = {}
        self._awaited_peers: dict[int, Peer] = {}
        self._requesting_peers: dict[int, Peer] = {}
        self._round_count = 0
        self._code_peers: tuple[Sequence[str], Indices] | None = None
        self._own_codes: tuple[str, ...] = ()
        self.member_serial = 0
        """Changes whenever a member is new, or has other codes."""

    def get_peer(self, name: str) -> Peer:
        """Return the peer `name`, which `add_members` has recorded."""
        return self._peers_by_name[name]

    def add_members(self, members: Mapping[str, tuple[str, ...]], mailbox_id: str) -> list[str]:
        """Record the bank codes of `members`, and return the peers that have lost a code.

        A new mailbox does not list a bank that has left, so its members take their codes from those
        that only an earlier mailbox has listed.
        """
        if not members:
            return []
        listed_codes = {code for codes in members.values() for code in codes}
        changes = {
            peer.name: tuple(code for code in peer.codes if code not in listed_codes)
            for peer in self.peers
            if peer.mailbox_id != mailbox_id and not listed_codes.isdisjoint(peer.codes)
        }
        reduced_names = []
        for name, codes in {**changes, **members}.items():
            if name == self._key.name:
                self._own_codes, self._code_peers = codes, None
                continue
            if (peer := self._peers_by_name.get(name)) is None:
                peer = self._peers_by_name[name] = Peer(len(self.peers), name, ())
                self.peers.append(peer)
            if name in members:
                peer.mailbox_id = mailbox_id
            if peer.codes != codes:
                reduced_names += [name] * bool({*peer.codes} - {*codes})
                peer.codes, peer.channel, self._code_peers = codes, None, None
                self.member_serial += 1
                if not codes:
                    self._remove_key(peer)
        return reduced_names

    def map_codes(self, bank_codes: Sequence[str]) -> Indices:
        """Return the peer of each of `bank_codes`, or `NO_PEER` unless it alone has that code."""
        if self._code_peers is None or self._code_peers[0] != bank_codes:
            counts = Counter(code for peer in self.peers for code in peer.codes)
            counts.update(self._own_codes)
            indices = {code: peer.index for peer in self.peers for code in peer.codes}
            peers = [indices.get(i, NO_PEER) if counts[i] == 1 else NO_PEER for i in bank_codes]
            self._code_peers = bank_codes, np.array(peers, np.int64)
        return self._code_peers[1]

    def open_item(self, item: Item) -> tuple[Peer, bytes] | None:
        """Process `item`, and return its sender and plaintext unless it is a key message.

        Raise ValueError if it is invalid, and OSError if its key cannot be pinned.
        """
        if (peer := self._peers_by_name.get(item.bank)) is None or not peer.codes:
            return None
        item_type, content = item.content[:1], item.content[1:]
        # Unless the item is valid, the peer's key is unknown or may have been replaced.
        self._awaited_peers[peer.index] = peer
        if item_type == _ENVELOPE and peer.key:
            plaintext = peer.key.decrypt_envelope(content)
            del self._awaited_peers[peer.index]
            return peer, plaintext
        if item_type in (_KEY_REQUEST, _KEY_REPLY):
            # Two requests that cross answer each other.
            is_crossed = peer.key is None and self._round_count < peer.key_request_round
            is_crossed &= peer.key_retry_rounds == 2 * RETRY_ROUNDS
            self._set_key(peer, self._key.derive_pair_key(peer.name, content))
            if item_type == _KEY_REQUEST and not is_crossed:
                self._requesting_peers[peer.index] = peer
        return None

    def request_keys(self, indices: Iterable[int]) -> None:
        """Make `exchange_keys` ask those of the peers with `indices` whose key is unknown."""
        for index in indices:
            if self.peers[index].key is None:
                self._awaited_peers[index] = self.peers[index]

    def start_round(self) -> None:
        """Advance the timeouts of the key requests and of the channels."""
        self._round_count += 1
        for peer in self.keyed_peers:
            if peer.channel:
                peer.channel.start_round()

    def repeat_requests(self) -> None:
        """Repeat each unanswered request at once, because the mailbox has lost its items."""
        for peer in self.peers:
            peer.key_request_round = 0
            if peer.channel:
                peer.channel.request_reply()

    def exchange_keys(self) -> list[Item]:
        """Return one exchange's key messages."""
        offer = self._key.offer
        items = [Item(peer.name, _KEY_REPLY + offer) for peer in self._requesting_peers.values()]
        self._requesting_peers.clear()
        for peer in self._awaited_peers.values():
            if self._round_count >= peer.key_request_round:
                items.append(Item(peer.name, _KEY_REQUEST + offer))
                peer.key_request_round = self._round_count + peer.key_retry_rounds
                peer.key_retry_rounds = min(2 * peer.key_retry_rounds, MAX_RETRY_ROUNDS)
        return items

    def _remove_key(self, peer: Peer) -> None:
        if peer.key is not None:
            self.keyed_peers.remove(peer)
        peer.key = None
        self._awaited_peers.pop(peer.index, None)
        self._requesting_peers.pop(peer.index, None)

    def _set_key(self, peer: Peer, key: PairKey) -> None:
        if peer.key is None:
            self.keyed_peers.append(peer)
        if peer.key is None or peer.key.fingerprint != key.fingerprint:
            peer.key, peer.channel = key, None
        self._awaited_peers.pop(peer.index, None)
        peer.key_retry_rounds = RETRY_ROUNDS
