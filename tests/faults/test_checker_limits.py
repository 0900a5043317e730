"""Altered histories that the checker is known to accept."""

import asyncio
import contextlib

import pytest

from tests.faults import history
from tests.faults.checker import check_history
from tests.faults.checker.record import Record
from tests.faults.cluster import create_policy, run_cluster
from tests.faults.load import Workload
from tests.faults.manual_rounds import create_settings
from tests.faults.test_checker import Editor

DIGEST_PROMISES = ("durable_versions", "identical_bytes")
"""Any edit of a manifest violates these, but a replica that computes a wrong score does not."""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    async def record_history():
        policy = create_policy(round_deadline=0.0, min_contributors=4)
        settings = create_settings(dict.fromkeys("abcd", 1), replica_count=1, policy=policy)
        async with run_cluster(tmp_path_factory.mktemp("cluster"), settings) as cluster:
            await cluster.start_load(Workload(is_stream=True), process_count=1)
            await cluster.wait_for_commits(4)
            assert await cluster.check_promises() == []
        return cluster

    return asyncio.run(record_history())


PUBLISHED_SCORES = pytest.mark.xfail(
    reason="K48: the checker does not recompute reconciliation scores from the control totals",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    "source", ["stream", pytest.param("reconciliation", marks=PUBLISHED_SCORES)]
)
def test_altered_score_violates_a_promise(original, tmp_path, source):
    with contextlib.closing(history.HistoryWriter(tmp_path)) as writer:
        editor = Editor(original, writer)
        with editor.edit_manifest() as manifest:
            scores = manifest["contributors"][0]["evidence"][source]["intervals"][-1]["scores"]
            scores[min(scores)][0] -= 1
        for event in editor.events:
            writer.write_event(event)
    violations = check_history(Record(tmp_path))
    assert [each for each in violations if each.promise not in DIGEST_PROMISES]
