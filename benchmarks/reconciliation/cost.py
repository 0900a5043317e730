"""The time and the bytes that reconciliation adds to a round."""

import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np

from fedspectra.coordinator.weighting.reconciliation import ReconciliationCache
from fedspectra.graph.transfers import TransferPart, Transfers
from fedspectra.protocol import totals
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.signature.totals import build_timeline, count_totals

FIRST_SLOT = 20_000 * 288 - 18
"""A new day begins in the middle of the run."""


def measure_coordinator(bank_count: int, round_count: int) -> dict:
    """Run the weighting process's steps on healthy banks whose sizes differ by a factor of 40."""
    rng = np.random.default_rng(0)
    enrollments = {f"bank-{index:04}": Enrollment(1, "") for index in range(bank_count)}
    keys = totals.compute_member_keys(totals.list_members(enrollments))
    sizes = rng.lognormal(9, 0.9, bank_count).clip(2_000, 75_000) / 2
    rates = np.outer(sizes, sizes) / sizes.sum()

    def draw_period(slot_count: int) -> np.ndarray:
        debits = rng.poisson(rates * slot_count)
        return totals.encode_counts(np.stack([debits, rng.binomial(debits, 0.98).T], axis=1))

    def create_series(periods: list[np.ndarray], bank: int, end: int) -> totals.Series | None:
        content = b"".join(period[bank].tobytes() for period in periods)
        return totals.Series(end=end, counts=content) if periods else None

    slots = [draw_period(1) for _ in range(totals.SLOT_COUNT)]
    half_hours = [draw_period(6) for _ in range(totals.HALF_HOUR_COUNT)]
    days = [draw_period(288) for _ in range(totals.DAY_COUNT)]
    contributions = [_create_contribution(client_id) for client_id in keys]
    contributors = [
        SimpleNamespace(client_id=client_id, flagged=False, incidents=()) for client_id in keys
    ]
    rounds, names = [], ()
    with tempfile.TemporaryDirectory() as directory:
        cache = ReconciliationCache(Path(directory))
        for end in range(FIRST_SLOT, FIRST_SLOT + round_count):
            sent = {
                client_id: totals.ControlTotals(
                    member_keys=np.array([*keys.values()], "<u4").tobytes(),
                    complete_days=end // 288,
                    slots=create_series(slots, bank, end),
                    late_share=0.0,
                    half_hours=create_series(half_hours, bank, end // 6),
                    days=create_series(days * bool(half_hours or end % 288 == 0), bank, end // 288),
                )
                for bank, client_id in enumerate(keys)
            }
            times = [time.perf_counter()]
            cache.start_round(names)
            scored = cache.add_scores(contributions, sent)
            times.append(time.perf_counter())
            files = cache.encode_round(end - FIRST_SLOT + 1, contributors, enrollments)
            times.append(time.perf_counter())
            cache.finish_round()
            times.append(time.perf_counter())
            names = files.head.record_names
            size = Path(directory, names[-1]).write_bytes(files.contents[names[-1]])
            rounds.append((*np.diff(times).tolist(), times[-1] - times[0], size / 1e6))
            slots, half_hours = [*slots[1:], draw_period(1)], []
        assert all(each.evidence["reconciliation"].intervals[0].scores for each in scored)
        started_at = time.perf_counter()
        assert not ReconciliationCache(Path(directory)).start_round(names)
        takeover_seconds = time.perf_counter() - started_at
    columns = ("scoring_seconds", "encoding_seconds", "advancing_seconds", "seconds", "stored_mb")
    return {
        "bytes_per_member": round(len(msgspec.msgpack.encode(sent["bank-0000"])) / bank_count, 2),
        **{
            name: {
                "median": round(statistics.median(values[1:]), 3),
                "max": round(max(values[1:]), 3),
                "with_history": round(values[0], 3),
            }
            for name, values in zip(columns, zip(*rounds, strict=True), strict=True)
        },
        "takeover": {"replayed_rounds": len(names), "seconds": round(takeover_seconds, 2)},
    }


def measure_bank(row_count: int, member_count: int = 1000) -> dict:
    """Count 28 days of `row_count` rows. Only the four columns that totals read are allocated."""
    rng, end_time = np.random.default_rng(0), FIRST_SLOT * 300.0
    codes = [f"B{index}" for index in range(member_count)]
    others, is_debit = rng.integers(member_count, size=10**6), rng.random(10**6) < 0.5
    columns = {
        "timestamp": np.linspace(end_time - 28 * 86_400, end_time, row_count),
        "src_bank": np.resize((others * ~is_debit).astype(np.uint16), row_count),
        "dst_bank": np.resize((others * is_debit).astype(np.uint16), row_count),
        "channel": np.resize(rng.integers(1, 3, 10**6, np.uint8), row_count),
    }
    bounds = np.linspace(0, row_count, 28 * 288 + 1).astype(int).tolist()
    parts = tuple(TransferPart("", str(start), start, stop) for start, stop in pairwise(bounds))
    graph = SimpleNamespace(
        transfer_parts=parts[:-1],
        new_row_start=parts[-1].start,
        bank_codes=codes,
        time_kind="instant",
        has_column=columns.__contains__,
        slice_transfers=lambda start, stop, names: Transfers(
            np.arange(start, stop, dtype=np.uint32),
            None,
            None,
            **{name: columns[name][start:stop] for name in names},
        ),
    )
    members, timeline, seconds = {code: (code,) for code in codes}, None, {}
    for name, with_history in (("after_start", False), ("round", False), ("with_history", True)):
        started_at = time.perf_counter()
        timeline = build_timeline(graph, timeline)
        count_totals(
            graph, timeline, "B0", members, with_days=with_history, with_half_hours=with_history
        )
        seconds[name] = round(time.perf_counter() - started_at, 3)
        graph.transfer_parts = parts
    return {"row_count": row_count, "seconds": seconds}


def _create_contribution(client_id: str) -> Contribution:
    return Contribution(
        client_id=client_id,
        update_id="",
        update_digest="",
        base_version=0,
        graph_version="",
        account_count=1,
        snapshot=1,
        snapshot_id="",
        scores={},
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(),
    )
