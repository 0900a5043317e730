"""The reported measures, from the rows of `replay_trial`."""

import polars as pl

IS_HEALTHY = pl.col("rate") == 0
IS_FIRST = ~IS_HEALTHY & (pl.col("affected_count") == 1)
IS_STEP = pl.col("timing") != "ramp"
"""A ramp's first snapshot has only a fraction of its rate, so ramps are reported apart."""
FLAGGED = pl.col("flagged")
MEASURES = {
    "false_flags": (FLAGGED, IS_HEALTHY),
    "false_flags_in_any_round": (FLAGGED | pl.col("first_round_flagged"), IS_HEALTHY),
    "false_flags_in_events": (FLAGGED, IS_HEALTHY & pl.col("event").is_not_null()),
    "recall_with_history": (
        FLAGGED,
        IS_FIRST & IS_STEP & pl.col("has_history") & (pl.col("rate") >= 0.1),
    ),
    "recall_without_history": (
        FLAGGED,
        IS_FIRST & ~pl.col("has_history") & (pl.col("rate") >= 0.2),
    ),
    "recall_first_snapshot": (FLAGGED, IS_FIRST & IS_STEP),
    "recall_any_snapshot": (pl.col("is_detected"), IS_FIRST & IS_STEP),
    "recall_every_snapshot": (FLAGGED, ~IS_HEALTHY & IS_STEP),
    "recall_of_ramps": (pl.col("is_detected"), IS_FIRST & ~IS_STEP),
    "healthy_trust": (pl.col("trust"), IS_HEALTHY),
    "restored_after_one": (~FLAGGED, (pl.col("affected_count") > 0) & (pl.col("clean_count") == 1)),
    "restored_after_three": (
        ~FLAGGED,
        (pl.col("affected_count") > 0) & (pl.col("clean_count") == 3),
    ),
    "correct_kind": (pl.col("is_kind_correct"), ~IS_HEALTHY & FLAGGED),
    "snapshots_to_detect": (pl.col("detection_count"), IS_FIRST & IS_STEP & pl.col("is_detected")),
}
BANK = ("source", "bank")


def add_detection_columns(rows):
    """Add whether each bank's fault is ever flagged, and after how many affected snapshots."""
    count = pl.col("affected_count").filter(~IS_HEALTHY & FLAGGED).min().over(*BANK, "trial")
    return rows.with_columns(detection_count=count, is_detected=count.is_not_null())


def estimate_mean(rows, value, condition):
    """Return `[mean, half-width of the 95% interval]`, with the banks as independent units."""
    banks = (
        rows.filter(condition)
        .group_by(BANK)
        .agg(total=value.cast(pl.Float64).sum(), count=pl.len())
    )
    if banks.is_empty():
        return None
    mean = banks["total"].sum() / banks["count"].sum()
    error = ((banks["total"] - mean * banks["count"]) ** 2).sum() ** 0.5 / banks["count"].sum()
    return [round(mean, 4), round(1.96 * error, 4)]


def summarize_rows(rows):
    """Return every measure."""
    summary = {name: estimate_mean(rows, *measure) for name, measure in MEASURES.items()}
    summary["largest_flagged_weight_ratio"] = rows.filter(FLAGGED)["weight_ratio"].max()
    return summary


def tabulate_recall(rows):
    """Return the recall in the first affected snapshot, in percent, by mode, history and rate."""
    column = pl.format(
        "{} {}", pl.when("has_history").then(pl.lit("later")).otherwise(pl.lit("start")), "rate"
    )
    return (
        rows.filter(IS_FIRST & IS_STEP)
        .sort("has_history", "rate")
        .group_by("mode", column.alias("column"), maintain_order=True)
        .agg((100 * FLAGGED.mean()).round().cast(pl.Int64))
        .pivot("column", index="mode")
        .sort("mode")
    )
