"""Each check must reject a real history in which one thing has been altered."""

import asyncio
import contextlib
import subprocess
import sys

import pytest
from msgspec.structs import replace

from fedspectra.pki.signing import create_signing_keys
from tests.faults import history
from tests.faults.checker import check_history
from tests.faults.checker.record import Record
from tests.faults.cluster import run_cluster
from tests.faults.load import Workload
from tests.faults.manual_rounds import create_settings
from tests.faults.processes import REPOSITORY_DIRECTORY
from tests.support.faults.checker_scenarios import (
    Editor,
)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    async def record_history():
        settings = create_settings({"a": 1, "b": 1}, replica_count=1)
        async with run_cluster(tmp_path_factory.mktemp("cluster"), settings) as cluster:
            await cluster.start_load(Workload(is_stream=True), process_count=1)
            await cluster.wait_for_commits(4)
            assert await cluster.check_promises() == []
        return cluster

    return asyncio.run(record_history())


def lose_version(editor):
    editor.events = [e for e in editor.events if getattr(e, "path", "") != "/v1/versions/2/model"]


def serve_old_version_as_latest(editor):
    first, time = editor.find_exchanges("/latest/")[0], editor.record.final_read.time
    editor.events.append(replace(first, start=time, end=time))


def deny_version(editor):
    editor.events.append(replace(editor.find_exchanges("/2/manifest")[-1], status=404))


def train_on_older_version(editor):
    first = min(editor.record.events[history.Training], key=lambda each: each.time)
    editor.events.append(replace(first, time=editor.record.final_read.time))


def answer_during_outage(editor):
    editor.events.append(history.Outage(0, editor.record.final_read.time))


def restore_without_a_backed_up_version(editor):
    editor.events.append(history.Restore(1, 3, 2, editor.record.final_read.time))


def count_update_from_before_a_rollback(editor):
    editor.events.append(history.Rollback(0, 1))
    editor.alter_entry(base_version=0)
    editor.events = [
        replace(event, time=editor.record.final_read.time)
        if isinstance(event, history.Submission)
        else event
        for event in editor.events
    ]


def serve_dropped_version(editor):
    editor.events.append(history.Restore(1, 3, 1, 0))


def train_on_other_bytes(editor):
    editor.events.append(replace(editor.record.events[history.Training][0], parameters="other"))


def sign_with_unknown_key(editor):
    exchange = editor.find_exchanges("/bundle")[0]
    signed = editor.record.read_json(exchange.reply)["signed_header"]
    editor.add_reply(exchange, signed_header=signed | {"signature": "A" * 86 + "=="})


def sign_with_replaced_key(editor):
    key = create_signing_keys()[1].decode().splitlines()[1]
    editor.events.append(history.SigningKey(key, 1, 1, editor.record.final_read.time))


def send_data_as_configuration(editor):
    update = editor.find_exchanges("/updates")[0]
    editor.events.append(replace(update, path="/v1/configuration"))


def issue_second_receipt(editor):
    editor.add_reply(editor.find_exchanges("/updates")[0], round=2)


def count_refused_update(editor):
    editor.add_reply(editor.find_exchanges("/updates")[0], status=409, code="stale")


def count_unsent_update(editor):
    editor.alter_entry(update_digest="unsent")


def count_update_twice(editor):
    editor.alter_entry(base_version=0)


def inflate_account_count(editor):
    editor.alter_entry(account_count=2)


def ignore_enrollment(editor):
    editor.events.append(history.EnrollmentChange("new", 1, 0, 0))


def publish_other_scores(editor):
    editor.alter_entry(repaired_scores={"degree_laplacian": 1.0})


def publish_other_trust(editor):
    editor.alter_entry(trust=0.5)


def send_data_in_path(editor):
    editor.events.append(replace(editor.record.exchanges[0], path="/v1/status?account=7"))


def send_data_in_evidence(editor):
    editor.add_update(b'"token"', b'"account":7,"token"')


def publish_unsent_release(editor):
    editor.alter_entry(release="1.0")


def keep_old_cursor(editor):
    editor.alter_entry(cursors={})


def count_interval_twice(editor):
    with editor.edit_manifest() as manifest:
        manifest["contributors"][0]["evidence"]["stream"]["intervals"] *= 2


def count_evidence_of_later_graph(editor):
    with editor.edit_manifest() as manifest:
        manifest["contributors"][0]["evidence"]["stream"]["intervals"][-1]["snapshot"] += 1


def invent_absent_bank(editor):
    with editor.edit_manifest() as manifest:
        manifest["absent_account_counts"] = [1]


def invent_revocation(editor):
    with editor.edit_manifest() as manifest:
        manifest["revoked_clients"] = ["a"]


def invent_rollback_version(editor):
    with editor.edit_manifest() as manifest:
        manifest["lineage"]["rollback_version"] = 1


def accept_baseline_unasked(editor):
    with editor.edit_manifest() as manifest:
        manifest["accepted_baselines"] = ["a"]


def keep_version_on_no_disk(editor):
    (stored,) = editor.record.events[history.StoredFiles]
    digests = [each - {editor.record.digests[2, "model"]} for each in stored.digests]
    editor.events.append(replace(stored, digests=digests))


def drop_update_of_the_open_round(editor):
    status, update = editor.find_exchanges("/status")[-1], editor.find_exchanges("/updates")[0]
    number = editor.record.versions[-1] + 1
    editor.add_reply(status, round={"number": number, "reported_clients": []})
    body = editor.record.read_content(update.request).replace(b'"token"', b' "token"')
    digest = editor.writer.write_content(body)
    fields = {"update_id": "last", "update_digest": digest, "round": number}
    editor.add_reply(replace(update, request=digest), **fields)


def ignore_suspension(editor):
    editor.events.append(history.Suspension("a", True, 0, 0))


def invent_suspension(editor):
    with editor.edit_manifest() as manifest:
        manifest["suspended_clients"] = ["a"]


def count_suspended_bank_as_absent(editor):
    editor.events += [history.EnrollmentChange("c", 1, 0, 0), history.Suspension("c", True, 0, 0)]
    with editor.edit_manifest() as manifest:
        manifest |= {"absent_account_counts": [1], "enrolled_account_count": 3}


def serve_scores(*replies):
    """Each of `replies` is a status other than 200, or a model version and a score."""

    def add_requests(editor):
        for time, reply in enumerate(replies, int(editor.record.final_read.time) + 1):
            status, (version, score) = (reply, (0, 0)) if isinstance(reply, int) else (200, reply)
            scores = [{"account_id": "7", "score": score}]
            body = {"model_version": version, "graph_version": "g", "scores": scores}
            editor.events.append(history.ScoreRequest("a", 1, time, time, status, body))

    return add_requests


def seal_with_too_few_contributors(editor):
    with editor.edit_manifest() as manifest:
        manifest["absent_account_counts"] = [manifest["contributors"].pop()["account_count"]]
        manifest["policy"]["rounds"]["min_contributors"] = 2


@pytest.mark.parametrize(
    ("alter_history", "promise", "text"),
    [
        (lose_version, "durable_versions", "does not serve the model of version 2"),
        (serve_old_version_as_latest, "durable_versions", "as the latest version after"),
        (deny_version, "durable_versions", "denied version 2"),
        (train_on_older_version, "durable_versions", "trained on version 0 after"),
        (answer_during_outage, "durable_versions", "/v1/updates without a majority"),
        (publish_other_trust, "durable_versions", "parent_digest is"),
        (restore_without_a_backed_up_version, "durable_versions", "of version 1 lost 2"),
        (restore_without_a_backed_up_version, "durable_versions", "reused its number"),
        (serve_dropped_version, "durable_versions", "version 2, which a restore had dropped"),
        (serve_dropped_version, "durable_versions", "origin is training, expected restore"),
        (train_on_other_bytes, "identical_bytes", "the model of version 0"),
        (sign_with_unknown_key, "identical_bytes", "with an unknown key"),
        (sign_with_replaced_key, "identical_bytes", "with a replaced key"),
        (send_data_as_configuration, "auditable_and_private", "unexpected request"),
        (issue_second_receipt, "exactly_once", "two receipts"),
        (count_refused_update, "exactly_once", "was refused"),
        (count_unsent_update, "exactly_once", "never sent"),
        (count_unsent_update, "exactly_once", "counts in round None"),
        (count_update_twice, "exactly_once", "counts in versions 1 and 2"),
        (inflate_account_count, "quorum", "has 2 accounts"),
        (ignore_enrollment, "quorum", "expected one of {3}"),
        (publish_other_scores, "quorum", "sent repaired_scores None"),
        (publish_other_trust, "auditable_and_private", "is 0.5"),
        (send_data_in_path, "auditable_and_private", "unexpected request"),
        (send_data_in_evidence, "auditable_and_private", "unknown field `account`"),
        (publish_unsent_release, "quorum", "sent release None"),
        (keep_old_cursor, "exactly_once", "has the cursors {}"),
        (count_interval_twice, "exactly_once", "again"),
        (count_evidence_of_later_graph, "quorum", "from after its graph version"),
        (count_update_from_before_a_rollback, "exactly_once", "after the rollback in version 1"),
        (invent_rollback_version, "auditable_and_private", "rollback_version 1, expected 0"),
        (accept_baseline_unasked, "auditable_and_private", "without a request"),
        (keep_version_on_no_disk, "durable_versions", "only 0 disks hold the model of version 2"),
        (drop_update_of_the_open_round, "exactly_once", "'update_id': 'last'"),
        (invent_absent_bank, "quorum", "wrong absent_account_counts"),
        (invent_revocation, "quorum", "lists a as revoked"),
        (ignore_suspension, "quorum", "has 1 accounts, not {0}"),
        (invent_suspension, "quorum", "wrong suspension state of a"),
        (count_suspended_bank_as_absent, "quorum", "has 3 enrolled accounts"),
        (count_suspended_bank_as_absent, "quorum", "wrong suspension state of c"),
        (serve_scores(500), "served_scores", "answered 500"),
        (serve_scores((1, 0.5), 503), "served_scores", "answered 503"),
        (serve_scores((999, 0.5)), "served_scores", "which no replica had served"),
        (serve_scores((2, 0.5), (1, 0.5)), "served_scores", "version 1 after 2"),
        (serve_scores((1, 0.5), (1, 0.501)), "served_scores", "0.5 and 0.501"),
        (seal_with_too_few_contributors, "quorum", "1 contributors, expected 2"),
        (seal_with_too_few_contributors, "auditable_and_private", "min_contributors 2, expected 1"),
    ],
)
def test_altered_history_violates_a_promise(original, tmp_path, alter_history, promise, text):
    with contextlib.closing(history.HistoryWriter(tmp_path)) as writer:
        editor = Editor(original, writer)
        alter_history(editor)
        for event in editor.events:
            writer.write_event(event)
    violations = check_history(Record(tmp_path))
    assert any(each.promise == promise and text in each.message for each in violations), violations


def test_checker_imports_nothing_of_the_product():
    script = "import sys, tests.faults.checker; sys.exit('fedspectra' in sys.modules)"
    subprocess.run([sys.executable, "-c", script], cwd=REPOSITORY_DIRECTORY, check=True)
