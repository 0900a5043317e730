"""The round times of a running consortium, from its version headers."""

from pathlib import Path

import numpy as np

from fedspectra.operator import OperatorClient
from fedspectra.protocol.wire import VersionHeader, decode_reply


async def summarize_rounds(operator_kit: Path, since: float) -> dict[str, object]:
    """Return the times between the versions that were committed after the Unix time `since`."""
    async with OperatorClient(operator_kit, timeout=60) as operator:

        async def read_header(version: int | None) -> VersionHeader:
            return decode_reply((await operator.get_signed_header(version)).header, VersionHeader)

        headers = [await read_header(None)]
        while headers[0].version > 1 and headers[0].committed_at > since:
            headers.insert(0, await read_header(headers[0].version - 1))
    if not len(seconds := np.diff([header.committed_at for header in headers])):
        return {"rounds": 0}
    return {
        "rounds": len(seconds),
        "median_seconds": round(float(np.median(seconds)), 2),
        "slowest_seconds": round(float(seconds.max()), 2),
        "fewest_contributors": min(header.contributor_count for header in headers[1:]),
        "each_round_seconds": seconds.round(1).tolist(),
    }
