"""Overlays that undo a bank's ingest fault locally, and the reports that locate it."""

from fedspectra.repair.changes import Repair
from fedspectra.repair.extension import extend_repair, is_append
from fedspectra.repair.stream import repair_stream
from fedspectra.repair.window import repair_window

__all__ = ["Repair", "extend_repair", "is_append", "repair_stream", "repair_window"]
