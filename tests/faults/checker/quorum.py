"""Promise 4: a round commits only with 60% of the enrolled data, and with matching scores."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.checker.record import Payload, Record
from tests.faults.history import EnrollmentChange, Suspension

QUORUM_PERCENT = 60
OMITTED_FIELDS = {"repaired_scores": None, "evidence": {}, "feed": None, "release": None}
RETIRED_FEED_FIELDS = {
    "clock_jump",
    "is_unusual_jump",
    "has_usual_opening",
    "max_pause",
    "weekday_pause",
}
"""A bank on release 0.3 sends them, and the present rules publish none."""
REPLICA_SOURCES = ("reconciliation", "daily_reconciliation")


class Enrollments:
    """The account counts that each bank may have had, given when the operator's requests ran."""

    def __init__(self, record: Record) -> None:
        self.changes: dict[str, list[EnrollmentChange]] = defaultdict(list)
        for client, count in record.genesis.account_counts.items():
            self.changes[client].append(EnrollmentChange(client, count, -math.inf, -math.inf))
        for change in sorted(record.events[EnrollmentChange], key=lambda each: each.start):
            changes = self.changes[change.client]
            if not changes:
                changes.append(EnrollmentChange(change.client, 0, -math.inf, -math.inf))
            changes.append(change)
        self._suspensions = defaultdict(lambda: [Suspension("", False, -math.inf, -math.inf)])
        for suspension in sorted(record.events[Suspension], key=lambda each: each.start):
            self._suspensions[suspension.client].append(suspension)

    def get_possible_counts(self, client: str, start: float, end: float) -> set[int]:
        changes = _select_changes(self.changes.get(client, []), start, end)
        return {change.account_count for change in changes}

    def get_possible_suspensions(self, client: str, start: float, end: float) -> set[bool]:
        changes = _select_changes(self._suspensions[client], start, end)
        return {change.is_suspended for change in changes}

    def get_quorum_counts(self, client: str, start: float, end: float) -> set[int]:
        """Like `get_possible_counts`, but a suspended bank has 0 accounts."""
        return {
            0 if is_suspended else count
            for count in self.get_possible_counts(client, start, end)
            for is_suspended in self.get_possible_suspensions(client, start, end)
        }


def _select_changes(changes: list, start: float, end: float) -> list:
    """Return the consecutive `changes` that may have been in effect between `start` and `end`."""
    replaced_by = [change.end for change in changes[1:]] + [math.inf]
    return [
        change
        for change, replaced_at in zip(changes, replaced_by, strict=False)
        if change.start <= end and replaced_at >= start
    ]


def check_quorum(record: Record) -> Iterator[str]:
    enrollments = Enrollments(record)
    for manifest in record.iter_manifests():
        version, enrolled = manifest["version"], manifest["enrolled_account_count"]
        entries = [e for e in manifest["contributors"] if e["update_digest"] in record.submissions]
        reported = sum(entry["account_count"] for entry in entries)
        settings, absent_counts = (
            manifest["policy"]["rounds"],
            manifest.get("absent_account_counts"),
        )
        percent = max(QUORUM_PERCENT, settings["quorum_percent"])
        if 100 * reported < percent * enrolled or not entries:
            yield f"version {version} committed with {reported} of {enrolled} accounts"
        if absent_counts and len(entries) < (minimum := settings["min_contributors"]):
            yield f"version {version} has {len(entries)} contributors, expected {minimum}"
        # The seal lies between the last contributor's first attempt and the first read.
        earliest_seal, latest_seal = -math.inf, record.first_seen_at[version]
        for entry in entries:
            sent_at = record.submissions[entry["update_digest"]].time
            earliest_seal = max(earliest_seal, sent_at)
            counts = enrollments.get_quorum_counts(entry["client_id"], sent_at, latest_seal)
            if entry["account_count"] not in counts - {0}:
                yield f"{entry['update_id']} has {entry['account_count']} accounts, not {counts}"
            payload = record.read_payload(entry["update_digest"])
            yield from _check_scores(entry, payload, manifest.get("weighting_rules", 1) >= 4)
        totals, possible_counts = {reported}, []
        for client in enrollments.changes.keys() - {entry["client_id"] for entry in entries}:
            counts = enrollments.get_quorum_counts(client, earliest_seal, latest_seal)
            possible_counts.append(counts)
            totals = {total + count for total in totals for count in counts}
        if enrolled not in totals:
            yield f"version {version} has {enrolled} enrolled accounts, expected one of {totals}"
        if absent_counts is not None and not any(
            absent_counts == sorted(filter(None, counts)) and reported + sum(counts) == enrolled
            for counts in itertools.product(*possible_counts)
        ):
            yield f"version {version} has the wrong absent_account_counts {absent_counts}"
        for client in manifest["revoked_clients"]:
            if 0 not in enrollments.get_possible_counts(client, -math.inf, latest_seal):
                yield f"version {version} lists {client} as revoked, which the operator never did"
        absent_clients = enrollments.changes.keys() - {entry["client_id"] for entry in entries}
        suspended_clients = {*manifest.get("suspended_clients", ())}
        for client in (absent_clients - {*manifest["revoked_clients"]}) | suspended_clients:
            states = enrollments.get_possible_suspensions(client, earliest_seal, latest_seal)
            if (client in suspended_clients) not in states:
                yield f"version {version} has the wrong suspension state of {client}"


def _check_scores(entry: dict, payload: Payload, is_current: bool) -> Iterator[str]:
    metadata, report = payload.metadata, payload.metadata["report"]
    if report["graph_version"] != metadata["graph_version"]:
        yield (
            f"{entry['update_id']} was trained on graph {metadata['graph_version']}, but its "
            f"scores describe {report['graph_version']}"
        )
    sent = OMITTED_FIELDS | report | metadata
    del sent["report"]
    sent.pop("has_no_training_data", None)
    if sent["feed"] and not RETIRED_FEED_FIELDS & {*(entry.get("feed") or ())}:
        sent["feed"] = {k: v for k, v in sent["feed"].items() if k not in RETIRED_FEED_FIELDS}
    evidence = entry.get("evidence", {}).items()
    entry = OMITTED_FIELDS | entry
    if payload.totals and not is_current:  # The replicas of release 0.3 add this evidence.
        entry["evidence"] = {key: each for key, each in evidence if key not in REPLICA_SOURCES}
    for source, each in evidence:
        if any(interval["snapshot"] > report["snapshot"] for interval in each.get("intervals", ())):
            yield f"{entry['update_id']} has {source} evidence from after its graph version"
    for name, value in sent.items():
        if entry[name] != value:
            yield f"{entry['update_id']} sent {name} {value}, but {entry[name]} is published"
