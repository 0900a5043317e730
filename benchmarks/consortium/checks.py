"""Checks every receipt and model of a run against its manifests."""

import math

import numpy as np

from benchmarks.consortium.trace import Trace
from benchmarks.consortium.workload import Workload, check_step, format_client_id
from fedspectra.operator import OperatorClient
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import decode_message


async def check_versions(
    workload: Workload, trace: Trace, operator: OperatorClient, last_version: int
) -> None:
    """Raise AssertionError unless each receipt counts exactly once, in the round that it names,
    and each model up to `last_version` is its parent plus the weighted updates."""
    models: list[np.ndarray] = [
        decode_tensors(await operator.get_model(version))["network.values"]
        for version in range(last_version + 1)
    ]
    pattern, update_ids = workload.create_pattern(), []
    indices = {format_client_id(index): index for index in range(workload.client_count)}
    for version in range(1, last_version + 1):
        entries = decode_message(await operator.get_manifest(version), Manifest).contributors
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
