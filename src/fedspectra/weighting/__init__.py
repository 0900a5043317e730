"""Pure functions from signatures to suspicion, diagnosis, trust and weights."""
