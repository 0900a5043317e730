"""Promise 4: a round commits only with 60% of the enrolled data, and with matching scores."""

import math
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.checker.record import Record
from tests.faults.checker.released import convert_released_scores
from tests.faults.history import EnrollmentChange

QUORUM_PERCENT = 60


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

    def get_possible_counts(self, client: str, start: float, end: float) -> set[int]:
        changes = self.changes.get(client, [])
        replaced_by = [change.end for change in changes[1:]] + [math.inf]
        return {
            change.account_count
            for change, replaced_at in zip(changes, replaced_by, strict=False)
            if change.start <= end and replaced_at >= start
        }


def check_quorum(record: Record) -> Iterator[str]:
    enrollments = Enrollments(record)
    for manifest in record.iter_manifests():
        version, enrolled = manifest["version"], manifest["enrolled_account_count"]
        entries = [e for e in manifest["contributors"] if e["update_digest"] in record.submissions]
        reported = sum(entry["account_count"] for entry in entries)
        if 100 * reported < QUORUM_PERCENT * enrolled or not entries:
            yield f"version {version} committed with {reported} of {enrolled} accounts"
        # The seal lies between the last contributor's first attempt and the first read.
        earliest_seal, latest_seal = -math.inf, record.first_seen_at[version]
        for entry in entries:
            sent_at = record.submissions[entry["update_digest"]].time
            earliest_seal = max(earliest_seal, sent_at)
            counts = enrollments.get_possible_counts(entry["client_id"], sent_at, latest_seal)
            if entry["account_count"] not in counts - {0}:
                yield f"{entry['update_id']} has {entry['account_count']} accounts, not {counts}"
            metadata = record.read_payload(entry["update_digest"]).metadata
            yield from _check_scores(entry, metadata, manifest.get("weighting_rules", 1))
        totals = {reported}
        for client in enrollments.changes.keys() - {entry["client_id"] for entry in entries}:
            counts = enrollments.get_possible_counts(client, earliest_seal, latest_seal)
            totals = {total + count for total in totals for count in counts}
        if enrolled not in totals:
            yield f"version {version} has {enrolled} enrolled accounts, expected one of {totals}"


def _check_scores(entry: dict, metadata: dict, rules: int) -> Iterator[str]:
    report = metadata["report"]
    if report["graph_version"] != metadata["graph_version"]:
        yield (
            f"{entry['update_id']} was trained on graph {metadata['graph_version']}, but its "
            f"scores describe {report['graph_version']}"
        )
    sent = {"repaired_scores": None, **report, **metadata}
    del sent["report"]
    if rules > 1 and "volume" in report["scores"]:
        for name in ("scores", "repaired_scores"):
            sent[name] = sent[name] and convert_released_scores(sent[name])
    # The replicas add the evidence of reconciliation.
    evidence = entry.get("evidence", {}).items()
    entry = entry | {
        "evidence": {key: each for key, each in evidence if "reconciliation" not in key}
    }
    for name, value in sent.items():
        if entry[name] != value:
            yield f"{entry['update_id']} sent {name} {value}, but {entry[name]} is published"
