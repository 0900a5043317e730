"""The statistics that a bank reports about its graph. docs/detection.md defines them."""

from fedspectra.signature.compute import compute_signature
from fedspectra.signature.suspects import find_suspect_rows

__all__ = ["compute_signature", "find_suspect_rows"]
