"""One bank's side of the detector, on a feed that is held in memory."""

import json
from dataclasses import replace
from pathlib import Path

import msgspec
import polars as pl

import fedspectra.signature
from benchmarks.stream_detection.feeds import Feed
from fedspectra.backtest.replay import BankReplay
from fedspectra.graph.build import build_graph
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.reconciliation.timeline import build_timeline
from fedspectra.signature.compute import compute_signature, create_volume_origin
from fedspectra.system.files import write_atomically

SIGNATURE_PERIOD = SLOTS_PER_DAY // 2
"""Steps between two signatures: about a client's period for a window of 28 days."""


class ReplayedBank:
    """Computes what a client submits after each step of `feed`, without training.

    A bank that `is_reconciled` also has the `timeline` of its last `snapshot`.
    """

    def __init__(self, feed: Feed, is_reconciled: bool = False) -> None:
        rows = feed.transfers.drop("step")
        graph = build_graph(feed.account_ids.to_frame("account_id"), rows)
        self._replay = BankReplay(
            feed.bank_id, graph, round(feed.start_time), feed.schedule, feed.source_totals
        )
        self._signatures, self._stops = _load_signatures(feed), feed.list_part_stops()
        self.feed = replace(feed, account_ids=pl.Series(), transfers=pl.DataFrame(), accounts=None)
        self._is_reconciled, self.timeline = is_reconciled, None
        self._signature_fields = {}

    def run_step(self, step: int, entry: Contributor | None) -> Contribution:
        """Ingest the part of `step`, and return the update. `entry` is that of the last round."""
        counts = self.feed.account_counts
        contribution = self._replay.run_step(self._stops[step], entry, counts and counts[step])
        self.snapshot = self._replay.snapshot
        if scores := self._signatures.get(str(step)):
            self._signature_fields = {"scores": scores, "snapshot_id": str(step)}
        # Most steps of a small bank have no rows, and so the same timeline.
        if self._is_reconciled and (step <= 1 or self._stops[step] > self._stops[step - 1]):
            lateness = self.feed.schedule.allowed_lateness
            self.timeline = build_timeline(
                self.snapshot, self.timeline, contribution.feed, lateness
            )
        return msgspec.structs.replace(contribution, **self._signature_fields)


def _load_signatures(feed: Feed) -> dict[str, dict[str, float]]:
    """Return `_compute_signatures`, from the feed's cache while their source code is unchanged."""
    if feed.cache_directory is None:
        return _compute_signatures(feed)
    sources = sorted(Path(fedspectra.signature.__file__).parent.glob("*.py"))
    digest = compute_digest(b"".join(map(Path.read_bytes, sources)))
    path = feed.cache_directory / f"signatures-{digest[:12]}" / f"{feed.bank_id}.json"
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        write_atomically(path, json.dumps(_compute_signatures(feed)).encode())
    return json.loads(path.read_text())


def _compute_signatures(feed: Feed) -> dict[str, dict[str, float]]:
    """Return the signature of the window at every `SIGNATURE_PERIOD`-th step, by step.

    A feed does not say which accounts a growing bank still lacks, so its signatures begin once it
    has all of them.
    """
    accounts = feed.account_ids.to_frame("account_id") if feed.accounts is None else feed.accounts
    signatures = {}
    for step, stop in list(enumerate(feed.list_part_stops()))[::SIGNATURE_PERIOD]:
        if not feed.account_counts or feed.account_counts[step] == len(accounts):
            graph = build_graph(accounts, feed.transfers.head(stop).drop("step"))
            origin = None if step else create_volume_origin(graph)
            signatures[str(step)] = compute_signature(graph, volume_origin=origin)
    return signatures
