"""What a bank's incidents say about its row counts."""

from collections.abc import Sequence
from typing import NamedTuple

from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS
from fedspectra.protocol.incident import Incident

NEVER = -(10**6)
_FOREVER = 1 << 31
_KINDS_BY_SIGN = (
    frozenset({"drop", "stale", "swapped", "time_shift"}),
    frozenset({"duplicate", "phantom", "swapped", "time_shift"}),
)
_ONSET_ERROR_SLOTS = 2

Signs = tuple[bool, bool]
"""Whether a fault can lower the bank's row counts, and whether it can raise them."""


class IncidentSummary(NamedTuple):
    """The bank's incidents that can change its counts."""

    open_signs: Signs
    open_slot: int | None
    """The onset of the open incident, if it has one."""
    copy_rate: float
    """The rate of the open incident, if it is a `duplicate`."""
    closed_slot: int
    """The slots before this one belong to incidents that have recovered, or precede them."""
    faulty_slots: tuple[range, ...]
    explained_days: tuple[int, int]
    """By sign: the last day whose difference has had an incident of its own."""
    accepted: Incident | None
    """The last accepted one."""
    accepted_signs: Signs

    @property
    def is_flagged(self) -> bool:
        return any(self.open_signs)


def summarize_incidents(incidents: Sequence[Incident], has_slots: bool) -> IncidentSummary:
    """Return the summary of `incidents`.

    Unless the bank `has_slots`, `stale` explains nothing: only its days show a missing backlog.
    """
    open_signs = accepted_signs = False, False
    open_slot, accepted, faulty_slots, explained_days = None, None, [], [NEVER, NEVER]
    copy_rate, closed_slot = 0.0, NEVER
    for incident in incidents:
        kinds = {STATISTICS[name].kind for name in incident.evidence if name in STATISTICS}
        kinds.add(incident.kind)
        if "misrouted_rows" in incident.evidence:
            kinds.add("drop")
        if not has_slots:
            kinds.discard("stale")
        signs = bool(kinds & _KINDS_BY_SIGN[0]), bool(kinds & _KINDS_BY_SIGN[1])
        if not any(signs):
            continue
        ended_at = _FOREVER * DAY_SECONDS if incident.is_open else incident.ended_at
        first = None if incident.started_at is None else incident.started_at // SLOT_SECONDS
        if incident.is_open:
            open_signs, open_slot = signs, first
            copy_rate = incident.rate * (incident.kind == "duplicate")
        if incident.is_accepted:
            accepted, accepted_signs = incident, signs
        elif first is not None and ended_at is not None and kinds != {"stale"}:
            # A fault may have outlasted a revocation, until a later incident shows its end.
            is_continued = incident.is_revoked and incident is incidents[-1]
            stop = ended_at // SLOT_SECONDS + (288 if is_continued else 1)
            faulty_slots.append(range(first - _ONSET_ERROR_SLOTS, stop))
            if not (incident.is_open or incident.is_revoked):
                closed_slot = ended_at // SLOT_SECONDS
        # A fault that outlasts a revocation must open an incident again.
        if ended_at is not None and (incident.is_accepted or not incident.is_revoked):
            last_day = ended_at // DAY_SECONDS + incident.is_accepted
            for sign in (0, 1):
                explained_days[sign] = max(explained_days[sign], last_day if signs[sign] else NEVER)
    return IncidentSummary(
        open_signs,
        open_slot,
        copy_rate,
        closed_slot,
        tuple(faulty_slots),
        (explained_days[0], explained_days[1]),
        accepted,
        accepted_signs,
    )
