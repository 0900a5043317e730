"""Rounds of three sites on one machine, with the kernel's TCP over delayed and capped links."""
