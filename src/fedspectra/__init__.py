"""Federated GNN training that detects and downweights silently corrupted graphs."""
