"""Tests of a bank's whole window against the other banks and against its own earlier windows.

They use only sorting and correctly rounded operations (+, -, *, /, sqrt) in a fixed order, so
their results are the same on every CPU and for every subset of contributors.
"""
