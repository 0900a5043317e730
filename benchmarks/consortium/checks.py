"""Checks every receipt and model of a run against its manifests."""

import math
from collections.abc import Sequence

import numpy as np

from benchmarks.consortium.trace import Trace
from benchmarks.consortium.workload import Workload, check_step, format_client_id
from fedspectra.protocol.manifest import Manifest


def check_versions(
    workload: Workload, trace: Trace, manifests: Sequence[Manifest], models: Sequence[np.ndarray]
) -> None:
    """Raise AssertionError unless each receipt counts exactly once, in the round that it names,
    and each model is its parent plus the weighted updates. The sequences start at version 0."""
    pattern, update_ids = workload.create_pattern(), []
    indices = {format_client_id(index): index for index in range(workload.client_count)}
    for version, manifest in enumerate(manifests[1:], 1):
        entries = manifest.contributors
        counted = {(indices[each.client_id], each.update_digest) for each in entries}
        receipts = trace.list_events("receipt", version)
        lost = {(each.client_index, each.update_digest) for each in receipts} - counted
        assert not lost, f"version {version} lacks the updates of {len(lost)} receipts"
        assert math.isclose(sum(each.weight for each in entries), 1)
        scale = sum(
            each.weight
            * each.clip_factor
            * workload.get_update_scale(indices[each.client_id], each.base_version)
            for each in entries
        )
        check_step(models[version] - models[version - 1], pattern, scale, version)
        update_ids += [each.update_id for each in entries]
    assert len(update_ids) == len(set(update_ids)), "an update has counted twice"
