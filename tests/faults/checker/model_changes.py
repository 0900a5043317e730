"""A model changes only as proposed, and no update counts in a round of another model."""

from collections.abc import Iterator

from tests.faults.checker.quorum import QUORUM_PERCENT
from tests.faults.checker.record import Record


def check_model_changes(record: Record) -> Iterator[str]:
    for change in record.model_changes.values():
        parent, manifest = (
            record.read_json(record.digests[each, "manifest"])
            for each in (change.version - 1, change.version)
        )
        if manifest["policy"]["model"] != change.model or "proposal" in manifest["policy"]:
            yield f"version {change.version} does not have the proposed model"
        ready_count = sum(
            entry["account_count"]
            for entry in parent["contributors"]
            if entry.get("ready_proposal") == change.proposed_version
        )
        has_quorum = 100 * ready_count >= QUORUM_PERCENT * parent["enrolled_account_count"]
        if change.source_version is None and not has_quorum:
            yield f"version {change.version} changed the model with {ready_count} ready accounts"
    for manifest in record.iter_manifests():
        for entry in manifest["contributors"]:
            if any(
                entry["base_version"] < each < manifest["version"] for each in record.model_changes
            ):
                yield f"update {entry['update_id']} counts after its model was replaced"
