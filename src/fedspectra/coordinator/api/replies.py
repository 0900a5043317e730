"""Bounds the memory of the large replies that banks and observers are reading."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import accumulate

from fedspectra.coordinator.http.messages import LARGE_REPLY_BYTES, Request, Response
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_CONCURRENT_REQUESTS
from fedspectra.protocol.wire import RejectedError

REPLY_BUDGET_BYTES = 256 << 20
"""No new reply displaces the oldest content up to this size. Beyond twice this size, which only
latest models reach, the readers that have had the fewest aborts lose their connections."""
_OVERFLOW_BYTES = REPLY_BUDGET_BYTES // 2
"""For later content. If this is full too, a new reply displaces content that has expired."""
_OVERFLOW_PERIOD = 10.0
_EXCLUSION_PERIOD = 600.0
"""A party whose reply was displaced gets no overflow for so many seconds."""
_PARTY_BUDGET_BYTES = REPLY_BUDGET_BYTES // 4
_CHECK_INTERVAL = 0.5


@dataclass(eq=False, slots=True)
class _SharedPart:
    content: bytes
    expires_at: float
    reader_count: int = 0


class ReplyTracker:
    """Holds one copy of each large part, and ends the replies of a revoked party.

    `check_access` raises `RejectedError` if the sender of a request has been revoked.
    """

    def __init__(self, check_access: Callable[[Request], None]) -> None:
        self.byte_count = 0
        self._check_access = check_access
        self._parts: list[_SharedPart] = []
        """Oldest first."""
        self._replies: defaultdict[str, dict[Request, list[_SharedPart]]] = defaultdict(dict)
        """By the key digest of their reader."""
        self._exclusion_ends: dict[str, float] = {}
        """By key digest, in monotonic time."""
        self._abort_counts: Counter[str] = Counter()
        """By key digest, since the party's last large reply that was not aborted."""

    def start_reply(self, request: Request, response: Response, latest_model: bytes) -> None:
        """Count `response` until it is sent, or raise if that would exceed a limit."""
        if response.content_length <= LARGE_REPLY_BYTES:
            return
        replies, name = self._replies[request.identity.key_digest], request.identity.name
        if len(replies) >= MAX_CONCURRENT_REQUESTS:
            raise RejectedError("rate_limited", f"{name} has {len(replies)} replies left to read")
        parts = [self._find_part(content, latest_model) for content in response.parts]
        large_parts = [each for each in parts if len(each.content) > LARGE_REPLY_BYTES]
        if any(not (each.reader_count or each.content is latest_model) for each in large_parts):
            held_parts = {part for each in replies.values() for part in each}
            if sum(len(each.content) for each in held_parts) >= _PARTY_BUDGET_BYTES:
                raise RejectedError("rate_limited", f"{name} has large replies left to read")
            if self.byte_count >= REPLY_BUDGET_BYTES and not self._free_overflow(
                request, {*large_parts, self._find_part(latest_model, latest_model)}
            ):
                raise UnavailableError(f"replies of {self.byte_count} bytes are in progress")
        for part in large_parts:
            if not part.reader_count:
                self._parts.append(part)
                self.byte_count += len(part.content)
            part.reader_count += 1
        replies[request] = large_parts
        response.parts = [each.content for each in parts]
        response.on_finish = partial(self._finish_reply, request)

    async def run(self) -> None:
        """Abort the replies of revoked parties and those beyond the budget, until cancelled."""
        while True:
            await asyncio.sleep(_CHECK_INTERVAL)
            self.abort_replies()

    def abort_replies(self) -> None:
        abort_counts = Counter[_SharedPart]()
        for request, parts in self._list_replies():
            if not self._has_access(request):
                self._abort_reply(request)
            elif count := self._abort_counts[request.identity.key_digest]:
                abort_counts |= Counter(dict.fromkeys(parts, count))
        # By age alone, the slowest reader would be aborted in every attempt.
        for part in sorted(self._parts[:-1], key=abort_counts.__getitem__):
            if self.byte_count > 2 * REPLY_BUDGET_BYTES:
                for reader in self._list_readers(part):
                    self._abort_reply(reader)

    def _list_readers(self, part: _SharedPart) -> list[Request]:
        return [request for request, parts in self._list_replies() if part in parts]

    def _free_overflow(self, request: Request, kept_parts: set[_SharedPart]) -> bool:
        """Return whether `request` may use the overflow, after displacing its slow readers."""
        now, max_bytes = time.monotonic(), REPLY_BUDGET_BYTES + _OVERFLOW_BYTES
        if now < self._exclusion_ends.get(request.identity.key_digest, now):
            return False
        offsets = accumulate((len(part.content) for part in self._parts), initial=0)
        for offset, part in [*zip(offsets, self._parts, strict=False)]:
            is_expired = offset >= REPLY_BUDGET_BYTES and part.expires_at <= now
            if self.byte_count >= max_bytes and is_expired and part not in kept_parts:
                for reader in self._list_readers(part):
                    self._exclusion_ends[reader.identity.key_digest] = now + _EXCLUSION_PERIOD
                    self._abort_reply(reader)
        return self.byte_count < max_bytes

    def _list_replies(self) -> list[tuple[Request, list[_SharedPart]]]:
        return [item for replies in self._replies.values() for item in replies.items()]

    def _abort_reply(self, request: Request) -> None:
        count = self._abort_counts[request.identity.key_digest]
        request.abort_connection()
        self._finish_reply(request)
        self._abort_counts[request.identity.key_digest] = count + 1

    def _has_access(self, request: Request) -> bool:
        try:
            self._check_access(request)
        except RejectedError:
            return False
        return True

    def _find_part(self, content: bytes, latest_model: bytes) -> _SharedPart:
        for part in self._parts:
            if part.content == content:
                return part
        expires_at = time.monotonic() + _OVERFLOW_PERIOD
        return _SharedPart(latest_model if content == latest_model else content, expires_at)

    def _finish_reply(self, request: Request) -> None:
        for part in self._replies[request.identity.key_digest].pop(request, ()):
            del self._abort_counts[request.identity.key_digest]
            part.reader_count -= 1
            if not part.reader_count:
                self.byte_count -= len(part.content)
                self._parts.remove(part)
