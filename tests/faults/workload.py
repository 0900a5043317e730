"""Synthetic models and updates. Each training gives other bytes, as real training does."""

import functools
import zlib

import numpy as np

from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import (
    EMPTY_FEATURES,
    ERROR_SUFFIX,
    FEATURE_SCHEMA,
    SIGNATURE_NAMES,
    ScoreReport,
)
from fedspectra.protocol.tensors import Tensors
from fedspectra.protocol.update import Update

VERSIONS_PER_SNAPSHOT = 3
PATTERN_LENGTH = 61
"""A delta repeats this many random values, so that a history of large updates compresses."""


def create_parameters(value_count: int) -> Tensors:
    values = np.resize(np.linspace(-1, 1, PATTERN_LENGTH, dtype=np.float32), value_count)
    return {"bias": values[:8], "weight": values[8:].reshape(-1, 8)}


@functools.lru_cache(maxsize=4096)
def create_scores(client: str, snapshot: int, is_repaired: bool) -> dict[str, float]:
    """Return a signature. Every tenth bank is corrupted in 4 of every 12 snapshots."""
    client_seed = zlib.crc32(client.encode())
    names = [name for name in SIGNATURE_NAMES if name not in (FEATURE_SCHEMA, EMPTY_FEATURES)]
    count = len(names)
    level = 0.2 + 0.01 * np.random.default_rng(client_seed).normal(size=count)
    random = np.random.default_rng([client_seed, snapshot])
    values = level + 0.002 * random.normal(size=count)
    if client.endswith("1") and snapshot // 4 % 3 == 1 and not is_repaired:
        values += 0.15 * random.choice([-1, 1], count)
    return {
        name: 0.002 if name.endswith(ERROR_SUFFIX) else value
        for name, value in zip(names, values.round(6).tolist(), strict=True)
    }


def create_update(
    client: str, base_version: int, parameters: Tensors, random: np.random.Generator
) -> Update:
    """Return an update whose norm is sometimes large enough to be clipped."""
    pattern = random.normal(0, 0.01 * random.lognormal(0, 0.7), PATTERN_LENGTH).astype(np.float32)
    snapshot = 1 + base_version // VERSIONS_PER_SNAPSHOT
    is_repaired = client.endswith("1") and base_version % VERSIONS_PER_SNAPSHOT == 2
    snapshot_id = f"{client}-{snapshot}"
    graph_version = f"{snapshot_id}-repaired" if is_repaired else snapshot_id
    return Update(
        graph_version=graph_version,
        delta={name: np.resize(pattern, tensor.shape) for name, tensor in parameters.items()},
        report=ScoreReport(
            graph_version=graph_version,
            snapshot=snapshot,
            snapshot_id=snapshot_id,
            scores=create_scores(client, snapshot, False),
            repaired_scores=create_scores(client, snapshot, True) if is_repaired else None,
        ),
        validation=ValidationMetrics(auprc=random.random(), loss=random.random()),
    )
