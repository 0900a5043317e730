"""The GNN, local training, inference and repair."""
