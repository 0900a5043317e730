"""Measures reconciliation: its cost, and its recall on full windows."""
