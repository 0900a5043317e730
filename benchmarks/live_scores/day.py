"""Parts in quick succession, beside rounds, passes, a repair and once a `predict`.

From the third part on, 30% of the rows are copies. The real detector flags that, and the client
repairs it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.live_scores.feed import PartFeed
from benchmarks.live_scores.roofline import compute_roofline
from benchmarks.live_scores.running_bank import CLIENT_SETTINGS, run_bank
from fedspectra.client.scoring.directory import SHARD_COUNT

_PEAK_ROW_COUNT = 2_400_000
_HEALTHY_PART_COUNT = 2
_PREDICT_PART_INDEX = 30


def measure_day(
    feed: PartFeed,
    part_count: int,
    round_interval: float,
    pause_seconds: float,
    *,
    is_last: bool = True,
) -> dict:
    """Deliver `part_count` more parts, and return the figures of all parts so far.

    Each part comes `pause_seconds` after the scores of the one before.
    If `is_last`, a `predict`, an `explain`, a corrected part and a peak part follow.
    """
    first_index, launched_at = feed.count_delivered_parts(), time.monotonic()
    with (
        run_cluster(feed.dataset, CLIENT_SETTINGS, round_interval) as config_path,
        run_bank(feed, config_path) as bank,
        ThreadPoolExecutor(1) as pool,
    ):
        is_new_round = pl.col("stage").str.ends_with("round") & (pl.col("at") > launched_at)
        bank.wait_until(lambda: len(bank.read_durations().filter(is_new_round)))
        if part_count == 0:
            return {"peak_anonymous_gib": bank.peak_anonymous_gib}
        is_new_epoch = (pl.col("stage") == "epoch_start") & (pl.col("at") > launched_at)
        bank.wait_until(lambda: len(bank.read_durations().filter(is_new_epoch)) > 1)
        bank.time_pass(*bank.read_durations().filter(is_new_epoch).select("version", "at").row(1))
        started_at, start_position, prediction = time.monotonic(), bank.read_position(), None
        for index in range(first_index, first_index + part_count):
            time.sleep(pause_seconds)
            if index == _PREDICT_PART_INDEX:
                output = ("--output", bank.directory / "all.parquet")
                prediction = pool.submit(bank.time_command, "predict_all", "predict", *output)
            scores = bank.time_part("part", has_duplicates=index >= _HEALTHY_PART_COUNT)
        shard_rate = (bank.read_position() - start_position) / (time.monotonic() - started_at)
        if prediction:
            prediction.result()
        result = {"pass_minutes": SHARD_COUNT / shard_rate / 60 if shard_rate else None}
        if is_last:
            result["difference_from_predict"] = bank.compare_with_predict(scores)
            account_id = scores.top_k(1, by="score")["account_id"][0]
            bank.time_command("explain", "explain", "--", account_id)
            bank.time_correction()
            time.sleep(round_interval)
            bank.time_part("peak_part", row_count=_PEAK_ROW_COUNT)
    if is_last:
        result |= compute_roofline(config_path.parent / "state", scores["account_id"])
    durations = bank.read_durations()
    return result | {
        "count_median_p99_max_s": _summarize_durations(durations),
        "slowest_part_timeline": _describe_slowest_part(
            durations.filter(pl.col("at") > launched_at)
        ),
        "part_seconds": durations.filter(stage="part")["seconds"].to_list(),
        "pass_seconds": durations.filter(stage="pass")["seconds"].to_list(),
        "peak_anonymous_gib": bank.peak_anonymous_gib,
    }


def _describe_slowest_part(durations: pl.DataFrame) -> list[str]:
    """Return each long stage that overlaps the slowest part, with its start and end after that."""
    _, at, seconds, _ = durations.filter(stage="part").top_k(1, by="seconds").row(0)
    stages = durations.select("stage", start=pl.col("at") - at, length="seconds").sort("start")
    return [
        f"{stage} {start:.1f} {start + length:.1f}"
        for stage, start, length in stages.rows()
        if start < seconds and start + length > 0 and length > seconds / 20
    ]


def _summarize_durations(durations: pl.DataFrame) -> dict[str, list[float]]:
    """Summarize each stage since the first part, and the parts and rounds without `predict`."""
    durations = durations.filter(pl.col("at") >= pl.col("at").filter(stage="part").min())
    for start, length in durations.filter(stage="predict_all").select("at", "seconds").rows():
        is_apart = (pl.col("at") > start + length) | (pl.col("at") + pl.col("seconds") < start)
        apart = durations.filter(is_apart, pl.col("stage").is_in(["part", "round"]))
        durations = pl.concat([durations, apart.with_columns(pl.col("stage") + "_without_predict")])
    seconds = pl.col("seconds")
    figures = [pl.len(), seconds.median(), seconds.quantile(0.99, "higher"), seconds.max()]
    return dict(
        durations.group_by("stage").agg(figures=pl.concat_list(figures)).sort("stage").rows()
    )
