"""Where a model's inputs have its features, and how they map to those of another model.

A node's inputs begin with `get_view_count` blocks of one column per feature, then the sketch of its
payees' features and that of its payers'. The link head's inputs begin with one sketch.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

MAX_SKETCH_SIZE = 32
"""Trained models depend on this value. A vector has a lane for each column of a sketch."""
MAX_NARROW_FEATURE_COUNT = 128
MISSING_VALUE_VIEWS = (0.0, 0.0, 0.0, -1.0)
"""The z-score, sine, cosine and flag of an empty cell."""


def get_view_count(feature_count: int) -> int:
    """Return the number of inputs per feature of an account."""
    return len(MISSING_VALUE_VIEWS) if feature_count <= MAX_NARROW_FEATURE_COUNT else 1


def get_sketch_size(feature_count: int) -> int:
    """Return the column count of a sketch."""
    return min(feature_count, MAX_SKETCH_SIZE)


def get_feature_input_size(feature_count: int) -> int:
    """Return the number of leading node inputs that come from features."""
    return get_view_count(feature_count) * feature_count + 2 * get_sketch_size(feature_count)


def get_sketch_weights(feature_count: int) -> NDArray[np.float64]:
    """Return each feature's signed weight in its sketch column, the same at every bank."""
    indices = np.arange(feature_count, dtype=np.uint32)
    signs = np.where((indices * np.uint32(0x9E3779B1)) >> 31, -1.0, 1.0)
    return signs / math.sqrt(max(feature_count / MAX_SKETCH_SIZE, 1.0))


class FeatureMapping:
    """Converts arrays whose last axis is laid out for the `source` features to the `target` ones.

    Features are matched by name. Above `MAX_SKETCH_SIZE` features, several share a column of a
    sketch, and the conversion of that column is the least-squares estimate.
    """

    def __init__(self, source: Sequence[str], target: Sequence[str]) -> None:
        self._source_count, self._target_count = len(source), len(target)
        indices = {name: index for index, name in enumerate(source)}
        self._target_indices = np.flatnonzero([name in indices for name in target])
        self._source_indices = np.array([indices[name] for name in target if name in indices], int)
        source_sketch, target_sketch = map(_create_sketch_matrix, (len(source), len(target)))
        overlap = source_sketch[self._source_indices].T @ target_sketch[self._target_indices]
        self._input_matrix = overlap / np.square(source_sketch).sum(axis=0)[:, None]
        self._weight_matrix = overlap / np.square(target_sketch).sum(axis=0)

    def convert_node_inputs(self, inputs: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return [node, input] `inputs` with an empty cell for each added feature."""
        return self._convert_node_axis(inputs, self._input_matrix, MISSING_VALUE_VIEWS)

    def convert_node_weights(self, weights: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return the `weights` of node inputs, with zeros for each added feature."""
        return self._convert_node_axis(weights, self._weight_matrix, (0.0,))

    def convert_link_weights(self, weights: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return the `weights` of the link head's inputs, with zeros for each added feature."""
        sketch, others = np.split(weights, [len(self._weight_matrix)], axis=-1)
        return np.concatenate([sketch @ self._weight_matrix, others], axis=-1, dtype=np.float32)

    def _convert_node_axis(
        self,
        values: NDArray[np.float32],
        sketch_matrix: NDArray[np.float64],
        added_views: Sequence[float],
    ) -> NDArray[np.float32]:
        source_count, shape = self._source_count, values.shape[:-1]
        sizes = [source_count] * get_view_count(source_count) + [len(sketch_matrix)] * 2
        *views, payees, payers, others = np.split(values, np.cumsum(sizes), axis=-1)
        converted = []
        for index in range(get_view_count(self._target_count)):
            view = np.full((*shape, self._target_count), added_views[index % len(added_views)])
            kept = views[index][..., self._source_indices] if index < len(views) else 0
            view[..., self._target_indices] = kept
            converted.append(view)
        converted += [payees @ sketch_matrix, payers @ sketch_matrix, others]
        return np.concatenate(converted, axis=-1, dtype=np.float32)


def _create_sketch_matrix(feature_count: int) -> NDArray[np.float64]:
    """Return [feature, column]: the sketch of a row of z-scores is its product with this."""
    matrix, indices = (
        np.zeros((feature_count, get_sketch_size(feature_count))),
        np.arange(feature_count),
    )
    matrix[indices, indices % MAX_SKETCH_SIZE] = get_sketch_weights(feature_count)
    return matrix
