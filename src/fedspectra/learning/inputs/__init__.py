"""From a graph version to the tensors that a network reads."""
