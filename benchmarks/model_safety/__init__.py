"""Faulty updates, faulty feature columns and the gate. See docs/model.md and docs/scores.md."""
