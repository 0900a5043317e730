"""Pure functions from published scores to evidence, incidents and trust.

They use only sorting and correctly rounded operations (+, -, *, /, sqrt) in a fixed order, so their
results are bit-identical on every CPU. docs/weighting.md specifies them.
"""
