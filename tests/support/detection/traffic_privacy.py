"""Helpers that test_traffic_privacy.py shares with other tests."""

import numpy as np
import polars as pl
import pytest

from benchmarks.stream_detection.replay import report_feed
from fedspectra.graph.build import build_graph
from fedspectra.protocol.signature import ERROR_SUFFIX
from fedspectra.signature import compute_signature
from tests.support.reconciliation import START, Network, Rounds
from tests.support.signature.stream.feeds import create_feed

ROWS_PER_SLOT = np.geomspace(8, 800, 16)
STEP_COUNT = 60


def list_numbers(contribution):
    """Yield the name and the value of each number about the last slot of each source."""
    if (feed := contribution.feed) and feed.deadlines:
        yield "overdue_at", np.log1p(max(feed.deadlines.overdue_at - feed.observed_at, 0))
        yield "missed_at", np.log1p(max(feed.deadlines.missed_at - feed.observed_at, 0))
    if feed and feed.clock_offset:
        yield "clock_offset", feed.clock_offset.seconds / 300
    for evidence in contribution.evidence.values():
        for interval in evidence.intervals[-1:]:
            yield "weight", interval.weight
            for name, score in interval.scores.items():
                yield name, score.deviation / 8
                if score.standard_error:
                    yield name + ERROR_SUFFIX, np.log2(score.standard_error)


def list_stream_banks():
    """Yield each bank's fixed numbers, contributions and true counts."""
    for seed, rows_per_slot in enumerate(ROWS_PER_SLOT):
        feed = create_feed(seed, STEP_COUNT, 2, rows_per_slot)
        history = feed.transfers.filter(step=0).drop("step")
        scores = compute_signature(build_graph(feed.account_ids.to_frame("account_id"), history))
        numbers = {"sampled_rows": np.log2(scores["sampled_rows"])}
        yield numbers, report_feed(feed).contributions[1:], np.diff(feed.list_part_stops())


def list_reconciled_banks():
    network = Network(np.geomspace(1, 100, 16), STEP_COUNT, row_count=4)
    rounds = Rounds(network)
    entries = [dict(rounds.run_steps([step]).entries) for step in range(STEP_COUNT + 1)][1:]
    for bank, client_id in enumerate(network.ids):
        counts = network.counts[START:, bank].sum(axis=(1, 2))
        yield {}, [each[client_id] for each in entries], counts


@pytest.fixture(scope="module", params=[list_stream_banks, list_reconciled_banks])
def rounds(request):
    """One row per bank and round. An omitted number has its last published value."""
    rows = []
    for bank, (numbers, contributions, counts) in enumerate(request.param()):
        for contribution, count in zip(contributions, counts, strict=True):
            numbers.update(list_numbers(contribution))
            rows.append(numbers | {"bank": bank, "log_count": np.log(max(count, 1))})
    return pl.DataFrame(rows, infer_schema_length=None).fill_null(strategy="mean")


def measure_recovered_share(rounds, columns):
    """Return the share of the counts that `columns` predict to within a factor of 1.5."""
    values, errors = rounds.select(columns).to_numpy(), []
    banks, log_counts = rounds["bank"].to_numpy(), rounds["log_count"].to_numpy()
    for is_target in banks == np.unique(banks)[:, None]:
        distances = np.square(values[is_target, None] - values[~is_target]).sum(axis=2)
        is_near = distances <= np.sort(distances)[:, [20]]
        errors.append(
            is_near @ log_counts[~is_target] / is_near.sum(axis=1) - log_counts[is_target]
        )
    return np.mean(np.abs(np.concatenate(errors)) < np.log(1.5))
