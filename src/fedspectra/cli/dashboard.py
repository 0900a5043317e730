"""The `dashboard` command."""

from pathlib import Path
from typing import Annotated

import typer


def open_dashboard(
    kit: Annotated[Path, typer.Argument(help="The operator's kit, which `init` wrote.")],
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="Loopback port; 0 picks a free one.")
    ] = 0,
) -> None:
    """Serve the replicas' dashboard to a browser on this machine."""
    import asyncio

    from fedspectra.operator.dashboard_proxy import serve_dashboard

    async def serve_forever() -> None:
        async with serve_dashboard(kit, port) as url:
            print(f"Open {url}\nPress Ctrl-C to stop.", flush=True)
            await asyncio.Event().wait()

    asyncio.run(serve_forever())
