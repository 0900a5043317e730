"""Ingest, immutable graph versions, kernels, sampling and the signature."""
