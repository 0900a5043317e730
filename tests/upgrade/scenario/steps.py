"""The scenario's steps, in order. Each follows a page of docs/, and checks what that page says."""

import contextlib
import json
import math
import re
import secrets
import shutil
import signal
from collections import defaultdict

import polars as pl
import psutil

from fedspectra.operator.certificates import write_request
from tests.support.tables.servers import find_free_ports
from tests.upgrade.scenario.banks import DeltaTable, add_phantoms, drop_senders, duplicate_rows
from tests.upgrade.scenario.consortium import CURRENT_TREE, poll_until
from tests.upgrade.scenario.endpoints import ScoreCaller
from tests.upgrade.scenario.state import INITIAL_FEATURES

# The indexes of the banks with a role. Large banks with times of day come first.
PHANTOM, DROP, DELTA, DUPLICATE, SUSPENDED = 0, 1, 2, 3, 6
CURRENT_SETTINGS = "[feed]\nexport_interval = 300\n[reconciliation]\nmatching = true\n"
STANDBY_FIRST_SNAPSHOT = 1_000_000_001


def start_released_consortium(scenario):
    consortium = scenario.consortium
    options = [
        f"--replica={name}={address.url.removeprefix('https://')}"
        for name, address in consortium.addresses.items()
    ]
    consortium.run_command("init", "kits", "--policy", scenario.write_policy(), *options)
    for name in consortium.addresses:
        consortium.start_replica(name)
    for name in consortium.addresses:
        consortium.wait_until_ready(name)
    for bank in scenario.banks:
        bank.deliver_part(0)
        bank.write_config()
        consortium.run_command("request-certificate", kit := bank.directory / "kit")
        options = "--account-count", len(bank.read_accounts()), "--output", kit
        consortium.run_operator_command("enroll", bank.id, kit / "request.pem", *options)
    # One process compiles the kernels for all.
    consortium.run_command("inspect", "--config", scenario.banks[0].config_path)
    for bank in scenario.banks:
        scenario.start_client(bank)
    scenario.part_count = 1
    scenario.wait_for_snapshots(dict.fromkeys(bank.id for bank in scenario.banks))
    scenario.deliver_parts(6)


def open_duplicate_incident(scenario):
    (bank := scenario.banks[DUPLICATE]).fault = duplicate_rows
    scenario.deliver_until("0.4 flags duplicates", lambda: scenario.is_flagged(bank), 8)


def upgrade_replicas(scenario):
    consortium, bank = scenario.consortium, scenario.banks[DUPLICATE]
    (incident,) = scenario.list_incidents(bank)
    consortium.run_operator_command("backup", "backup-0.4")
    verify_versions(scenario, "0.4 verifies its versions")
    for name in consortium.addresses:
        consortium.stop_process(name)
        consortium.start_replica(name, CURRENT_TREE)
        consortium.wait_until_ready(name)
        scenario.deliver_parts(1)
    consortium.tree = CURRENT_TREE
    scenario.deliver_parts(1)
    formats = [manifest["format_version"] for manifest in scenario.manifests]
    scenario.record_check(
        "0.5 takes over", formats == sorted(formats) and formats[-1] == 3, formats[-8:]
    )
    check_open_incident(scenario, bank, incident, "the replicas' upgrade")


def upgrade_bank(scenario, bank, table=None):
    consortium = scenario.consortium
    result = consortium.run_command("inspect", "--config", bank.config_path, check=False)
    scenario.record_check(f"inspect accepts {bank.id}", not result.returncode, result.stderr[-300:])
    consortium.stop_process(bank.id)
    if table:
        bank.move_table(table)
    bank.settings += CURRENT_SETTINGS
    bank.write_config()
    scenario.start_client(bank)
    assert poll_until(
        lambda: (
            scenario.fetch_manifests() and scenario.entries[bank.id]["release"].startswith("0.5")
        )
    ), f"{bank.id} has sent no update of 0.5"


def upgrade_banks(scenario, postgresql_table, s3_table):
    """Three banks also move their transfers to a new source."""
    bank = scenario.banks[DUPLICATE]
    (incident,) = scenario.list_incidents(bank)
    delta_table = DeltaTable(scenario.banks[DELTA].directory / "delta")
    for index in range(len(scenario.banks)):
        table = {PHANTOM: postgresql_table, DROP: s3_table, DELTA: delta_table}.get(index)
        upgrade_bank(scenario, scenario.banks[index], table)
        if index % 2 == 0:
            scenario.deliver_parts(1)
    check_open_incident(scenario, bank, incident, "the banks' upgrade")
    correct_parts(scenario, bank, bank.replace_faulty_parts)


def enroll_many_banks(scenario):
    """From 500 banks, HTTP workers serve the connections of all later steps."""
    consortium = scenario.consortium
    (directory := consortium.directory / "requests").mkdir()
    bank_ids = [f"small-{index:03}" for index in range(500)]
    for bank_id in bank_ids:
        write_request(kit := consortium.directory / "small-kits" / bank_id, new_key=False)
        shutil.copy(kit / "request.pem", directory / f"{bank_id}.pem")
    pl.DataFrame({"bank_id": bank_ids, "account_count": 4000}).write_csv(directory / "banks.csv")
    consortium.run_operator_command("enroll-all", directory, "--output", "returned", "--suspended")
    clients = consortium.query_operator("status")["clients"]
    count = sum(each.get("suspended", False) for each in clients)
    scenario.record_check("enroll-all admits suspended banks", count == 500, count)
    for name in consortium.addresses:
        consortium.stop_process(name, signal.SIGKILL)
        scenario.deliver_parts(1)
        consortium.start_replica(name)
        consortium.wait_until_ready(name)
    scenario.deliver_parts(1)
    workers = list_http_workers(consortium)
    scenario.record_check("replicas run HTTP workers", workers, len(workers))
    for worker in workers:
        worker.kill()
    scenario.deliver_parts(2)
    is_replaced = poll_until(lambda: set(list_http_workers(consortium)) - set(workers), 60)
    scenario.record_check("killed HTTP workers are replaced", is_replaced)


def list_http_workers(consortium):
    workers = []
    for name in consortium.addresses:
        for child in psutil.Process(consortium.processes[name].pid).children():
            with contextlib.suppress(psutil.Error):
                if any(each.endswith("http.worker") for each in child.cmdline()):
                    workers.append(child)
    return workers


def drop_rows_beside_standby(scenario):
    consortium, bank = scenario.consortium, scenario.banks[DROP]
    consortium.run_command("backup-bank", bank.config_path, "bank-backup.zip")
    standby_path = bank.write_config("standby.toml", "standby-state")
    consortium.run_command("restore-bank", standby_path, "bank-backup.zip")
    consortium.start_process("standby", "client", standby_path, "--standby")
    assert poll_until(lambda: "Ingested" in consortium.get_log_path("standby").read_text())
    scenario.deliver_parts(3)

    bank.fault = drop_senders
    scenario.deliver_until("a drop is flagged", lambda: scenario.is_flagged(bank), 16)
    scenario.deliver_parts(4)
    check_peer_scores(scenario, bank, "missing_rows", "unrecorded_rows")
    (incident,) = scenario.list_incidents(bank)
    evidence = sorted(scenario.entries[bank.id]["incidents"][-1]["evidence"])
    is_right = incident["kind"] == "drop" and 0.12 < incident["rate"] < 0.4
    scenario.record_check("the drop's diagnosis", is_right, f"{incident['summary']} {evidence}")
    output = consortium.run_command("disagreements", bank.config_path).stdout
    scenario.record_check("disagreements lists pairs", "missing" in output, output.splitlines()[:2])

    consortium.stop_process(bank.id, signal.SIGKILL)
    first_version = scenario.fetch_manifests() + 1
    scenario.deliver_parts(4)
    entries = scenario.list_entries(bank, first_version)
    missed_count = scenario.manifests[-1]["version"] - first_version + 1 - len(entries)
    is_standby = entries[-1]["snapshot"] >= STANDBY_FIRST_SNAPSHOT
    details = f"{missed_count} rounds missed"
    scenario.record_check("the standby takes over", is_standby and missed_count <= 2, details)
    check_open_incident(scenario, bank, incident, "the standby's takeover")
    scenario.start_client(bank)
    assert poll_until(
        lambda: (
            scenario.fetch_manifests()
            and scenario.entries[bank.id]["snapshot"] < STANDBY_FIRST_SNAPSHOT
        )
    ), "the primary has not resumed"
    scenario.deliver_parts(2)
    check_open_incident(scenario, bank, incident, "the primary's return")
    correct_parts(scenario, bank, bank.replace_faulty_parts)
    consortium.stop_process("standby")


def add_phantoms_in_postgresql(scenario):
    consortium, bank = scenario.consortium, scenario.banks[PHANTOM]
    bank.fault = add_phantoms
    scenario.deliver_until("phantoms are flagged", lambda: scenario.is_flagged(bank), 12)
    scenario.deliver_parts(4)
    check_peer_scores(scenario, bank, "extra_rows", "unmatched_rows")
    (incident,) = scenario.list_incidents(bank)
    evidence = sorted(scenario.entries[bank.id]["incidents"][-1]["evidence"])
    details = f"{incident['summary']} {evidence}"
    scenario.record_check("the phantoms' diagnosis", incident["kind"] == "phantom", details)

    malformed_row = bank.read_true_rows(scenario.part_count - 1).row(0, named=True)
    bank.table.set_amount(malformed_row["transfer_id"], "12 EUR or so")

    # The mailbox is in the replicas' memory, and the hashes are in the client's.
    for name in (bank.id, *consortium.addresses):
        consortium.stop_process(name, signal.SIGKILL)
    for name in consortium.addresses:
        consortium.start_replica(name)
    scenario.start_client(bank)
    scenario.banks[DELTA].table.compact_files()
    scenario.deliver_parts(5)
    check_open_incident(scenario, bank, incident, "a kill of its client and all replicas")
    is_logged = poll_until(lambda: "12 EUR" in consortium.get_log_path(bank.id).read_text(), 60)
    scenario.record_check("a malformed database row is reported", is_logged)
    bank.table.set_amount(malformed_row["transfer_id"], str(malformed_row["amount"]))

    def delete_phantoms():
        transfer_ids = pl.concat(bank.delivered_parts.values())["transfer_id"]
        bank.table.delete_transfers(transfer_ids.filter(transfer_ids < 0).to_list())
        bank.fault = None

    correct_parts(scenario, bank, delete_phantoms)


def check_peer_scores(scenario, bank, *statistics):
    """Check that counts and matching show the fault at `bank`, and at no counterparty."""
    first_version = scenario.entries[bank.id]["incidents"][-1]["opened_version"] - 4
    for statistic in statistics:
        highest = {
            each.id: max(
                (
                    interval["scores"][statistic][0]
                    for entry in scenario.list_entries(each, first_version)
                    for evidence in entry.get("evidence", {}).values()
                    for interval in evidence.get("intervals", ())
                    if statistic in interval.get("scores", {})
                ),
                default=0,
            )
            for each in scenario.banks
        }
        own, other = highest.pop(bank.id), max(highest.values())
        details = f"deviation {own}, and at most {other} at the others"
        scenario.record_check(f"{statistic} shows the fault", own >= 3 > other, details)


def check_open_incident(scenario, bank, incident, event):
    incidents = [(e["incident_id"], e["ended_at"]) for e in scenario.list_incidents(bank)]
    entries = scenario.list_entries(bank, incident["opened_version"])
    is_open = incidents == [(incident["incident_id"], None)] and all(e["flagged"] for e in entries)
    scenario.record_check(f"the incident outlasts {event}", is_open, incidents)


def correct_parts(scenario, bank, apply_correction):
    apply_correction()
    name = f"a correction closes the incident of {bank.id}"
    scenario.deliver_until(name, lambda: not scenario.is_flagged(bank), 24)
    name = f"the trust of {bank.id} returns"
    scenario.deliver_until(name, lambda: scenario.entries[bank.id]["trust"] == 1, 8)


def serve_scores(scenario):
    consortium, bank = scenario.consortium, scenario.banks[DUPLICATE]
    (port,), token = find_free_ports(1), secrets.token_hex(32)
    (bank.directory / "token").touch(0o600)
    (bank.directory / "token").write_text(token)
    bank.settings += f'[serving]\ntoken_file = "token"\nlisten = "127.0.0.1:{port}"\nworkers = 2\n'
    consortium.start_process("serve", "serve", bank.write_config())
    caller = scenario.caller = ScoreCaller(port, token)
    assert poll_until(lambda: caller.send_request("/readyz")[0] == 200), "serve is not ready"
    active_ids = bank.read_true_rows(scenario.part_count)["src"]
    accounts = bank.read_accounts().filter(pl.col("account_id").is_in(active_ids.to_list()))
    account_ids = accounts["account_id"].cast(str).head(8).to_list()

    statuses = [
        caller.send_request(f"/v1/accounts/{account_ids[0]}/score", token="wrong")[0],
        caller.send_request("/v1/accounts/1/score")[0],
        caller.send_request("/v1/payments/score", {"src": account_ids[0], "payee": "1"})[0],
    ]
    scenario.record_check("serve refuses bad requests", statuses == [401, 404, 400], statuses)
    with caller.send_load(account_ids) as replies:
        scenario.deliver_parts(2)
        consortium.stop_process(bank.id, signal.SIGKILL)
        scenario.wait_for_rounds(2)
        compare_with_predict(scenario, bank, account_ids, "while the client is down")
        scenario.start_client(bank)
        scenario.deliver_parts(3)
    failures = [reply for reply in replies if reply[1] != 200]
    details = f"{len(replies)} replies, failures {failures[:2]}"
    scenario.record_check("serve answers through a kill", replies and not failures, details)
    scores = defaultdict(list)
    for path, status, body in replies:
        if status == 200 and "accounts" in path:
            reply = json.loads(body)
            scores[path, reply["model_version"], reply["graph_version"]].append(reply["score"])
    spread = max(max(each) / min(each) - 1 for each in scores.values())
    graph_count = len({key[2] for key in scores})
    details = f"{graph_count} graph versions, relative spread {spread:.1g}"
    scenario.record_check(
        "equal versions give equal scores", spread < 1e-3 < graph_count - 3, details
    )


def compare_with_predict(scenario, bank, account_ids, circumstance):
    reply = scenario.caller.fetch_scores(account_ids)
    options = "--version", reply["model_version"], "--output", "scores.parquet"
    scenario.consortium.run_command("predict", bank.config_path, *options)
    frame = pl.read_parquet(scenario.consortium.directory / "scores.parquet")
    expected = dict(frame.select(pl.col("account_id").cast(str), "score").iter_rows())
    is_equal = len(reply["scores"]) == len(account_ids) and all(
        math.isclose(score, expected[str(key)], rel_tol=1e-3)
        for key, score in reply["scores"].items()
    )
    details = f"version {reply['model_version']}"
    scenario.record_check(f"serve equals predict {circumstance}", is_equal, details)


def suspend_bank(scenario):
    consortium, bank = scenario.consortium, scenario.banks[SUSPENDED]
    consortium.run_operator_command("suspend", bank.id)
    scenario.absent_bank_ids.add(bank.id)
    first_version = scenario.fetch_manifests() + 2
    enrolled_count = scenario.manifests[-2]["enrolled_account_count"]
    scenario.deliver_parts(4)
    manifest = scenario.manifests[-1]
    is_left_out = (
        bank.id in manifest["suspended_clients"]
        and manifest["enrolled_account_count"] < enrolled_count
        and not scenario.list_entries(bank, first_version)
    )
    scenario.record_check("suspend leaves a bank out", is_left_out)
    version = scenario.read_bank_status(bank)["model_version"]
    scenario.record_check("a suspended bank gets models", version >= first_version, version)
    consortium.run_operator_command("resume", bank.id)
    scenario.absent_bank_ids.clear()
    scenario.deliver_parts(2)


def hold_bad_versions(scenario):
    consortium = scenario.consortium

    def list_holding_banks():
        scenario.fetch_manifests()
        return [key for key, entry in scenario.entries.items() if entry.get("holds_version")]

    def count_alerts(bank):
        consortium.run_command("predict", bank.config_path, "--output", "scores.parquet")
        return (pl.read_parquet(consortium.directory / "scores.parquet")["score"] > 0.1).sum()

    entries = [entry for manifest in scenario.manifests for entry in manifest["contributors"]]
    held_count = sum(entry.get("holds_version", False) for entry in entries)
    details = f"{held_count} of {len(entries)} updates"
    scenario.record_check(
        "healthy versions pass the gate", held_count < len(entries) / 100, details
    )
    bank = scenario.banks[DUPLICATE]
    good_version, alert_count = scenario.fetch_manifests(), count_alerts(bank)
    consortium.run_operator_command("set-policy", scenario.write_policy(learning_rate=0.2))
    scenario.deliver_parts(2)
    scenario.wait_for_rounds(12)
    scenario.record_check("the gate holds versions", list_holding_banks(), list_holding_banks())
    consortium.stop_process(bank.id, signal.SIGKILL)
    scenario.start_client(bank)
    scenario.deliver_parts(2)
    counts = alert_count, count_alerts(bank)
    scenario.record_check("a restart keeps the alerts", 0 < counts[0] <= 2 * counts[1], counts)
    for recipient, event in ("operator", "model_degraded"), (bank.id, "version_held"):
        is_sent = poll_until(lambda key=(recipient, event): scenario.list_events(*key), 60)
        scenario.record_check(f"the webhook gets {event}", is_sent)
    consortium.run_operator_command("set-policy", scenario.write_policy())
    consortium.run_operator_command("rollback", good_version)
    scenario.deliver_parts(3)
    has_resumed = poll_until(lambda: not list_holding_banks(), 60)
    scenario.record_check("a rollback ends the holds", has_resumed, list_holding_banks())
    consortium.run_operator_command("set-policy", scenario.write_policy(learning_rate=0.015))
    scenario.wait_for_rounds(10)
    scenario.record_check("a sound rate passes", not list_holding_banks(), list_holding_banks())


def change_model(scenario):
    consortium, bank = scenario.consortium, scenario.banks[DUPLICATE]
    feature_names = [*INITIAL_FEATURES, "risk_score"]
    # This bank reads a fraud label and the added feature in one ingest, after a restart.
    consortium.stop_process(bank.id, signal.SIGKILL)
    consortium.run_operator_command("set-policy", scenario.write_policy(feature_names))
    last_rows = bank.read_true_rows(scenario.part_count - 1)
    bank.read_accounts().filter(pl.col("account_id").is_in(last_rows["src"].to_list())).select(
        "account_id", label=pl.lit(1, pl.Int16), labelled_at=last_rows["timestamp"].max()
    ).head(2).write_parquet(bank.directory / "labels" / "reviews.parquet")
    scenario.start_client(bank)
    scenario.deliver_parts(4)
    changes = [each for each in scenario.manifests if each.get("origin") == "model_change"]
    is_changed = (
        len(changes) == 1 and changes[0]["policy"]["model"]["feature_names"] == feature_names
    )
    scenario.record_check("set-policy adds a feature", is_changed)
    account_ids = bank.read_accounts()["account_id"].cast(str).head(50).to_list()
    is_served = poll_until(
        lambda: scenario.caller.fetch_scores(account_ids)["model_version"] >= changes[0]["version"],
        60,
    )
    scenario.record_check("serve follows the new model", is_served)
    compare_with_predict(scenario, bank, account_ids, "under the new model")


def renew_certificates(scenario):
    paths = [bank.directory / "kit" / "certificate.pem" for bank in scenario.banks]
    certificates = {path.read_bytes() for path in paths}
    scenario.consortium.run_operator_command("renew-banks")
    scenario.deliver_parts(2)
    scenario.wait_for_rounds(17)
    count = sum(path.read_bytes() not in certificates for path in paths)
    scenario.record_check("clients install renewed certificates", count == len(paths), count)


def verify_versions(scenario, name):
    consortium = scenario.consortium
    url = next(iter(consortium.addresses.values())).url
    result = consortium.run_command("verify", url, "--kit", consortium.operator_kit, check=False)
    scenario.record_check(
        name, not result.returncode, " ".join(result.stdout.split()) + result.stderr
    )


def restore_backup(scenario, backup_name):
    consortium = scenario.consortium
    for name in consortium.addresses:
        consortium.stop_process(name, signal.SIGKILL)
    (consortium.directory / "data").rename(consortium.directory / "lost-data")
    name = next(iter(consortium.addresses))
    options = "--data-directory", f"data/{name}", "--backup", backup_name
    consortium.run_command("restore", f"kits/replicas/{name}", *options)
    for name in consortium.addresses:
        consortium.start_replica(name)
    scenario.deliver_parts(4)
    verify_versions(scenario, "the restored history verifies")


def upgrade_stopped_consortium(scenario):
    """Follow "From 0.1 or 0.2" of docs/upgrades.md, with duplicates in one bank's whole table."""
    consortium, bank = scenario.consortium, scenario.banks[DUPLICATE]
    bank.fault = duplicate_rows
    for each in scenario.banks:
        each.settings = ""  # Release 0.1 has no bank columns.
    start_released_consortium(scenario)
    scenario.record_check("the old release flags duplicates", scenario.is_flagged(bank))
    consortium.run_operator_command("backup", "old-backup")
    verify_versions(scenario, "the old release verifies its versions")
    old_version = scenario.fetch_manifests()
    model_path = f"/v1/versions/{old_version}/model"
    first_name = next(iter(consortium.addresses))
    old_model = consortium.fetch_body(model_path, first_name)

    for name in list(consortium.processes):
        consortium.stop_process(name)
    consortium.tree = CURRENT_TREE
    for name in consortium.addresses:
        (consortium.directory / "kits" / "replicas" / name / "started").touch()
        consortium.start_replica(name)
    for each in scenario.banks:
        consortium.run_command("inspect", "--config", each.config_path)
        scenario.start_client(each)
    scenario.deliver_parts(4)
    is_equal = old_model and consortium.fetch_body(model_path, first_name) == old_model
    scenario.record_check("an old version has the same bytes", is_equal)
    is_flagged = all(each["flagged"] for each in scenario.list_entries(bank, old_version))
    scenario.record_check("the flag outlasts the upgrade", is_flagged)
    verify_versions(scenario, "0.5 verifies both releases' versions")
    restore_backup(scenario, "old-backup")
    scenario.record_check("the flag outlasts a restore", scenario.is_flagged(bank))
    correct_parts(scenario, bank, bank.replace_faulty_parts)
    entries = [each for manifest in scenario.manifests for each in manifest["contributors"]]
    flagged_ids = {each["client_id"] for each in entries if each["flagged"]}
    scenario.record_check("no other bank is flagged", flagged_ids == {bank.id}, flagged_ids)
    check_logs(scenario)


def check_whole_run(scenario):
    incidents = scenario.consortium.query_operator("incidents")
    actual = sorted((each["bank_id"], each["kind"], each["resolution"]) for each in incidents)
    kinds = {PHANTOM: "phantom", DUPLICATE: "duplicate", DROP: "drop"}
    expected = [(scenario.banks[index].id, kind, "fixed") for index, kind in kinds.items()]
    scenario.record_check("only the three faults were incidents", actual == expected, actual)
    healthy_banks = [bank for index, bank in enumerate(scenario.banks) if index not in kinds]
    trusts = [entry["trust"] for bank in healthy_banks for entry in scenario.list_entries(bank)]
    details = f"lowest {min(trusts):.2f} of {len(trusts)} updates"
    scenario.record_check("healthy banks keep their trust", min(trusts) >= 0.5, details)
    for event in "incident_opened", "incident_closed":
        missing = [
            (recipient, incident["incident_id"])
            for incident in incidents
            for recipient in ("operator", incident["bank_id"])
            if incident["incident_id"]
            not in {e["incident"]["incident_id"] for e in scenario.list_events(recipient, event)}
        ]
        scenario.record_check(f"webhooks get each {event}", not missing, missing)
    counts = {bank.id: count_missing_rows(scenario, bank) for bank in scenario.banks}
    scenario.record_check("each bank has every true row once", not any(counts.values()), counts)
    check_logs(scenario)


def count_missing_rows(scenario, bank):
    log = scenario.consortium.get_log_path(bank.id).read_text()
    row_count = int(re.findall(r"Ingested snapshot.* (\d+) transfers", log)[-1])
    return sum(len(bank.read_true_rows(each)) for each in bank.delivered_parts) - row_count


def check_logs(scenario):
    paths = (scenario.consortium.directory / "logs").iterdir()
    names = [path.name for path in paths if "Traceback" in path.read_text()]
    scenario.record_check("no log has a traceback", not names, names)
