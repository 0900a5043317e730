"""A round's update, computed from one pinned graph version."""

import zlib

import numpy as np
from msgspec.structs import replace

from fedspectra.client.examples import exclude_incidents
from fedspectra.client.scored_graphs import ScoredGraph
from fedspectra.learning import TrainingResult, train_update
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.evidence import STREAM_SOURCE
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.tensors import round_delta
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.protocol.wire import RELEASE
from fedspectra.signature.degrees import compute_degree_laplacian


def create_update(
    pinned: ScoredGraph,
    model_version: ModelVersion,
    client_id: ClientId,
    *,
    skip_training: bool = False,
    observed_at: float | None = None,
) -> Update:
    """Train `model_version` on `pinned`, and return the result with the scores of `pinned`.

    With `skip_training`, the update leaves the model as it is. `observed_at` is the present time
    on the clock of the arrival times, if the client has checked its input.
    """
    policy = model_version.policy
    seed = zlib.crc32(f"{client_id} {model_version.version}".encode())
    if skip_training:
        zeros = {name: np.zeros_like(values) for name, values in model_version.parameters.items()}
        result = TrainingResult(zeros, ValidationMetrics())
    else:
        examples = exclude_incidents(pinned.derived.examples, model_version)
        result = train_update(
            pinned.graph, model_version.parameters, policy.model, policy.training, seed, examples
        )
    report = create_report(pinned, model_version.entry)
    if report.feed and observed_at is not None:
        report = replace(report, feed=replace(report.feed, observed_at=int(observed_at)))
    if policy.weighting.aggregation == "fedsdr":
        # That baseline is defined on all nodes, although hubs make it reveal their degree.
        score = float(f"{compute_degree_laplacian(pinned.graph, includes_hubs=True):.3g}")
        report = replace(report, scores=report.scores | {"degree_laplacian": score})
    delta = round_delta(result.delta)
    has_no_training_data = not (skip_training or any(each.any() for each in delta.values()))
    return Update(pinned.graph.version, delta, report, result.validation, has_no_training_data)


def create_report(pinned: ScoredGraph, entry: Contributor | None) -> ScoreReport:
    """Return the scores of `pinned`, with its evidence since the cursor in the bank's `entry`."""
    faults = pinned.derived.column_faults.list_messages(entry.incidents if entry else ())
    report = replace(pinned.report, release=RELEASE, has_faulty_columns=bool(faults))
    stream = pinned.derived.stream
    if not stream.intervals:
        return replace(report, feed=stream.feed)
    stream = stream.apply_acceptances(entry.incidents if entry else ())
    evidence = stream.select_evidence(entry.cursors.get(STREAM_SOURCE) if entry else None)
    return replace(report, evidence=report.evidence | {STREAM_SOURCE: evidence}, feed=stream.feed)
