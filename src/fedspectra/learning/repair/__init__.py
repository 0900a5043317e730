"""Local repair of a suspect snapshot. The result is an overlay; the snapshot is not modified."""

from fedspectra.learning.repair.changes import Change, ChangeDecision, RepairResult
from fedspectra.learning.repair.procedure import repair_graph
from fedspectra.learning.repair.report import write_repair_report

__all__ = ["Change", "ChangeDecision", "RepairResult", "repair_graph", "write_repair_report"]
