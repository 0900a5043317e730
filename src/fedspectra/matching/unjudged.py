"""The rows that no verdict has covered when an exchange starts, as after a downtime.

They are in the histories, so their timestamps take the place of their arrival times.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.matching.clocks import find_time_range
from fedspectra.matching.history import NO_ROWS, PairHistory
from fedspectra.matching.ledger import DISCARDED, OWN, PEER, UNMATCHED, WINDOW_SLOTS
from fedspectra.protocol.evidence import SLOT_SECONDS


class UnjudgedPeriod(NamedTuple):
    """The slots after `judged_slot`, up to the end of the bank's history."""

    judged_slot: int
    exports: list[range]
    """The slots that each part of the period has added, within the last `WINDOW_SLOTS`."""


def find_unjudged_period(
    graph: Graph, slot: int, latest_time: float, judged_time: float | None, new_row_start: int
) -> UnjudgedPeriod:
    """Return the period of `graph` after `judged_time`, if its `latest_time` is in `slot`.

    Without `judged_time`, it is the period of the rows from `new_row_start`.
    """
    if judged_time is None:
        times = find_time_range(graph, new_row_start, graph.snapshot_row_count)
        judged_time = times[0] if times else latest_time
    judged_time = min(judged_time, latest_time)
    start_time = max(judged_time, latest_time - WINDOW_SLOTS * SLOT_SECONDS)
    end_times = [start_time, latest_time]
    for part in reversed(graph.transfer_parts):
        if times := find_time_range(graph, part.start, part.stop):
            if times[1] <= start_time:
                break
            end_times.append(min(times[1], latest_time))
    slots = sorted({slot - round((latest_time - each) / SLOT_SECONDS) for each in end_times})
    judged_slot = slot - round((latest_time - judged_time) / SLOT_SECONDS)
    return UnjudgedPeriod(judged_slot, [range(i + 1, j + 1) for i, j in pairwise(slots)])


def select_unjudged_rows(
    pair: PairHistory, judged_slot: int | None, slot: int, idle_slot_count: int
) -> PairHistory:
    """Return `pair` with only the `rows` after `judged_slot`, ready to be matched again.

    Its `unmatched_rows` become the earlier rows that those or later ones can match. The own history
    is dated to end in `slot`, but has arrived `idle_slot_count` slots before. Without an `offset`,
    it is unknown which period both histories cover, so no row is selected.
    """
    if judged_slot is None or pair.offset is None:
        return pair._replace(rows=NO_ROWS)
    rows = pair.rows
    slots = np.minimum(rows["slot"] - idle_slot_count * (rows["holder"] == OWN), slot)
    # The peer's rows were not due before the bank had exported their counterparts.
    own_lag = max(-pair.offset - idle_slot_count, 0)
    is_selected = slots + own_lag * (rows["holder"] == PEER) > judged_slot
    selected = rows[is_selected]
    selected["slot"], selected["state"], selected["lead"] = slots[is_selected], UNMATCHED, 0
    can_match = np.isin(rows["state"], (UNMATCHED, DISCARDED))
    can_match |= np.isin(rows["hash"], selected["hash"])
    return pair._replace(rows=selected, unmatched_rows=rows[can_match & ~is_selected])
