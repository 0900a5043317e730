"""A round's update, computed from one pinned graph version."""

import zlib

from fedspectra.client.scored_graphs import ScoredGraph
from fedspectra.learning import train_update
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.update import ModelVersion, Update


def create_update(pinned: ScoredGraph, model_version: ModelVersion, client_id: ClientId) -> Update:
    """Train `model_version` on `pinned`, and return the result with the scores of `pinned`."""
    policy = model_version.policy
    seed = zlib.crc32(f"{client_id} {model_version.version}".encode())
    result = train_update(
        pinned.graph, model_version.parameters, policy.model, policy.training, seed
    )
    return Update(pinned.graph.version, result.delta, pinned.report, result.validation)
