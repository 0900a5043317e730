"""Many banks connect at once to a replica whose CPU limits its rate of TLS handshakes."""

import ssl
import time

from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.load.overload import run_first_round

HANDSHAKE_SECONDS = 0.15
"""With 30 banks, this gives the total of 1,000 handshakes of 4.5 ms."""


async def test_burst_of_connections_is_not_repeated(tmp_path, monkeypatch):
    banks = {f"bank-{index}": 1 for index in range(30)}
    wrap_bio, handshake_count = ssl.SSLContext.wrap_bio, 0

    def wrap_bio_slowly(context, *arguments, server_side=False, **options):
        nonlocal handshake_count
        if server_side:
            handshake_count += 1
            time.sleep(HANDSHAKE_SECONDS)
        return wrap_bio(context, *arguments, server_side=server_side, **options)

    async with run_cluster(tmp_path, banks, 1) as cluster:
        monkeypatch.setattr(ssl.SSLContext, "wrap_bio", wrap_bio_slowly)
        async with run_first_round(cluster, banks):
            assert len((await cluster.wait_for_manifest(1)).contributors) == len(banks)
    assert len(banks) <= handshake_count <= 1.5 * len(banks)
