"""Which differences from its counterparties' row counts a bank's incidents explain."""

from collections.abc import Iterable
from typing import NamedTuple

from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.incident import Incident

_MISSING_KINDS = frozenset({"drop", "stale", "swapped", "time_shift"})
_EXTRA_KINDS = frozenset({"duplicate", "phantom", "swapped", "time_shift"})


class FaultSigns(NamedTuple):
    """Whether a fault can lower a bank's row counts, and whether it can raise them."""

    has_missing_rows: bool = True
    has_extra_rows: bool = True


def find_fault_signs(incidents: Iterable[Incident], has_slots: bool = True) -> FaultSigns:
    """Return the signs that the kinds and the evidence of `incidents` explain.

    Unless the bank `has_slots`, `stale` explains none: only its days show a missing backlog.
    """
    kinds: set[str] = set()
    for incident in incidents:
        kinds.add(incident.kind)
        kinds.update(STATISTICS[name].kind for name in incident.evidence if name in STATISTICS)
        if "misrouted_rows" in incident.evidence:
            kinds.add("drop")
    if not has_slots:
        kinds.discard("stale")
    return FaultSigns(bool(kinds & _MISSING_KINDS), bool(kinds & _EXTRA_KINDS))
