"""Federated GNN training that detects and downweights silently corrupted graphs."""

__version__ = "0.5.0"
