import pytest

from fedspectra.coordinator.dashboard.version_range import select_versions

RESTORED = [0, 1, 2, 3, 50, 51]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ({}, [1, 2, 3, 50, 51]),
        ({"count": "3"}, [3, 50, 51]),
        ({"first": "3", "last": "50"}, [3, 50]),
        ({"first": "", "last": "20", "count": "2"}, [2, 3]),
        ({"first": "9", "last": "2"}, []),
    ],
)
def test_range_has_only_committed_versions(query, expected):
    assert select_versions(RESTORED, query, 10) == (expected, False)


def test_year_of_versions_is_sampled_from_end_to_end():
    versions, is_sampled = select_versions(range(105_121), {"first": "0"}, 48)
    assert (len(set(versions)), versions[0], versions[-1], is_sampled) == (48, 1, 105_120, True)
