"""The versions that the gate has left out, because it has held them back or never seen them."""

from fedspectra.protocol.lineage import VersionRanges

MAX_HELD_RANGE_COUNT = 64


def add_held_range(ranges: VersionRanges, first: int, end: int) -> VersionRanges:
    """Return `ranges` after the gate has accepted `end`, following `first - 1`.

    The version before each range is one that has passed. Beyond `MAX_HELD_RANGE_COUNT` ranges, the
    two adjacent ones with the shortest span for their age are merged, so none is forgotten.
    """
    result = [(start, min(stop, end)) for start, stop in (*ranges, (first, end))]
    result = [(start, stop) for start, stop in result if start < stop]
    if len(result) > MAX_HELD_RANGE_COUNT:
        index = min(
            range(len(result) - 1),
            key=lambda i: (result[i + 1][1] - result[i][0]) / (end - result[i][0]),
        )
        result[index : index + 2] = [(result[index][0], result[index + 1][1])]
    return tuple(result)
