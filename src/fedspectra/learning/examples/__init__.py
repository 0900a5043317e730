"""Point-in-time training examples: what the model would have seen before a label was known."""

from fedspectra.learning.examples.history import Examples, ExampleSettings, advance_examples
from fedspectra.learning.examples.store import ExampleStore

__all__ = ["ExampleSettings", "ExampleStore", "Examples", "advance_examples"]
