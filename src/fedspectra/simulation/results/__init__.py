"""A simulation's output directory: its layout, verification, evaluation and report."""
