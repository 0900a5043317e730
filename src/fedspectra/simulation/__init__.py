"""Generators, fault injection, partitioning, the local cluster and evaluation."""
