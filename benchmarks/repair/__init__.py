"""How much of a corrupted bank's AUPRC repair recovers, its alternatives, and its speed."""
