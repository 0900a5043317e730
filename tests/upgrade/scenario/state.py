"""The scenario's state: it delivers parts, follows the manifests, and records each check."""

import json
import time

from tests.upgrade.scenario.consortium import poll_until

POLICY = """
[model]
feature_names = {feature_names}
[training]
learning_rate = {learning_rate}
[rounds]
round_interval = 3
"""
PART_SECONDS = 300
INITIAL_FEATURES = ["is_business", "holder_age", "account_age_days", "balance", "login_count"]


class Scenario:
    def __init__(self, consortium, banks):
        self.consortium, self.banks, self.events = consortium, banks, []
        self.checks, self.manifests, self.entries = [], [], {}
        self.absent_bank_ids = set()
        """The banks whose updates `deliver_parts` does not wait for."""
        self.part_count = 0
        self._started_at, self._first_clock = time.monotonic(), time.time()
        consortium.set_clock(self._first_clock)

    def connect_webhooks(self, url, events):
        self.consortium.replica_options, self.events = ["--webhook-url", f"{url}/operator"], events
        for bank in self.banks:
            bank.webhook_setting = f'webhook_url = "{url}/{bank.id}"'

    def record_check(self, name, has_passed, details=""):
        self.checks.append({"name": name, "has_passed": bool(has_passed), "details": str(details)})
        verdict, seconds = "ok" if has_passed else "FAILED", time.monotonic() - self._started_at
        print(
            f"{seconds:5.0f} s, part {self.part_count:3}: {verdict:6} {name}: {details}", flush=True
        )

    def write_policy(self, feature_names=INITIAL_FEATURES, learning_rate=0.02):
        text = POLICY.format(feature_names=json.dumps(feature_names), learning_rate=learning_rate)
        (path := self.consortium.directory / "policy.toml").write_text(text)
        return path

    def start_client(self, bank, tree=None):
        self.consortium.start_process(bank.id, "client", bank.config_path, tree=tree)

    def read_bank_status(self, bank):
        return json.loads(self.consortium.run_command("status", bank.config_path, "--json").stdout)

    def fetch_manifests(self):
        """Append the new manifests, and return the latest version."""
        latest = self.consortium.fetch_json("/v1/versions/latest/manifest")
        new_manifests = [latest]
        last_version = self.manifests[-1]["version"] if self.manifests else -1
        while (oldest := new_manifests[0])["version"] > last_version + 1:
            new_manifests.insert(
                0, self.consortium.fetch_json(f"/v1/blobs/{oldest['parent_digest']}")
            )
        for manifest in new_manifests:
            if manifest["version"] > last_version:
                self.manifests.append(manifest)
                self.entries |= {each["client_id"]: each for each in manifest["contributors"]}
        return latest["version"]

    def wait_for_rounds(self, round_count):
        version = self.fetch_manifests() + round_count
        assert poll_until(lambda: self.fetch_manifests() >= version), f"no version {version}"

    def deliver_parts(self, part_count):
        """Deliver parts at every bank, each after a round has counted the previous one."""
        for _ in range(part_count):
            self.fetch_manifests()
            self.consortium.set_clock(self._first_clock + PART_SECONDS * self.part_count)
            snapshots = {
                bank.id: self.entries.get(bank.id, {}).get("snapshot")
                for bank in self.banks
                if bank.deliver_part(self.part_count) and bank.id not in self.absent_bank_ids
            }
            self.part_count += 1
            self.wait_for_snapshots(snapshots)

    def wait_for_snapshots(self, previous_snapshots):
        def list_pending_banks():
            self.fetch_manifests()
            for name, process in self.consortium.processes.items():
                assert process.poll() is None, f"{name} has exited with {process.returncode}"
            return [
                bank_id
                for bank_id, snapshot in previous_snapshots.items()
                if self.entries.get(bank_id, {}).get("snapshot") == snapshot
            ]

        assert poll_until(lambda: not list_pending_banks()), f"no update of {list_pending_banks()}"

    def deliver_until(self, name, predicate, max_part_count):
        """Deliver parts until `predicate` holds, and record that as the check `name`."""
        first_part = self.part_count
        while not predicate() and self.part_count < first_part + max_part_count:
            self.deliver_parts(1)
        self.record_check(name, predicate(), f"after {self.part_count - first_part} parts")

    def is_flagged(self, bank):
        return self.entries[bank.id]["flagged"]

    def list_incidents(self, bank):
        incidents = self.consortium.query_operator("incidents")
        return [each for each in incidents if each["bank_id"] == bank.id]

    def list_events(self, recipient, event):
        return [e for e in self.events if (e["recipient"], e["event"]) == (recipient, event)]

    def list_entries(self, bank, first_version=0):
        return [
            entry
            for manifest in self.manifests
            for entry in manifest["contributors"]
            if manifest["version"] >= first_version and entry["client_id"] == bank.id
        ]
