"""Runs the event loop of a long-lived process."""

import asyncio
import logging
from collections.abc import Coroutine
from typing import Any, TypeVar

import uvloop

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


def run_event_loop(main: Coroutine[Any, Any, Result]) -> Result:
    """Run `main` on uvloop, and return its result."""

    async def run_main() -> Result:
        asyncio.get_running_loop().set_exception_handler(_handle_exception)
        return await main

    return uvloop.run(run_main())


def _handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log `context` as an error, unless the TLS layer has written to a socket that is closed.

    If a connection attempt is cancelled just as its handshake ends, uvloop closes the socket
    without telling that layer. Nobody uses that connection.
    """
    is_tls_error = context["message"] == "Fatal error on SSL protocol"
    if is_tls_error and "the handler is closed" in str(context.get("exception")):
        logger.debug("%s: %s", context["message"], context["exception"])
    else:
        loop.default_exception_handler(context)
