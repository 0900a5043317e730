"""Which scores an operator's acceptance of a baseline makes obsolete."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from fedspectra.detection.incidents import SIDE_EFFECT_KINDS
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.evidence import Interval
from fedspectra.protocol.incident import Incident


def find_accepted_version(incidents: Sequence[Incident]) -> int:
    """Return the version of the latest acceptance in `incidents`, or 0."""
    return max((each.closed_version or 0 for each in incidents if each.is_accepted), default=0)


def remove_accepted_scores(
    intervals: Iterable[Interval], incidents: Sequence[Incident]
) -> tuple[Interval, ...]:
    """Return `intervals` without the scores that would open the last accepted incident again.

    Those of an unrelated kind stay, since the backlog of an offline bank can have a new fault.
    """
    accepted = next(each for each in reversed(incidents) if each.is_accepted)
    names = accepted.evidence.keys() & STATISTICS.keys()
    kinds = {*SIDE_EFFECT_KINDS, accepted.kind, *(STATISTICS[name].kind for name in names)}
    kept_names = {name for name, each in STATISTICS.items() if each.kind not in kinds}
    return tuple(
        replace(each, scores={name: i for name, i in each.scores.items() if name in kept_names})
        for each in intervals
    )
