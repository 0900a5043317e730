"""Gives the operator's browser access to the dashboard without a client certificate."""

import contextlib
import hmac
import html
import secrets
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web

from fedspectra.pki.layout import PRIVATE_KEY
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.wire import RejectedError
from fedspectra.transport import Transport

_REQUEST_TIMEOUT = 10.0
_FORWARDED_HEADERS = ("content-type", "content-security-policy", "cache-control")


def _render_error(status: int, message: str) -> web.Response:
    page = (
        '<!doctype html><meta name="viewport" content="width=device-width"><title>fedspectra'
        f'</title><p>{html.escape(message, quote=False)}<p><a href="./">← All banks</a>'
    )
    headers = {"Refresh": "5"} if status == 503 else {}
    return web.Response(status=status, text=page, content_type="text/html", headers=headers)


@contextlib.asynccontextmanager
async def serve_dashboard(kit_directory: Path, port: int) -> AsyncIterator[str]:
    """Forward the dashboard's pages to a loopback port, and yield their URL.

    The URL has a secret token, because other local users and web pages can reach the port. It is
    derived from the kit's key and the port, so that bookmarks survive a restart.
    """
    read_kit(kit_directory, "operator", "observer")
    key = (kit_directory / PRIVATE_KEY).read_bytes()

    async def forward_request(request: web.Request) -> web.Response:
        if not secrets.compare_digest(request.match_info["token"].encode(), token.encode()):
            raise web.HTTPNotFound(text="Use the URL that `fedspectra dashboard` printed.")
        path = f"/dashboard/{request.match_info['page']}?{request.rel_url.raw_query_string}"
        try:
            response = await transport.request("GET", path, timeout=_REQUEST_TIMEOUT)
        except RejectedError as error:
            return _render_error(404 if error.code == "not_found" else 400, str(error))
        except UnavailableError:
            return _render_error(503, "No replica answers. This page reloads until one does.")
        headers = {name: response.headers[name] for name in _FORWARDED_HEADERS}
        return web.Response(body=response.body, headers=headers)

    application = web.Application(middlewares=[web.normalize_path_middleware()])
    application.router.add_get("/{token}/{page:[a-z]*}", forward_request)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    async with Transport(kit_directory) as transport:
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", port).start()
            port = runner.addresses[0][1]
            token = hmac.digest(key, f"dashboard {port}".encode(), "sha256")[:16].hex()
            yield f"http://127.0.0.1:{port}/{token}/"
        finally:
            await runner.cleanup()
