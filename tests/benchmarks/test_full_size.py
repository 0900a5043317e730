import json
import subprocess
import sys

import msgspec
import polars as pl
import pytest

from benchmarks.full_size.checker import list_violations
from benchmarks.full_size.detection import judge_flags, measure_evidence_delays
from benchmarks.full_size.events import select_events
from benchmarks.full_size.machine import REPOSITORY
from benchmarks.full_size.plan import Plan, get_bank_id
from benchmarks.full_size.results import Results
from benchmarks.full_size.workload import Workload

PLAN = Plan(banks=3, smallest=100, largest=100, rounds=3, fault_stride=3, onset_part=0)
"""`bank-001` has the fault."""


def test_quick_run_traces_every_phase_and_keeps_the_promises(tmp_path):
    command = [sys.executable, "-m", "benchmarks.full_size", "--quick", "--directory", tmp_path]
    run = subprocess.run([*command, "--banks", "3"], cwd=REPOSITORY, capture_output=True, text=True)

    assert run.returncode == 0, run.stdout + run.stderr
    summary = json.loads(run.stdout.splitlines()[-1])
    assert summary["violations"] == 0
    assert len(summary["rounds"][0]["download"]) == 3
    results = Results.read(tmp_path / "output")
    events = [each for bank_events in results.banks.values() for each in bank_events]
    for name in ("observation", "update", "receipt", "commit", "download", "post"):
        assert select_events(events, name), name
    assert select_events(events, "step", step="training")
    assert select_events(events, "request", resource="updates", status=200)
    assert select_events(events, "request", resource="mailbox", status=200)
    assert all(select_events(each, "etcd") for each in results.replicas.values())


def create_results():
    """Return a correct run of `PLAN`, whose round N starts at 100 N and commits a second later."""
    record = [
        {"event": "plan", "end": 0, "plan": msgspec.to_builtins(PLAN)},
        {"event": "verify", "end": 0, "status": 0, "output": ""},
    ]
    banks = {get_bank_id(bank): [] for bank in range(PLAN.banks)}
    for version in range(PLAN.rounds + 1):
        end, contributors = 100 * version + 1, []
        digests = {"version": version, "header": f"header-{version}", "model": f"model-{version}"}
        for bank_id, events in banks.items():
            update_id = f"{bank_id}:{version - 1}"
            if version:
                receipt = {"round": version, "update_id": update_id, "digest": update_id}
                events.append({"event": "update", "end": end, "base": version - 1})
                events.append({"event": "receipt", "end": end, "is_own": True, **receipt})
                entry = {"client_id": bank_id, "update_id": update_id, "update_digest": update_id}
                contributors.append(entry | {"snapshot": version, "flagged": False})
            events.append({"event": "download", "end": end, "next_start": end + 99, **digests})
            events.append({"event": "observation", "end": end, "version": version})
        header = {
            "version": version,
            "round": version,
            "parent_header_digest": f"header-{version - 1}",
            "manifest_digest": "manifest",
            "model_digest": digests["model"],
        }
        manifest = {
            "round": version,
            "origin": "training" if version else "initial",
            "committed_at": end,
            "policy": {"rounds": {"round_deadline": 50}},
            "contributors": contributors,
        }
        stored = {"digest": digests["header"], "header": header, "manifest": manifest}
        copy = {"replica": "replica-1", "manifest": "manifest", **digests}
        record += [{"event": "version", "end": 0, **stored}, {"event": "copy", "end": 0, **copy}]
    return Results(record, banks, {"replica-1": []}, {}, {})


def get_bank_event(results, name):
    return select_events(results.banks["bank-000"], name)[1]


def get_record_event(results, name):
    return select_events(results.record, name)[-1]


def get_contributors(results, round_number):
    return results.manifests[round_number - 1]["contributors"]


def remove_receipts(results):
    results.banks["bank-000"] = [e for e in results.banks["bank-000"] if e["event"] != "receipt"]


CRASH = {"event": "exit", "end": 0, "status": 1, "is_planned": False}
DEFECTS = {
    "versions: version 1 follows": lambda r: r.versions[2]["header"].update(version=1),
    "names another parent": lambda r: r.versions[2]["header"].update(parent_header_digest="x"),
    "received version 2 after 3": lambda r: get_bank_event(r, "observation").update(version=3),
    "verify failed": lambda r: get_record_event(r, "verify").update(status=1),
    "bank-000 has another model": lambda r: get_bank_event(r, "download").update(model="x"),
    "replica-1 has another manifest": lambda r: get_record_event(r, "copy").update(manifest="x"),
    "which the record lacks": lambda r: get_bank_event(r, "download").update(version=9),
    "counts in the rounds [1, 2]": lambda r: get_contributors(r, 2).extend(get_contributors(r, 1)),
    "round 2 lacks bank-002:1": lambda r: get_contributors(r, 2).pop(),
    "round 2 lacks bank-000:1": lambda r: get_bank_event(r, "receipt").update(digest="x"),
    "round 4 lacks bank-000:1": lambda r: get_bank_event(r, "receipt").update(round=4),
    "names other bytes": lambda r: get_bank_event(r, "receipt").update(is_own=False),
    "no client has produced it": lambda r: get_bank_event(r, "update").update(base=9),
    "quorum: round 2": lambda r: r.manifests[1].update(contributors=get_contributors(r, 2)[:1]),
    "deadline: round 2": lambda r: r.manifests[1].update(committed_at=251),
    "exits: bank-000": lambda r: r.banks["bank-000"].append(CRASH),
    "exits: replica-1": lambda r: r.replicas["replica-1"].append(CRASH),
    "3 of 4 rounds": lambda r: get_record_event(r, "plan")["plan"].update(rounds=4),
    "bank-000 has no receipt": remove_receipts,
    "not restarted": lambda r: get_record_event(r, "plan")["plan"].update(restart_round=2),
    "no follower": lambda r: get_record_event(r, "plan")["plan"].update(kill_follower_round=2),
}


def test_checker_accepts_a_correct_run():
    assert list_violations(create_results()) == []


@pytest.mark.parametrize("expected", DEFECTS)
def test_checker_reports_a_defect(expected):
    results = create_results()
    DEFECTS[expected](results)

    assert any(expected in each for each in list_violations(results))


def test_flags_before_the_onset_are_false():
    results = create_results()
    results.banks["bank-001"].append({"event": "delivery", "end": 150, "part": 0})
    diagnosis = {"kind": "duplicate", "rate": 0.1, "evidence": {}}
    for round_number, bank in ((1, 1), (3, 1), (2, 2)):
        get_contributors(results, round_number)[bank].update(flagged=True, diagnosis=diagnosis)

    faults, false_flags = judge_flags(results)

    assert [(each["bank"], each["rounds_to_flag"]) for each in faults] == [("bank-001", 2)]
    assert [(each["bank"], each["first_round"]) for each in false_flags] == [
        ("bank-001", 1),
        ("bank-002", 2),
    ]


def test_evidence_is_late_by_the_rounds_until_its_snapshot_counts():
    results = create_results()
    for bank, snapshot in ((0, 3), (1, 2)):
        evidence = {"matching": {"intervals": [{"snapshot": snapshot}]}}
        get_contributors(results, 3)[bank]["evidence"] = evidence

    delays = measure_evidence_delays(results, "matching")

    assert delays == {2: [1, 1, None], 3: [0, None, None]}


def test_counterparties_hold_the_same_rows_also_in_the_large_part():
    plan = Plan(banks=3, smallest=50_000, largest=100_000, rounds=1, large_part=1)
    parts = [Workload(plan, bank, 0).generate_live_parts() for bank in (0, 1)]
    is_shared = pl.all_horizontal(pl.col("src_bank", "dst_bank") != "bank-002") & (
        pl.col("src_bank") != pl.col("dst_bank")
    )

    first, second = (pl.concat(each).filter(is_shared).drop("transfer_id") for each in parts)

    assert len(first) > 100
    assert sorted(first.rows()) == sorted(second.rows())
    assert 20 < len(parts[0][1]) / len(parts[0][0]) < 45
    assert (parts[0][1]["timestamp"] // 300 == 1).all()
