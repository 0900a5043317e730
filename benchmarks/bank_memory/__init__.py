"""A large bank with 399 counterparties, matching and live scores, under a memory limit."""
