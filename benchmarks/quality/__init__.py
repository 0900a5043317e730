"""Model quality: against boosted trees, under corruption, and on node classification."""
