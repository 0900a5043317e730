from collections import Counter

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.row_keys import find_first_indices, find_unique_keys, match_keys

KEYS = st.lists(st.integers(0, 12).map(lambda value: value * 64 + 63), max_size=30)


@settings(deadline=None, derandomize=True)
@given(KEYS)
def test_repeats_and_unique_keys_agree_with_counting(keys):
    array = np.array(keys, np.uint64)
    assert find_first_indices(array).tolist() == [keys.index(key) for key in keys]
    assert find_unique_keys(array).tolist() == [keys.count(key) == 1 for key in keys]


@settings(deadline=None, derandomize=True)
@given(KEYS, KEYS)
def test_matching_is_the_multiset_intersection_in_order(keys, candidates):
    matches = match_keys(np.array(keys, np.uint64), np.array(candidates, np.uint64))
    seen = Counter()
    for key, match in zip(keys, matches, strict=True):
        indices = [index for index, candidate in enumerate(candidates) if candidate == key]
        assert match == (indices[seen[key]] if seen[key] < len(indices) else -1)
        seen[key] += 1
