"""The promises of docs/serving.md, for runs without a rollback or a pin."""

import math
from collections.abc import Iterator

from tests.faults.checker.record import Record
from tests.faults.history import ScoreRequest

SCORE_TOLERANCE = 1e-3
"""Relative. The server's kernels round differently from PyTorch."""


def check_served_scores(record: Record) -> Iterator[str]:
    """A server keeps answering, and a score depends only on its model and graph versions.

    After a flag it also depends on the bank's correction, which no reply identifies.
    """
    ready_servers, versions, scores, flag_times = set(), {}, {}, {}
    for manifest in record.iter_manifests():
        for entry in filter(lambda each: each["flagged"], manifest["contributors"]):
            flag_times.setdefault(entry["client_id"], record.first_seen_at[manifest["version"]])
    for request in sorted(record.events[ScoreRequest], key=lambda each: each.end):
        machine, server = request.machine, (request.machine, request.process_id)
        if request.status != 200:
            if server in ready_servers or request.status != 503:
                yield f"the server of {machine} answered {request.status}: {request.reply}"
            continue
        ready_servers.add(server)
        version, graph_version = request.reply["model_version"], request.reply["graph_version"]
        if record.first_seen_at.get(version, math.inf) > request.end:
            yield f"{machine} scored with version {version}, which no replica had served"
        if version < (previous := versions.get(machine, 0)):
            yield f"{machine} scored with version {version} after {previous}"
        versions[machine] = version
        for each in request.reply["scores"]:
            key, score = (machine, version, graph_version, each["account_id"]), each["score"]
            has_correction = flag_times.get(machine, math.inf) < request.end
            first_score = score if has_correction else scores.setdefault(key, score)
            if not (0 <= score <= 1 and math.isclose(score, first_score, rel_tol=SCORE_TOLERANCE)):
                yield f"{key} was served with the scores {first_score} and {score}"
