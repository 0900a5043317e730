"""Delivers one pair's envelopes in order and once, over a mailbox that loses and repeats them."""

import secrets
from collections import deque

from msgspec.structs import replace

from fedspectra.matching.envelopes import (
    NO_REQUEST,
    REPLY_REQUEST,
    RESEND_REQUEST,
    Envelope,
    Group,
    Status,
)
from fedspectra.matching.ledger import WINDOW_SLOTS

RETRY_ROUNDS = 2
"""The first delay after which an unanswered request is repeated. It doubles up to the maximum."""
MAX_RETRY_ROUNDS = 128
_ACKNOWLEDGEMENT_PERIOD = 8
_MAX_UNACKNOWLEDGED = 32
_MAX_UNACKNOWLEDGED_BYTES = 40_000
"""More hashes might not fit a round of the `Outbox`. A new history replaces them."""
_STATUS_DELAY_SLOTS = 2
"""The peer gets a status once its rows are this far behind the watermark, and so rarely late."""


class Channel:
    """This bank's end of the exchange with one peer.

    A stream belongs to one session of each bank, and starts with the sender's history, also after
    a restart: sending less would reveal that the rows have not changed. An envelope after a gap is
    dropped with its status, so a lost envelope makes no row due.

    The mailbox keeps a pair's order, so only a later envelope proves a loss. A timeout therefore
    asks for an empty envelope, and a history that is merely delayed is not sent again. A replica
    that resumes after a pause can still deliver the envelopes of sessions that have ended.

    Args:
        level: The least sampling level that this bank accepts.
        key_kinds: The kinds of hashes that this bank can compute.
        slot: The present slot.
    """

    def __init__(self, level: int, key_kinds: tuple[int, ...], slot: int) -> None:
        self._session, self._peer_session = 1 + secrets.randbelow((1 << 32) - 1), 0
        self._former_sessions: deque[int] = deque(maxlen=8)
        self._former_session_rounds: set[int] = set()
        """The rounds in which those have sent an envelope, since the present session's latest."""
        self._own_level = self.level = level
        self.own_key_kinds, self._first_slot = key_kinds, slot
        self.answered_slot = slot
        """The latest accepted envelope was created after the peer had read one of this slot."""
        self._round_count, self._idle_round_count, self._retry_rounds = 0, 0, RETRY_ROUNDS
        self._reset_streams()

    def _reset_streams(self) -> None:
        self.key_kinds = self.own_key_kinds
        """The kinds that this bank asks for. The owner narrows them once it has the history."""
        self.peer_key_kinds: tuple[int, ...] = ()
        self.sent_count = self.received_count = self._reported_count = 0
        self._unacknowledged: dict[int, tuple[Status, list[Group] | bytes, int]] = {}
        """By sequence number: an envelope's `status`, `rows` and `received_count`."""
        self._deferred: list[tuple[int, Group]] = []
        """The groups that wait for an envelope, each with its slot."""
        self._request, self._resend_count = NO_REQUEST, 0
        self._must_resend, self._must_reply = False, True
        self._due_slot: int | None = None
        """The watermark at which the peer needs a status, even without rows."""

    @property
    def is_open(self) -> bool:
        """Whether the peer's session is known, so that rows can be sent."""
        return self._peer_session != 0

    @property
    def is_streaming(self) -> bool:
        """Whether the history of the peer's present session has arrived."""
        return self.received_count > 0

    @property
    def is_broken(self) -> bool:
        """Whether this channel must be replaced.

        Either too much awaits an acknowledgement, or a delayed envelope of an ended session has
        replaced the peer's running one.
        """
        if len(self._former_session_rounds) > 1:
            return True
        byte_count = sum(len(group.hashes) for _, group in self._deferred)
        for _, rows, _ in self._unacknowledged.values():
            byte_count += 0 if isinstance(rows, bytes) else sum(len(each.hashes) for each in rows)
        is_silent = len(self._unacknowledged) > _MAX_UNACKNOWLEDGED
        return is_silent or byte_count > _MAX_UNACKNOWLEDGED_BYTES

    def accept_envelope(self, envelope: Envelope) -> bool:
        """Process the header of `envelope`, and return whether its rows are the next in order."""
        if envelope.session in self._former_sessions:
            self._former_session_rounds.add(self._round_count)
            return False
        self._former_session_rounds.clear()
        if envelope.session != self._peer_session:
            is_misaddressed = envelope.peer_session not in (0, self._session)
            if is_misaddressed and (self.received_count or not self.is_open):
                self._must_reply = True  # Only a running session answers.
                return False
            self._former_sessions.append(self._peer_session)
            self._peer_session, self.level = envelope.session, max(self._own_level, envelope.level)
            self._reset_streams()
            self.peer_key_kinds = self.own_key_kinds
        if envelope.peer_session != self._session:
            self._must_reply = True
            if not envelope.peer_session and not self.sent_count:
                self.peer_key_kinds = envelope.key_kinds
            return False
        self.peer_key_kinds = envelope.key_kinds
        self.answered_slot = self._first_slot
        for sequence in [each for each in self._unacknowledged if each < envelope.received_count]:
            self.answered_slot = self._unacknowledged.pop(sequence)[0].slot
        self._must_reply |= envelope.request == REPLY_REQUEST
        # A gap from before the latest resend is being filled already.
        self._must_resend |= envelope.request == RESEND_REQUEST + self._resend_count
        if envelope.sequence > self.received_count:
            self._request = RESEND_REQUEST + envelope.resend_count
        if envelope.sequence != self.received_count or envelope.status is None:
            return False
        self.received_count += 1
        self._request = NO_REQUEST
        if envelope.rows:
            self._due_slot = envelope.status.slot + _STATUS_DELAY_SLOTS
        return True

    def start_round(self) -> None:
        """Advance the timeout for the peer's history."""
        self._round_count += 1
        self._idle_round_count += 1
        if self._idle_round_count >= self._retry_rounds:
            self._idle_round_count = 0
            self._retry_rounds = min(2 * self._retry_rounds, MAX_RETRY_ROUNDS)
            self.request_reply()

    def request_reply(self) -> None:
        """If the peer's history is missing, ask for an envelope that shows whether it is lost."""
        if not self.received_count:
            self._request = max(self._request, REPLY_REQUEST)

    def create_envelopes(
        self, status: Status, rows: list[Group] | bytes, is_deferred: bool = False
    ) -> list[Envelope]:
        """Return this exchange's envelopes, which are none if the peer needs nothing.

        While the channel `is_open`, `rows` must be the history if `sent_count` is 0, and else those
        since the previous call. If the call `is_deferred`, they go with a later one.
        """
        if self.sent_count and (rows or self._deferred):
            assert isinstance(rows, list)
            self._deferred += [(status.slot, each) for each in rows]
            if is_deferred or self.is_broken:
                return []
            rows = [
                replace(each, age=min(status.slot - i, WINDOW_SLOTS)) for i, each in self._deferred
            ]
            self._deferred = []
        elif is_deferred:
            return []
        sequences = [*self._unacknowledged] if self._must_resend else []
        self._resend_count += self._must_resend
        is_status_due = self._due_slot is not None and status.watermark >= self._due_slot
        if self.is_open and (rows or is_status_due or not self.sent_count):
            self._unacknowledged[self.sent_count] = status, rows, self.received_count
            sequences.append(self.sent_count)
            self.sent_count += 1
            if is_status_due:
                self._due_slot = None
        is_behind = self.received_count - self._reported_count >= _ACKNOWLEDGEMENT_PERIOD
        if not sequences and (self._must_reply or self._request or is_behind):
            sequences.append(self.sent_count)
        envelopes = [self._create_envelope(sequence) for sequence in sequences]
        if envelopes:
            self._reported_count = self.received_count
        self._request, self._must_resend, self._must_reply = NO_REQUEST, False, False
        return envelopes

    def _create_envelope(self, sequence: int) -> Envelope:
        empty: tuple[None, list[Group], int] = None, [], self.received_count
        status, rows, received_count = self._unacknowledged.get(sequence, empty)
        return Envelope(
            self._session,
            self._peer_session,
            self._own_level,
            self.key_kinds,
            received_count,
            self._request,
            self._resend_count,
            sequence,
            status,
            rows,
        )
