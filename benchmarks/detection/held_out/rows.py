"""Transfer rows as a structured array, and a hash for reproducible per-row decisions."""

import numpy as np

# `key` identifies a row: ledger rows have 0..n-1, and a row derived from row k may have n + k.
ROW_TYPE = np.dtype([("src", "i4"), ("dst", "i4"), ("amount", "f4"), ("key", "i4"), ("time", "f8")])


def build_rows(
    src: np.ndarray, dst: np.ndarray, amount: np.ndarray, time: np.ndarray
) -> np.ndarray:
    rows = np.zeros(len(src), ROW_TYPE)
    rows["src"], rows["dst"], rows["amount"], rows["time"] = src, dst, amount, time
    return rows


def hash_integers(values: np.ndarray, salt: int) -> np.ndarray:
    """Map integers to uint64 with the SplitMix64 finalizer."""
    mixed = (values.astype(np.uint64) + np.uint64(salt)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ (mixed >> 27)) * np.uint64(0x94D049BB133111EB)
    return mixed ^ (mixed >> 31)


def hash_to_unit_interval(values: np.ndarray, salt: int) -> np.ndarray:
    return (hash_integers(values, salt) >> 11) / 2.0**53
