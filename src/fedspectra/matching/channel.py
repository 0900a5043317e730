"""Delivers one pair's envelopes in order and once, over a mailbox that loses and repeats them."""

import secrets
from collections import deque

from msgspec.structs import replace

from fedspectra.matching.envelopes import Envelope, Group, Status
from fedspectra.matching.ledger import WINDOW_SLOTS

RETRY_ROUNDS = 4
"""The first delay after which an unanswered request is repeated. It doubles up to the maximum."""
MAX_RETRY_ROUNDS = 256
_ACKNOWLEDGEMENT_PERIOD = 8
_MAX_UNACKNOWLEDGED = 32
_MAX_UNACKNOWLEDGED_BYTES = 40_000
"""More hashes might not fit a round of the `Outbox`. A new history replaces them."""
_STATUS_DELAY_SLOTS = 2
"""The peer gets a status once its rows are this far behind the watermark, and so rarely late."""


class Channel:
    """This bank's end of the exchange with one peer.

    A stream belongs to one session of each bank, and starts with the sender's history. An envelope
    after a gap is dropped with its status, so a lost envelope makes no row due.

    Args:
        level: The least sampling level that this bank accepts.
        key_kinds: The kinds of hashes that this bank can compute.
    """

    def __init__(self, level: int, key_kinds: tuple[int, ...]) -> None:
        self._session, self._peer_session = 1 + secrets.randbelow((1 << 32) - 1), 0
        self._former_sessions: deque[int] = deque(maxlen=8)
        self._own_level = self.level = level
        self._own_key_kinds = key_kinds
        self._idle_round_count, self._retry_rounds = 0, RETRY_ROUNDS
        self._reset_streams()

    def _reset_streams(self) -> None:
        self.key_kinds = self._own_key_kinds
        """The kinds that this bank asks for. The owner narrows them once it has the history."""
        self.peer_key_kinds: tuple[int, ...] = ()
        self.sent_count = self.received_count = self._reported_count = 0
        self._unacknowledged: dict[int, tuple[Status, list[Group]]] = {}
        self._deferred: list[tuple[int, Group]] = []
        """The groups that wait for an envelope, each with its slot."""
        self._has_gap = self._must_resend = False
        self._must_reply = True
        self._due_slot: int | None = None
        """The watermark at which the peer needs a status, even without rows."""

    @property
    def is_open(self) -> bool:
        """Whether the peer's session is known, so that rows can be sent."""
        return self._peer_session != 0

    @property
    def is_broken(self) -> bool:
        """Whether so much awaits an acknowledgement that this channel must be replaced."""
        byte_count = sum(len(group.hashes) for _, group in self._deferred)
        for sequence, (_, groups) in self._unacknowledged.items():
            byte_count += sum(len(group.hashes) for group in groups) if sequence else 0
        is_silent = len(self._unacknowledged) > _MAX_UNACKNOWLEDGED
        return is_silent or byte_count > _MAX_UNACKNOWLEDGED_BYTES

    def accept_envelope(self, envelope: Envelope) -> bool:
        """Process the header of `envelope`, and return whether its rows are the next in order."""
        if envelope.session in self._former_sessions:
            return False
        if envelope.session != self._peer_session:
            self._former_sessions.append(self._peer_session)
            self._peer_session, self.level = envelope.session, max(self._own_level, envelope.level)
            self._reset_streams()
            self.peer_key_kinds = self._own_key_kinds
        if envelope.peer_session != self._session:
            self._must_reply = True
            if not envelope.peer_session and not self.sent_count:
                self.peer_key_kinds = envelope.key_kinds
            return False
        self.peer_key_kinds = envelope.key_kinds
        for sequence in [each for each in self._unacknowledged if each < envelope.received_count]:
            del self._unacknowledged[sequence]
        self._must_resend |= envelope.has_gap
        if envelope.sequence is None or envelope.status is None:
            return False
        if envelope.sequence != self.received_count:
            self._has_gap |= envelope.sequence > self.received_count
            return False
        self.received_count += 1
        self._has_gap = False
        if envelope.groups:
            self._due_slot = envelope.status.slot + _STATUS_DELAY_SLOTS
        return True

    def create_envelopes(
        self, status: Status, groups: list[Group], is_deferred: bool = False
    ) -> list[Envelope]:
        """Return this round's envelopes, which are none if the peer needs nothing.

        While the channel `is_open`, `groups` must be the history if `sent_count` is 0, and else the
        rows since the previous call. If the call `is_deferred`, they go with a later one.
        """
        if self.sent_count and (groups or self._deferred):
            self._deferred += [(status.slot, each) for each in groups]
            if is_deferred or self.is_broken:
                return []
            groups = [
                replace(each, age=min(status.slot - i, WINDOW_SLOTS)) for i, each in self._deferred
            ]
            self._deferred = []
        elif is_deferred:
            return []
        sequences: list[int | None] = [*self._unacknowledged] if self._must_resend else []
        is_status_due = self._due_slot is not None and status.watermark >= self._due_slot
        if self.is_open and (groups or is_status_due or not self.sent_count):
            self._unacknowledged[self.sent_count] = status, groups
            sequences.append(self.sent_count)
            self.sent_count += 1
            if is_status_due:
                self._due_slot = None
        self._idle_round_count = 0 if self.received_count else self._idle_round_count + 1
        if self._idle_round_count >= self._retry_rounds:
            self._idle_round_count, self._has_gap = 0, True
            self._retry_rounds = min(2 * self._retry_rounds, MAX_RETRY_ROUNDS)
        is_behind = self.received_count - self._reported_count >= _ACKNOWLEDGEMENT_PERIOD
        if not sequences and (self._must_reply or self._has_gap or is_behind):
            sequences.append(None)
        envelopes = [self._create_envelope(sequence) for sequence in sequences]
        if envelopes:
            self._reported_count = self.received_count
        self._has_gap = self._must_resend = self._must_reply = False
        return envelopes

    def _create_envelope(self, sequence: int | None) -> Envelope:
        status, groups = (None, []) if sequence is None else self._unacknowledged[sequence]
        return Envelope(
            self._session,
            self._peer_session,
            self._own_level,
            self.key_kinds,
            self.received_count,
            self._has_gap,
            sequence,
            status,
            groups,
        )
