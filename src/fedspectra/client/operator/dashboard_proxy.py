"""Gives the operator's browser access to the dashboard without a client certificate."""

import contextlib
import secrets
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web

from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.wire import RejectedError
from fedspectra.transport import Transport

_REQUEST_TIMEOUT = 10.0
_FORWARDED_HEADERS = ("content-type", "content-security-policy", "cache-control")


@contextlib.asynccontextmanager
async def serve_dashboard(kit_directory: Path, port: int) -> AsyncIterator[str]:
    """Forward the dashboard's pages to a loopback port, and yield their URL.

    The URL has a random token, because other local users and web pages can reach the port.
    """
    read_kit(kit_directory, "operator", "observer")
    token = secrets.token_urlsafe(16)

    async def forward_request(request: web.Request) -> web.Response:
        if not secrets.compare_digest(request.match_info["token"].encode(), token.encode()):
            raise web.HTTPNotFound(text="Use the URL that `fedspectra dashboard` printed.")
        path = f"/dashboard/{request.match_info['page']}?{request.rel_url.raw_query_string}"
        try:
            response = await transport.request("GET", path, timeout=_REQUEST_TIMEOUT)
        except RejectedError as error:
            return web.Response(status=404 if error.code == "not_found" else 400, text=str(error))
        except UnavailableError as error:
            return web.Response(status=503, text=str(error))
        headers = {name: response.headers[name] for name in _FORWARDED_HEADERS}
        return web.Response(body=response.body, headers=headers)

    application = web.Application()
    application.router.add_get("/{token}/{page:[a-z]*}", forward_request)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    async with Transport(kit_directory) as transport:
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", port).start()
            yield f"http://127.0.0.1:{runner.addresses[0][1]}/{token}/"
        finally:
            await runner.cleanup()
