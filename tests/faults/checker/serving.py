"""The promises of docs/serving.md, for runs without a rollback or a pin."""

import math
from collections import defaultdict
from collections.abc import Iterator

from tests.faults.checker.record import Record
from tests.faults.history import ScoreRequest

SCORE_TOLERANCE = 1e-3
"""Relative. The server's kernels round differently from PyTorch."""


class _Corrections:
    """The changes of one bank's correction file that its server may still have to apply."""

    def __init__(self) -> None:
        self._correction_time = self._change_count = self._applied_count = 0
        self._change_counts: dict[tuple, int] = {}
        """By the versions of a reply, as of the first such reply."""

    def observe_file(self, correction_time: int) -> None:
        self._change_count += correction_time != self._correction_time
        self._correction_time = correction_time

    def observe_state(self, state: tuple) -> None:
        """A state is loaded after its predecessor has replaced the one before, and so has every
        correction from the time of that one."""
        self._change_counts.setdefault(state, self._change_count)
        if len(counts := [*self._change_counts.values()]) > 2:
            self._applied_count = max(self._applied_count, counts[-3])

    def consume_change(self) -> bool:
        """Return whether a change is left to explain a new score, and count it as applied."""
        has_change = self._applied_count < self._change_count
        self._applied_count += has_change
        return has_change


def check_served_scores(record: Record) -> Iterator[str]:
    """A server keeps answering, and a score depends only on its model and graph versions.

    Each new correction of a flagged bank may change it once.
    """
    ready_servers, versions, scores = set(), {}, {}
    corrections: defaultdict[str, _Corrections] = defaultdict(_Corrections)
    for request in sorted(record.events[ScoreRequest], key=lambda each: each.end):
        machine, server = request.machine, (request.machine, request.process_id)
        corrections[machine].observe_file(request.correction_time)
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
        state, messages = (machine, version, graph_version), []
        corrections[machine].observe_state(state)
        served = {(*state, each["account_id"]): each["score"] for each in request.reply["scores"]}
        for key, score in served.items():
            if not 0 <= score <= 1:
                yield f"{key} was served with the score {score}"
            elif not math.isclose(score, scores.get(key, score), rel_tol=SCORE_TOLERANCE):
                messages.append(f"{key} was served with the scores {scores[key]} and {score}")
        if messages and corrections[machine].consume_change():
            scores |= served
        else:
            scores |= {key: score for key, score in served.items() if key not in scores}
            yield from messages
