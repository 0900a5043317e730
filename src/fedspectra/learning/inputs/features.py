"""Normalization of account features. Its statistics never leave the bank."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, prefetch
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.approximations import approximate_sine, compress_tails
from fedspectra.protocol.errors import InputError

MAX_SKETCH_SIZE = 32
MAX_NARROW_FEATURE_COUNT = 128
_MAX_SAMPLE_ROW_COUNT = 4096
_MAX_SAMPLE_CELL_COUNT = 1 << 22
_WINSORIZED_SHARE = 0.05
_PREFETCH_DISTANCE = 12
_LOG_RESOLUTION = np.float32(256)
_CYCLES_PER_OCTAVE = np.float32(0.08)
_SINE_AMPLITUDE = np.float32(0.7)

Floats = NDArray[np.float32]


def get_encoded_size(feature_count: int) -> int:
    """Return the column count of `FeatureEncoder.encode_accounts`."""
    return 4 * feature_count if feature_count <= MAX_NARROW_FEATURE_COUNT else feature_count


def get_sketch_size(feature_count: int) -> int:
    """Return the column count of `FeatureEncoder.average_sketches`."""
    return min(feature_count, MAX_SKETCH_SIZE)


class FeatureEncoder:
    """Encodes one bank's raw features, in the column order of the model's schema.

    Every feature is standardized within the bank, which cancels units and bank-wide offsets. A
    narrow schema also gets views that mean the same in every bank: two periodic functions of the
    value's logarithm, which have unit range at any magnitude, and a flag for zero or missing.
    """

    def __init__(self, graph: Graph, feature_names: tuple[str, ...]) -> None:
        self._features = np.asarray(graph.features)
        self._columns = _find_columns(graph.feature_names, feature_names)
        self._center, self._inverse_scale = _estimate_location_and_scale(self._features)
        self._buckets, self._bucket_weights = _assign_buckets(len(feature_names))

    def encode_accounts(self, rows: NDArray[np.int32], output: Floats) -> None:
        """Write the encoded features of account `rows` to zeroed `output`. Row -1 is skipped."""
        _encode_accounts(
            self._features, rows, self._columns, self._center, self._inverse_scale, output
        )

    def average_sketches(self, rows: NDArray[np.int32], offsets: NDArray[np.int64]) -> Floats:
        """Return the mean standardized features of each segment of `rows`, ignoring row -1.

        Past `MAX_SKETCH_SIZE` features the result is a count sketch, so that a wide schema does
        not multiply the model's size.
        """
        output = np.zeros((len(offsets) - 1, get_sketch_size(len(self._columns))), np.float32)
        _average_sketches(
            self._features,
            rows,
            offsets,
            self._columns,
            self._center,
            self._inverse_scale,
            self._buckets,
            self._bucket_weights,
            output,
        )
        return output


def _find_columns(available: tuple[str, ...], required: tuple[str, ...]) -> NDArray[np.uint32]:
    indices = {name: index for index, name in enumerate(available)}
    missing = [name for name in required if name not in indices]
    if missing:
        raise InputError(
            f"the accounts table lacks {len(missing)} of the model's features: "
            f"{', '.join(missing[:10])}. Add these columns; their cells may be empty."
        )
    return np.array([indices[name] for name in required], np.uint32)


def _estimate_location_and_scale(features: Floats) -> tuple[Floats, Floats]:
    """Return each column's center and inverse scale, from winsorized moments of a sample."""
    row_count, column_count = features.shape
    sample_size = min(_MAX_SAMPLE_ROW_COUNT, _MAX_SAMPLE_CELL_COUNT // max(column_count, 1))
    rows = np.linspace(0, row_count - 1, min(row_count, sample_size)).astype(np.int64)
    return _compute_moments(np.sort(np.ascontiguousarray(features[rows].T), axis=1))


@compile_kernel
def _compute_moments(sorted_columns: Floats) -> tuple[Floats, Floats]:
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


def _assign_buckets(feature_count: int) -> tuple[NDArray[np.uint32], Floats]:
    """Return each feature's sketch column and its signed weight, the same at every bank."""
    indices = np.arange(feature_count, dtype=np.uint32)
    signs = np.where((indices * np.uint32(0x9E3779B1)) >> 31, -1.0, 1.0)
    features_per_bucket = max(feature_count / MAX_SKETCH_SIZE, 1.0)
    return indices % MAX_SKETCH_SIZE, (signs / np.sqrt(features_per_bucket)).astype(np.float32)


@compile_kernel
def _standardize_value(
    value: np.float32, center: np.float32, inverse_scale: np.float32
) -> np.float32:
    """Return a z-score that is linear within two deviations, and 0 for a missing `value`."""
    half_score = (value - center) * inverse_scale * np.float32(0.5)
    return np.float32(2) * compress_tails(half_score) if np.isfinite(value) else np.float32(0)


@compile_kernel
def _encode_accounts(
    features: Floats,
    rows: NDArray[np.int32],
    columns: NDArray[np.uint32],
    center: Floats,
    inverse_scale: Floats,
    output: Floats,
) -> None:
    count = len(columns)
    ordered_center, ordered_inverse_scale = center[columns], inverse_scale[columns]
    values = np.empty(count, np.float32)
    for index, row in enumerate(rows):
        _prefetch_row(features, rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)])
        if row < 0:
            continue
        encoded = output[index]
        for position in range(count):
            values[position] = features[row, columns[position]]
        for position in range(count):
            encoded[position] = _standardize_value(
                values[position], ordered_center[position], ordered_inverse_scale[position]
            )
        if count > MAX_NARROW_FEATURE_COUNT:
            continue
        # One loop per view, over slices, so that each vectorizes.
        for view, shift in ((1, np.float32(0)), (2, np.float32(0.25))):
            sines = encoded[view * count :]
            for position in range(count):
                value = values[position]
                phase = compress_tails(value * _LOG_RESOLUTION) * _CYCLES_PER_OCTAVE + shift
                sine = approximate_sine(phase) * _SINE_AMPLITUDE
                sines[position] = sine if np.isfinite(value) else np.float32(0)
        flags = encoded[3 * count :]
        for position in range(count):
            value = values[position]
            flags[position] = np.float32(value == 0) if np.isfinite(value) else np.float32(-1)


@compile_kernel
def _prefetch_row(features: Floats, row: np.int32) -> None:
    """Start loading the first three cache lines of `row`; the hardware continues from there."""
    cells, width = features.reshape(-1), features.shape[1]
    for column in (0, min(16, width - 1), min(32, width - 1)):
        prefetch(cells, max(row, 0) * width + column)


@compile_kernel
def _average_sketches(
    features: Floats,
    rows: NDArray[np.int32],
    offsets: NDArray[np.int64],
    columns: NDArray[np.uint32],
    center: Floats,
    inverse_scale: Floats,
    buckets: NDArray[np.uint32],
    bucket_weights: Floats,
    output: Floats,
) -> None:
    total = np.empty(features.shape[1], np.float32)
    for segment in range(len(output)):
        total[:] = 0
        account_count = 0
        for index in range(offsets[segment], offsets[segment + 1]):
            _prefetch_row(features, rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)])
            row = rows[index]
            if row >= 0:
                account_count += 1
                for column in range(len(total)):
                    total[column] += _standardize_value(
                        features[row, column], center[column], inverse_scale[column]
                    )
        if account_count > 0:
            inverse_count = np.float32(1 / account_count)
            for position in range(len(columns)):
                mean = total[columns[position]] * inverse_count
                output[segment, buckets[position]] += bucket_weights[position] * mean
