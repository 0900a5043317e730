"""Normalization of account features. Its statistics never leave the bank."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.kernels.memory import prefetch
from fedspectra.kernels.simd import Vector, absolute, define_vectors, store, where
from fedspectra.learning.inputs.approximations import approximate_sine, compress_tails
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.feature_layout import (
    MAX_NARROW_FEATURE_COUNT,
    MAX_SKETCH_SIZE,
    get_sketch_weights,
)

load, broadcast, get_lane_indices = define_vectors(MAX_SKETCH_SIZE)
_MAX_SAMPLE_ROW_COUNT = 4096
_MAX_SAMPLE_CELL_COUNT = 1 << 22
_WINSORIZED_SHARE = 0.05
_LOG_RESOLUTION = np.float32(256)
_CYCLES_PER_OCTAVE = np.float32(0.08)
_SINE_AMPLITUDE = np.float32(0.7)


class FeatureEncoder(NamedTuple):
    """Encodes one bank's raw features, in the column order of the model's schema.

    Every feature is standardized within the bank, which cancels units and bank-wide offsets. A
    narrow schema also gets views that mean the same in every bank: two periodic functions of the
    value's logarithm, which have unit range at any magnitude, and a flag for zero or missing.
    """

    features: Float32Array
    columns: NDArray[np.uint32]
    is_ordered: bool
    """Whether `columns` are the leading columns of `features`, in order."""
    coefficients: Float32Array
    """The center, the inverse scale and the sketch weight of each of `columns`, then padding."""


def create_feature_encoder(
    graph: Graph, feature_names: tuple[str, ...], statistics: Float32Array
) -> FeatureEncoder:
    """Return the encoder of `feature_names`, with `statistics` of `estimate_feature_statistics`."""
    count, columns = len(feature_names), _find_columns(graph.feature_names, feature_names)
    coefficients = np.zeros((3, count + MAX_SKETCH_SIZE), np.float32)
    coefficients[:2, :count], coefficients[2, :count] = statistics, get_sketch_weights(count)
    is_ordered = graph.feature_names[:count] == tuple(feature_names)
    return FeatureEncoder(graph.features, columns, is_ordered, coefficients)


def estimate_feature_statistics(graph: Graph, feature_names: tuple[str, ...]) -> Float32Array:
    """Return [(center, inverse scale), feature], from winsorized moments of a sample."""
    columns = np.ascontiguousarray(sample_features(graph, feature_names).T)
    return np.stack(_compute_moments(np.sort(columns, axis=1)))


def sample_features(graph: Graph, feature_names: tuple[str, ...]) -> Float32Array:
    """Return the raw [account, feature] values of evenly spaced accounts."""
    row_count, column_count = graph.features.shape
    sample_size = min(_MAX_SAMPLE_ROW_COUNT, _MAX_SAMPLE_CELL_COUNT // max(column_count, 1))
    rows = np.linspace(0, row_count - 1, min(row_count, sample_size)).astype(np.int64)
    return graph.features[rows][:, _find_columns(graph.feature_names, feature_names)]


def _find_columns(available: tuple[str, ...], required: tuple[str, ...]) -> NDArray[np.uint32]:
    indices = {name: index for index, name in enumerate(available)}
    missing = [name for name in required if name not in indices]
    if missing:
        raise InputError(
            f"the accounts table lacks {len(missing)} of the model's features: "
            f"{', '.join(missing[:10])}. Add these columns; their cells may be empty."
        )
    return np.array([indices[name] for name in required], np.uint32)


@compile_kernel
def _compute_moments(sorted_columns: Float32Array) -> tuple[Float32Array, Float32Array]:
    center = np.zeros(len(sorted_columns), np.float32)
    inverse_scale = np.ones(len(sorted_columns), np.float32)
    for index, column in enumerate(sorted_columns):
        present = column[np.isfinite(column)]
        values = present[present != 0].astype(np.float64)
        if len(values) == 0:
            continue
        tail_size = int(_WINSORIZED_SHARE * len(values))
        values = np.minimum(np.maximum(values, values[tail_size]), values[-1 - tail_size])
        mean = _compute_mean(values)
        # Zero means "absent" in a flag or a count, so a column with many zeros is not centered.
        # The transition is smooth because banks on two sides of a threshold would disagree.
        location = mean * (len(values) / len(present)) ** 4
        scale = np.sqrt(_compute_mean((values - location) ** 2))
        center[index] = location
        inverse_scale[index] = 1 / max(scale if scale > 1e-9 * abs(mean) else abs(mean), 1e-30)
    return center, inverse_scale


@compile_kernel
def _compute_mean(values: NDArray[np.float64]) -> float:
    """Loading a kernel that calls `np.mean` imports SciPy, which delays the first round."""
    total = 0.0
    for value in values:
        total += value
    return total / len(values)


@compile_inline_kernel
def prefetch_features(encoder: FeatureEncoder, rows: NDArray[np.int32]) -> None:
    """Start loading the first cache lines of each of `rows`; the hardware continues from there."""
    cells, width = encoder.features.reshape(-1), encoder.features.shape[1]
    for row in rows:
        prefetch(cells, max(row, 0) * width)
        prefetch(cells, max(row, 0) * width + min(width, 32) - 1)


@compile_inline_kernel
def _load_features(encoder: FeatureEncoder, row: int, start: int) -> tuple[Vector, Vector]:
    """Return the features of `row` from position `start`, and their z-scores.

    A z-score is linear within two deviations, and 0 for a missing value.
    """
    count = min(len(encoder.columns) - start, MAX_SKETCH_SIZE)
    if encoder.is_ordered:
        values = load(encoder.features, (row, start), count)
    else:
        values = broadcast(0.0)
        for lane in range(count):
            value = encoder.features[row, encoder.columns[start + lane]]
            values = where(get_lane_indices() == lane, value, values)
    center, inverse_scale = (
        load(encoder.coefficients, (0, start)),
        load(encoder.coefficients, (1, start)),
    )
    scores = 2 * compress_tails((values - center) * inverse_scale * 0.5)
    return values, where(absolute(values) < np.inf, scores, 0)


@compile_inline_kernel
def compute_sketch(encoder: FeatureEncoder, row: int) -> Vector:
    """Return the standardized features of account `row`, or zeros for row -1.

    Past `MAX_SKETCH_SIZE` features the result is a count sketch, so that a wide schema does not
    multiply the model's size.
    """
    sketch = broadcast(0.0)
    for start in range(0, len(encoder.columns) * (row >= 0), MAX_SKETCH_SIZE):
        sketch += _load_features(encoder, row, start)[1] * load(encoder.coefficients, (2, start))
    return sketch


@compile_kernel
def encode_accounts(encoder: FeatureEncoder, rows: NDArray[np.int32], output: Float32Array) -> None:
    """Write the encoded features of account `rows` to zeroed `output`. Row -1 is skipped."""
    count = len(encoder.columns)
    for index, row in enumerate(rows):
        for start in range(0, count * (row >= 0), MAX_SKETCH_SIZE):
            values, scores = _load_features(encoder, row, start)
            store(output, (index, start), scores, count - start)
            if count > MAX_NARROW_FEATURE_COUNT:
                continue
            is_present = absolute(values) < np.inf
            phases = compress_tails(values * _LOG_RESOLUTION) * _CYCLES_PER_OCTAVE
            sines = where(is_present, approximate_sine(phases) * _SINE_AMPLITUDE, 0)
            cosines = where(is_present, approximate_sine(phases + 0.25) * _SINE_AMPLITUDE, 0)
            flags = where(is_present, values == 0, -1)
            store(output, (index, count + start), sines, count - start)
            store(output, (index, 2 * count + start), cosines, count - start)
            store(output, (index, 3 * count + start), flags, count - start)
