"""Numba compilation, the thread pool, SIMD and atomics."""
