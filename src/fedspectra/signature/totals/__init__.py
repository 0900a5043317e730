"""A graph version's control totals, which the coordinator reconciles with other banks'."""

from fedspectra.signature.totals.counting import count_totals
from fedspectra.signature.totals.timeline import Timeline, build_timeline

__all__ = ["Timeline", "build_timeline", "count_totals"]
