"""Promise 5: weights follow from the published scores and from the operator's policy."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tests.faults.checker.detector.evidence import EvidenceRecord
from tests.faults.checker.record import Record, flatten_tensors
from tests.faults.checker.weights import WeightModel

TOLERANCE = 1e-9
SUSPICION_TOLERANCE = 1e-6


def check_weights(record: Record) -> Iterator[str]:
    model = WeightModel(record.read_json)
    for manifest in record.iter_manifests():
        for entry, expected in zip(
            manifest["contributors"], model.compute_weights(manifest), strict=True
        ):
            yield from compare_fields(entry, expected)


def check_rollback_versions(record: Record) -> Iterator[str]:
    """`rollback_version`, which lowers the clip bound, follows the operator's recorded requests."""
    manifests = (record.read_json(record.digests[each, "manifest"]) for each in record.versions)
    for parent, manifest in itertools.pairwise(manifests):
        version = manifest["version"]
        if "lineage" not in parent and parent["version"]:
            continue  # Release 0.4 has published the parent.
        expected = parent.get("lineage", {}).get("rollback_version", 0)
        if version in record.rollbacks and record.get_origin(version) == "rollback":
            expected = version
        actual = manifest.get("lineage", {}).get("rollback_version", 0)
        if actual != expected and ("lineage" in manifest or "lineage" in parent):
            yield f"version {version} has rollback_version {actual}, expected {expected}"


def check_acceptances(record: Record) -> Iterator[str]:
    """No workload accepts a baseline, so a manifest that lists one has cleared a bank unasked."""
    for manifest in record.iter_manifests():
        if banks := manifest.get("accepted_baselines"):
            yield f"version {manifest['version']} accepts the baseline of {banks} without a request"


def check_norms(record: Record) -> Iterator[str]:
    """Each published `update_norm` is that of the tensors that the client sent."""
    for manifest in record.iter_manifests():
        for entry in manifest["contributors"]:
            if entry["update_digest"] in record.submissions:
                delta = flatten_tensors(record.read_payload(entry["update_digest"]).tensors)
                yield from compare_fields(entry, {"update_norm": math.sqrt(np.square(delta).sum())})


def compare_fields(entry: dict, expected: dict[str, float]) -> Iterator[str]:
    for name, value in expected.items():
        absolute_tolerance = SUSPICION_TOLERANCE if name == "suspicion" else 0
        if not math.isclose(entry[name], value, rel_tol=TOLERANCE, abs_tol=absolute_tolerance):
            yield f"{name} of {entry['update_id']} is {entry[name]}, expected {value}"


def check_policies(record: Record) -> Iterator[str]:
    """A version has its parent's policy, unless the operator has set another with it."""
    manifests = (record.read_json(record.digests[each, "manifest"]) for each in record.versions)
    for parent, manifest in itertools.pairwise(manifests):
        version = manifest["version"]
        expected = record.policy_changes.get(version) or parent["policy"]
        for section, settings in expected.items():
            if version in record.model_changes and section in ("model", "proposal"):
                continue  # See `check_model_changes`.
            # An upgrade adds and retires settings.
            for name in settings.keys() & manifest["policy"][section].keys():
                if (value := manifest["policy"][section][name]) != settings[name]:
                    yield f"version {version} has {name} {value}, expected {settings[name]}"


def check_evidence(record: Record) -> Iterator[str]:
    """The published cursors follow the reported intervals, and no interval counts twice."""
    banks, counted = defaultdict(EvidenceRecord), defaultdict(set)
    for manifest in record.iter_manifests():
        for client in manifest["revoked_clients"]:
            banks[client], counted[client] = EvidenceRecord(), set()
        for entry in manifest["contributors"]:
            client, update_id = entry["client_id"], entry["update_id"]
            for source, evidence in entry.get("evidence", {}).items():
                if not evidence.get("intervals"):
                    continue
                for interval in banks[client].count_intervals(source, evidence):
                    if (key := (source, interval["token"])) in counted[client]:
                        yield f"{update_id} counts the interval {key} again"
                    counted[client].add(key)
            cursors = {source: tuple(each) for source, each in entry.get("cursors", {}).items()}
            if cursors != banks[client].cursors:
                yield f"{update_id} has the cursors {cursors}, expected {banks[client].cursors}"
