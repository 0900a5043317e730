import numba
import numpy as np
import pytest

from fedspectra.kernels import simd
from fedspectra.kernels.compilation import compile_kernel


@compile_kernel
def copy_prefix(source, count, target):
    simd.store(target, (0, 1), simd.load(source, 1, count))
    simd.store(target, (1, 1), simd.load(source, 1), count)


@pytest.mark.parametrize("dtype", [np.int8, np.uint32, np.float32])
@pytest.mark.parametrize("count", [-1, 0, 5, 32, 40])
def test_lanes_from_the_count_are_loaded_as_zero_and_not_stored(dtype, count):
    source, target = np.arange(-20, 20).astype(dtype), np.full((2, 40), 99, dtype)
    copy_prefix(source, count, target)
    used = slice(1, 1 + np.clip(count, 0, simd.LANE_COUNT))
    expected = np.full((2, 40), 99, dtype)
    expected[0, 1:33] = 0
    expected[:, used] = source[used]
    np.testing.assert_array_equal(target, expected)


@pytest.mark.parametrize("lane_count", [12, 32, 80])
def test_first_true_lane_is_found_and_none_gives_the_lane_count(lane_count):
    get_lane_indices = simd.define_vectors(lane_count)[2]
    find_lane = numba.njit(lambda first: simd.find_true_lane(get_lane_indices() >= first))
    assert [*map(find_lane, (0, 11, 99))] == [0, 11, lane_count]


@pytest.mark.parametrize("lane_count", [12, 32, 80])
def test_operations_match_numpy(lane_count):
    load = simd.define_vectors(lane_count)[0]

    @numba.njit
    def summarize_vector(values):
        vector = load(values, 0)
        differences = simd.absolute(vector - simd.shift_lanes(vector, 0))
        positive_count = simd.count_true_lanes(vector > 0)
        return simd.reduce_sum(differences), simd.reduce_min(2 / vector), positive_count, vector[7]

    values = np.random.default_rng(0).normal(size=lane_count).astype(np.float32)
    differences = np.abs(np.diff(values, prepend=0))
    expected = (differences.sum(), (2 / values).min(), (values > 0).sum(), values[7])
    np.testing.assert_allclose(summarize_vector(values), expected, rtol=1e-5)
