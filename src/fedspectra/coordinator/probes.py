"""A replica's probes over plain HTTP, for callers such as a kubelet that have no certificate."""

import asyncio
import socket

from aiohttp import web

from fedspectra.coordinator.replica import Replica


async def serve_probes(listener: socket.socket, replica: Replica) -> None:
    """Answer `/healthz` and `/readyz` on `listener` until cancelled.

    The caller is not authenticated, so a reply does not give the cause of an unready state.
    """

    async def answer_probe(request: web.Request) -> web.Response:
        if request.path == "/readyz" and not replica.is_ready:
            return web.Response(status=503, text="not ready\n")
        return web.Response(text="ok\n")

    application = web.Application()
    application.add_routes([web.get(path, answer_probe) for path in ("/healthz", "/readyz")])
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    try:
        await web.SockSite(runner, listener).start()
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()
