"""The time from a new part to its published scores, at a large bank."""
