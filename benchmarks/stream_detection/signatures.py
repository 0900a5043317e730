"""A feed's signatures, which the window, label and feature tests read."""

from collections.abc import Iterator

import polars as pl

from benchmarks.stream_detection.feeds import Feed
from fedspectra.graph.build import build_graph
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.protocol.wire import RELEASE
from fedspectra.signature import compute_signature
from fedspectra.signature.compute import create_volume_origin

SIGNATURE_PERIOD = SLOTS_PER_DAY // 2
"""Steps between two signatures: about a client's period for a window of 28 days."""


def iter_signature_fields(feed: Feed, first_time: float) -> Iterator[dict]:
    """Yield each step's signature as fields of a `Contribution`.

    The window starts at `first_time` in step 0, and slides. A feed does not say which accounts a
    growing bank still lacks, so its signatures begin once it has all of them.
    """
    accounts = feed.account_ids.to_frame("account_id") if feed.accounts is None else feed.accounts
    fields = {"scores": {}, "snapshot_id": ""}
    for step, stop in enumerate(feed.list_part_stops()):
        is_complete = not feed.account_counts or feed.account_counts[step] == len(accounts)
        if step % SIGNATURE_PERIOD == 0 and is_complete:
            is_kept = pl.col("timestamp") >= first_time + step * SLOT_SECONDS
            graph = build_graph(accounts, feed.transfers.head(stop).filter(is_kept).drop("step"))
            origin = None if step else create_volume_origin(graph)
            scores = compute_signature(graph, volume_origin=origin)
            fields = {"scores": scores, "snapshot_id": str(step), "release": RELEASE}
        yield fields
