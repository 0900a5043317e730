"""Charges work to the rate limit of the party whose request causes it."""

from collections.abc import Callable
from contextvars import ContextVar

TOKEN_CONSUMER: ContextVar[Callable[[float], None] | None] = ContextVar("consumer", default=None)
"""Set in the task of each request that has a rate limit."""


def charge_tokens(token_count: float) -> None:
    """Charge the current request, if there is one. A token is about 0.3 ms of the event loop."""
    if consume_tokens := TOKEN_CONSUMER.get():
        consume_tokens(token_count)
