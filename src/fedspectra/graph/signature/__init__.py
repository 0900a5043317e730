"""The statistics that a bank reports about its graph. docs/detection.md defines them."""

from fedspectra.graph.signature.compute import compute_signature
from fedspectra.graph.signature.suspects import find_suspect_rows

__all__ = ["compute_signature", "find_suspect_rows"]
