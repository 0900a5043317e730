"""Selection of the intervals that have not been counted yet."""

from collections.abc import Sequence

from fedspectra.protocol.evidence import Cursor, Interval


def find_first_uncounted(
    intervals: Sequence[Interval], previous_token: str | None, cursor: Cursor | None
) -> int:
    """Return the index of the first of `intervals` after `cursor`, or `len(intervals)`.

    `previous_token` is that of the interval before the first. A cursor with an unknown token comes
    from a log that the bank has lost; counting then resumes after the cursor's time, or with the
    last interval if there are no times.
    """
    if cursor is None:
        return 0
    tokens = [previous_token, *(interval.token for interval in intervals)]
    if cursor.token in tokens:
        return tokens.index(cursor.token)
    for index, interval in enumerate(intervals):
        if cursor.time is None or interval.end_time is None:
            return len(intervals) - 1
        if interval.end_time > cursor.time:
            return index
    return len(intervals)


def advance_cursor(cursor: Cursor | None, last: Interval, is_counted: bool) -> Cursor:
    """Return the cursor after a report that ends with `last`, which `is_counted` now or not.

    A bank that restarts on an old state directory reports old intervals, and does not rewind it.
    """
    if cursor and not is_counted and (last.end_time or 0) < (cursor.time or 0):
        return cursor
    return Cursor(last.token, last.end_time)
