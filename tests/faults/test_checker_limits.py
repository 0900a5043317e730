"""Altered scores and mailbox traffic that the checker rejects."""

import asyncio
import contextlib

import msgspec
import pytest

from tests.faults import history
from tests.faults.checker import check_history
from tests.faults.checker.mailbox import check_mailbox
from tests.faults.checker.record import Record
from tests.faults.cluster import create_policy, run_cluster
from tests.faults.load import Workload
from tests.faults.manual_rounds import create_settings
from tests.support.faults.checker_scenarios import Editor

DIGEST_PROMISES = ("durable_versions", "identical_bytes")
"""Any edit of a manifest violates these, but a replica that computes a wrong score does not."""
BANKS = (*"abcde", "bank-2")
DROP_VERSION = 28
"""In this version, the scores of bank-2 cover 10 slots in which it lacks 30% of its rows."""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    async def record_history():
        policy = create_policy(round_deadline=0.0, min_contributors=len(BANKS))
        settings = create_settings(dict.fromkeys(BANKS, 1), replica_count=1, policy=policy)
        async with run_cluster(tmp_path_factory.mktemp("cluster"), settings) as cluster:
            await cluster.start_load(Workload(is_stream=True), process_count=1)
            await cluster.wait_for_commits(DROP_VERSION + 1)
            assert await cluster.check_promises() == []
        return cluster

    return asyncio.run(record_history())


def check_altered_evidence(original, directory, version, client, alter_evidence):
    """Return the violations after `alter_evidence` has edited the entry of `client`."""
    with contextlib.closing(history.HistoryWriter(directory)) as writer:
        editor = Editor(original, writer)
        with editor.edit_manifest(version) as manifest:
            (entry,) = (each for each in manifest["contributors"] if each["client_id"] == client)
            alter_evidence(entry["evidence"])
        for event in editor.events:
            writer.write_event(event)
    violations = check_history(Record(directory))
    return [each.message for each in violations if each.promise not in DIGEST_PROMISES]


@pytest.mark.parametrize("source", ["stream", "reconciliation"])
def test_altered_score_violates_a_promise(original, tmp_path, source):
    def lower_score(evidence):
        scores = evidence[source]["intervals"][-1]["scores"]
        scores[min(scores)][0] -= 1

    assert check_altered_evidence(original, tmp_path, 8, "a", lower_score)


def test_drop_is_found_through_the_mailbox(original):
    manifest = next(
        each for each in original.record.iter_manifests() if each["version"] == DROP_VERSION
    )
    flagged = {each["client_id"]: each for each in manifest["contributors"] if each["flagged"]}
    assert [*flagged] == ["bank-2"] and flagged["bank-2"]["counterparty_counts"] == [5, 5]


@pytest.mark.parametrize(
    ("client", "name", "score"),
    [
        ("a", "missing_rows", [3.0]),
        ("a", "extra_rows", [9.0, 0.01, 0.06]),
        ("a", "missing_daily_rows", [5.0]),
        ("bank-2", "missing_rows", [9.0, 0.01, 0.5]),
        ("bank-2", "extra_rows", [3.0]),
        ("bank-2", "missing_rows", [2.9]),
        ("bank-2", "missing_daily_rows", [5.0]),
        ("a", "missing_rows", [0.5]),
        ("a", "missing_rows", [0.0, 0.0, 0.1]),
        ("a", "extra_daily_rows", [0.5]),
    ],
)
def test_score_that_contradicts_the_counts_is_named(original, tmp_path, client, name, score):
    def replace_score(evidence):
        (interval,) = evidence["reconciliation"]["intervals"]
        source = "daily_reconciliation" if "daily" in name else "reconciliation"
        evidence[source] = {"intervals": [interval | {"scores": {name: score}}]}

    messages = check_altered_evidence(original, tmp_path, DROP_VERSION, client, replace_score)
    assert any("unlike its counts" in message for message in messages)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"scores": {"missing_rows": [9.0, 0.01, 0.3]}}, "it has lacked no row"),
        ({"weight": 4}, "the wrong weight"),
        ({"start_time": 0}, "the wrong weight"),
        ({"end_time": 2**40}, "after its data"),
    ],
)
def test_impossible_reconciliation_interval_is_named(original, tmp_path, fields, expected):
    def alter_interval(evidence):
        evidence["reconciliation"]["intervals"][0] |= fields

    messages = check_altered_evidence(original, tmp_path, 8, "bank-2", alter_interval)
    assert any(expected in message for message in messages)


@pytest.mark.parametrize("field", ["end_time", "start_time", "rate", "deviation"])
def test_any_change_of_a_reconciliation_interval_is_named(original, tmp_path, field):
    def alter_interval(evidence):
        interval = evidence["reconciliation"]["intervals"][0]
        if field.endswith("time"):
            interval[field] += 3600
        else:
            interval["scores"]["missing_rows"][2 if field == "rate" else 0] /= 2

    messages = check_altered_evidence(original, tmp_path, DROP_VERSION, "bank-2", alter_interval)
    assert any("sent evidence" in message for message in messages)


@pytest.mark.parametrize(
    ("client", "fields", "expected"),
    [
        ("a", {"counts": [1]}, "unknown field `counts`"),
        ("a", {"items": [["b", b"rows"]]}, "neither a key nor an envelope"),
        ("a", {"items": [["b", b"\x03" + bytes(10_000)]]}, "no ciphertexts"),
        ("third", {}, "too"),
        ("revoked", {}, "while it was revoked"),
    ],
)
def test_wrong_mailbox_traffic_is_named(original, tmp_path, client, fields, expected):
    record = original.record
    exchange = next(
        each
        for each in reversed(record.exchanges)
        if (each.path, each.client) == ("/v1/mailbox", "a")
        and len(record.read_content(each.reply)) > 200
    )
    with contextlib.closing(history.HistoryWriter(tmp_path)) as writer:
        for event in Editor(original, writer).events:
            writer.write_event(event)
        if client == "revoked":
            writer.write_event(
                history.EnrollmentChange("a", 0, exchange.start - 7, exchange.start - 6)
            )
        request = writer.write_content(msgspec.msgpack.encode(fields))
        name = "e" if client == "third" else "a"
        writer.write_event(msgspec.structs.replace(exchange, client=name, request=request))
    assert any(expected in message for message in check_mailbox(Record(tmp_path)))
