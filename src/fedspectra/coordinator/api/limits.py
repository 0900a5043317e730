"""Limits on each bank's and observer's requests, which keep one client from delaying the others."""

import time
from dataclasses import dataclass, field

from fedspectra.pki.role import Role
from fedspectra.protocol.limits import (
    BYTES_PER_TOKEN,
    LOOKUP_TOKENS,
    MAX_CONCURRENT_REQUESTS,
    REQUEST_BURST,
    REQUEST_RATE,
)
from fedspectra.protocol.mailbox import MAILBOX_PATH
from fedspectra.protocol.wire import CONFIRMATION_PATH

_ROUND_PATHS = ("/v1/updates", "/v1/versions/next/", CONFIRMATION_PATH, MAILBOX_PATH)


@dataclass(slots=True)
class RateLimiter:
    """A token bucket and a count of the requests in progress."""

    _tokens: float = REQUEST_BURST
    _refilled_at: float = field(default_factory=time.monotonic)
    _active_count: int = 0

    def start_request(self, path: str, role: Role = "bank") -> bool:
        """Return whether a request may start. If so, `finish_request` must follow."""
        now = time.monotonic()
        self._tokens = min(self._tokens + (now - self._refilled_at) * REQUEST_RATE, REQUEST_BURST)
        self._refilled_at = now
        if self._tokens < 1 or self._active_count >= MAX_CONCURRENT_REQUESTS:
            return False
        # An observer's `verify` reads four blobs per version.
        self._tokens -= 1 if role == "observer" or path.startswith(_ROUND_PATHS) else LOOKUP_TOKENS
        self._active_count += 1
        return True

    def consume_tokens(self, token_count: float) -> None:
        """Charge work that a request has caused, which may leave the bucket in debt."""
        self._tokens -= token_count

    def finish_request(self, byte_count: int) -> None:
        """Charge the bytes that the request transferred, which may leave the bucket in debt."""
        self._tokens -= byte_count / BYTES_PER_TOKEN
        self._active_count -= 1
