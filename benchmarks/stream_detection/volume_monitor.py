"""The baseline: the volume, freshness and uniqueness checks of a data observability product."""

import numpy as np
import polars as pl

from benchmarks.stream_detection.feeds import Feed
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

STEPS_PER_HOUR = 12
SETTINGS = {
    "usual defaults": {"volume": 3, "freshness": 13, "repeated_ids": 1},
    **{
        f"volume drop of {deviation}": {
            "volume_drop": deviation,
            "freshness": 24,
            "repeated_keys": 1,
        }
        for deviation in (4, 6, 9, 14, np.inf)
    },
}
"""Thresholds by check, from the most false alarms to the fewest."""


def score_volume_monitor(feed: Feed) -> dict[str, np.ndarray]:
    """Return each check's score after each step.

    `volume` is the z-score of the last full hour's row count against that hour of earlier days.
    `freshness` counts the steps without rows. The others count a part's repeated keys.
    """
    rows, steps = feed.transfers, np.arange(feed.step_count + 1)
    part_counts = np.bincount(rows["step"].to_numpy(), minlength=len(steps))
    scores = {"freshness": steps - np.maximum.accumulate(steps * (part_counts > 0))}
    if "transfer_id" in rows.columns:
        keys = {
            "repeated_ids": ["transfer_id"],
            "repeated_keys": ["transfer_id", "src", "dst", "timestamp"],
        }
        for name, columns in keys.items():
            repeated = rows.filter(~pl.struct(columns).hash().is_first_distinct())["step"]
            scores[name] = np.bincount(repeated.to_numpy(), minlength=len(steps)) * (steps > 0)
    times = rows["timestamp"][: int(part_counts[0])].drop_nulls().to_numpy()
    if np.any(times % 86_400) and feed.start_time - np.median(times) > 2 * 86_400:
        ages = ((feed.start_time - times) // SLOT_SECONDS).clip(0, 40 * SLOTS_PER_DAY).astype(int)
        counts = np.concatenate([np.bincount(ages)[::-1], part_counts[1:]])
        hourly_counts = np.convolve(counts, np.ones(STEPS_PER_HOUR))
        deviations = np.zeros(len(steps))
        for step in steps[::STEPS_PER_HOUR]:
            index = len(counts) - len(steps) + step
            earlier = hourly_counts[index - SLOTS_PER_DAY : STEPS_PER_HOUR : -SLOTS_PER_DAY]
            deviation = (hourly_counts[index] - earlier.mean()) / max(earlier.std(ddof=1), 1)
            deviations[step : step + STEPS_PER_HOUR] = deviation
        scores |= {"volume": np.abs(deviations), "volume_drop": -deviations}
    return scores


def flag_steps(scores: dict[str, np.ndarray], thresholds: dict[str, float]) -> np.ndarray:
    """Return whether any check is at its threshold after each step."""
    return np.any([scores[name] >= thresholds[name] for name in scores.keys() & thresholds], axis=0)
