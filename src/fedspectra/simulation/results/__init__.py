"""A simulation's evaluation and report."""
