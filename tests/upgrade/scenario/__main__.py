"""Upgrades a live consortium of 0.4, and then uses 0.5 through incidents, kills and a restore.

    python -m tests.upgrade.scenario OUTPUT_DIRECTORY [--seed N] [--offline-from RELEASE]

It takes about 20 minutes and 10 GB, so `make test` does not run it. The last line of its output is
a JSON object, and it exits with 1 if a check has failed.
"""

import argparse
import contextlib
import json
import signal
import sys
import tempfile
from pathlib import Path

from tests.support.tables.servers import create_postgresql, run_seaweedfs
from tests.support.upgrade.release_trees import RELEASES, extract_release
from tests.upgrade.scenario import steps
from tests.upgrade.scenario.banks import Bank, PostgresqlTable, S3Table
from tests.upgrade.scenario.consortium import CURRENT_TREE, Consortium
from tests.upgrade.scenario.endpoints import receive_webhooks
from tests.upgrade.scenario.state import Scenario

DATASET_OPTIONS = "--append --size-ratio 2.5 --snapshots 200 --corrupted-share 0 --event-share 0"


@contextlib.contextmanager
def create_scenario(directory, release_name, dataset_options):
    consortium = Consortium(directory, extract_release(RELEASES[release_name]))
    options = f"{DATASET_OPTIONS} {dataset_options}".split()
    consortium.run_command("generate", "dataset", *options, tree=CURRENT_TREE)
    banks = [
        Bank(directory / path.name, path) for path in sorted(directory.glob("dataset/banks/*"))
    ]
    banks.sort(key=lambda bank: (bank.has_dates_only(), -len(bank.read_true_rows(0))))
    scenario = Scenario(consortium, banks)
    try:
        yield scenario
    finally:
        consortium.kill_all_processes()
        (directory / "manifests.json").write_text(json.dumps(scenario.manifests))


def run_live_upgrade(directory, seed):
    with (
        receive_webhooks() as (url, events),
        create_postgresql() as run_postgresql,
        run_postgresql() as postgresql_url,
        tempfile.TemporaryDirectory() as s3_directory,
        run_seaweedfs(Path(s3_directory)) as s3_client,
        create_scenario(
            directory, "0.4.0", f"--banks 8 --min-accounts 40000 --seed {seed}"
        ) as scenario,
    ):
        scenario.connect_webhooks(url, events)
        steps.start_released_consortium(scenario)
        steps.open_duplicate_incident(scenario)
        steps.upgrade_replicas(scenario)
        steps.upgrade_banks(scenario, PostgresqlTable(postgresql_url), S3Table(s3_client))
        steps.enroll_many_banks(scenario)
        steps.drop_rows_beside_standby(scenario)
        steps.add_phantoms_in_postgresql(scenario)
        steps.serve_scores(scenario)
        steps.suspend_bank(scenario)
        steps.hold_bad_versions(scenario)
        steps.change_model(scenario)
        steps.renew_certificates(scenario)
        steps.verify_versions(scenario, "0.5 verifies both releases' versions")
        scenario.consortium.run_operator_command("backup", "backup")
        incidents = scenario.consortium.query_operator("incidents")
        steps.restore_backup(scenario, "backup")
        is_kept = scenario.consortium.query_operator("incidents") == incidents
        scenario.record_check("a restore keeps the incidents", is_kept)
        steps.check_whole_run(scenario)
    return scenario.checks


def run_offline_upgrade(directory, seed, release_name):
    options = f"--banks 4 --min-accounts 20000 --seed {seed}"
    with create_scenario(directory, release_name, options) as scenario:
        steps.upgrade_stopped_consortium(scenario)
    return scenario.checks


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--seed", type=int, default=5)
    parser.add_argument("--offline-from", choices=RELEASES, help="stop all, and open its data")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments.output_directory.mkdir(parents=True)
    directory = arguments.output_directory.resolve()
    if arguments.offline_from:
        checks = run_offline_upgrade(directory, arguments.seed, arguments.offline_from)
    else:
        checks = run_live_upgrade(directory, arguments.seed)
    failed_names = [each["name"] for each in checks if not each["has_passed"]]
    print(json.dumps({"check_count": len(checks), "failed": failed_names}))
    return int(bool(failed_names))


if __name__ == "__main__":
    sys.exit(main())
