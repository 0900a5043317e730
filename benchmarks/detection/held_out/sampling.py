"""Seeded random streams and stateless hashed draws."""

import math
import zlib

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]


def create_rng(stream: str, *keys: int) -> np.random.Generator:
    return np.random.default_rng([zlib.crc32(stream.encode()), *keys])


def draw_salt(rng: np.random.Generator) -> int:
    return int(rng.integers(1 << 60))


def draw_log_uniform(rng: np.random.Generator, low: float, high: float) -> float:
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def draw_weighted(rng: np.random.Generator, weights: Floats, count: int) -> Integers:
    """Draw `count` indices with replacement, proportionally to `weights`, in random order."""
    counts = rng.multinomial(count, weights / weights.sum())
    return rng.permutation(np.repeat(np.arange(len(weights)), counts))


def hash_integers(keys: Integers, salt: int) -> Integers:
    """Map `keys` to non-negative 63-bit integers with the SplitMix64 finalizer."""
    state = (keys.astype(np.uint64) + np.uint64(salt)) * np.uint64(0x9E3779B97F4A7C15)
    state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.asarray((state ^ (state >> np.uint64(31))) >> np.uint64(1), dtype=np.int64)


def hash_uniform(keys: Integers, salt: int) -> Floats:
    """Map `keys` to the open interval (0, 1); equal keys give equal values."""
    return ((hash_integers(keys, salt) >> 11) + 0.5) / 2.0**52


def hash_logistic(keys: Integers, salt: int) -> Floats:
    """Map `keys` to logistic variates with mean 0 and variance 1."""
    uniform = hash_uniform(keys, salt)
    return np.log(uniform / (1 - uniform)) * (math.sqrt(3) / math.pi)
