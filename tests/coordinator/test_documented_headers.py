"""A client that sends the headers of docs/protocol.md gets the bundle that it describes."""

import json
import re
from pathlib import Path

from fedspectra.protocol.wire import MODEL_LENGTH_HEADER
from fedspectra.transport import pool
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.incidents.rounds import BANKS, run_round

PAGE_PATH = Path(__file__).parents[2] / "docs" / "protocol.md"


async def test_documented_user_agent_gets_the_whole_bundle(tmp_path, monkeypatch):
    [user_agent] = re.findall("`User-Agent: ([^`]+)`", PAGE_PATH.read_text())
    monkeypatch.setattr(pool, "USER_AGENT", user_agent)
    async with run_cluster(tmp_path, BANKS) as cluster:
        await run_round(cluster, 0, is_faulty=True)
        response = await cluster.request("a", "GET", "/v1/versions/latest/bundle")
        manifest = json.loads((await cluster.request("a", "GET", "/v1/versions/1/manifest")).body)
    notice = json.loads(response.body[int(response.headers[MODEL_LENGTH_HEADER]) :])
    assert notice["entry"]["incidents"]
    assert notice["entry"] == manifest["contributors"][0]
