"""AUPRC on the accounts that have no fraud label yet, after 98 days of weekly snapshots."""

from dataclasses import replace

import numpy as np
from sklearn.metrics import average_precision_score

from benchmarks.quality.late_labels.consortium import Consortium
from benchmarks.quality.late_labels.timeline import (
    BankTimeline,
    generate_product_timelines,
    pool_timelines,
)
from benchmarks.quality.trees import compute_tree_inputs, fit_trees
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT

LAST_DAY = 98


def generate_banks(seed: int, fraud_share: float = 0.02) -> list[BankTimeline]:
    """Return six banks, which are larger where fraud is rare."""
    return generate_product_timelines(
        LAST_DAY,
        bank_count=6,
        min_account_count=2000 if fraud_share > 0.01 else 12_000,
        size_ratio=4,
        fraud_share=fraud_share,
        seed=seed,
    )


def measure_method(method: str, fraud_share: float, seed: int) -> dict[str, float]:
    """Return the figures of `method`. Unless its name says otherwise, only fraud is labelled."""
    timelines = generate_banks(seed, fraud_share)
    if method == "trees":
        return evaluate_scores(timelines, predict_with_trees(timelines, seed))
    if method == "lagged_window":
        return evaluate_scores(timelines, _predict_from_lagged_window(timelines, seed))
    timelines = pool_timelines(timelines) if method == "uncut_graph" else timelines
    first_day = LAST_DAY if method.startswith("first_snapshot") else 28
    options = {
        "is_dated": not method.endswith("undated"),
        "has_legitimate_labels": method == "full_labels",
    }
    consortium = Consortium([each.build_snapshot(first_day, **options) for each in timelines], seed)
    consortium.replay_days(timelines, range(first_day + 7, LAST_DAY + 1, 7), **options)
    consortium.run_rounds(CONVERGENCE_ROUND_COUNT)
    figures = evaluate_scores(timelines, consortium.predict_fraud())
    return figures | {"validation": consortium.get_validation_auprc()}


def evaluate_scores(timelines: list[BankTimeline], scores: np.ndarray) -> dict[str, float]:
    """Return the pooled AUPRC of `scores`, and their sum over the number of fraud accounts."""
    outcomes = np.concatenate([each.get_outcomes(LAST_DAY) for each in timelines])
    outcomes, scores = outcomes[outcomes >= 0], scores[outcomes >= 0]
    return {
        "auprc": average_precision_score(outcomes, scores),
        "predicted_over_actual": float(scores.sum() / outcomes.sum()),
    }


def predict_with_trees(timelines: list[BankTimeline], seed: int) -> np.ndarray:
    """Return the scores of pooled trees that learn from four earlier windows.

    Their inputs include nearby labels as of each window. Fraud is what was labelled within the next
    28 days, and accounts that were labelled later still are left out.
    """

    def compute_inputs(day: int) -> np.ndarray:
        graphs = (each.build_snapshot(day) for each in timelines)
        return np.concatenate(
            [compute_tree_inputs(each, "aggregates_and_labels") for each in graphs]
        )

    rows, labels, generator = [], [], np.random.default_rng(seed)
    for day in range(28, LAST_DAY - 27, 14):
        soon, ever = (
            np.concatenate([each.get_later_labels(day, delay) for each in timelines])
            for delay in (28, LAST_DAY - day)
        )
        is_kept = (soon == 1) | (ever == 0) & (generator.random(len(ever)) * len(ever) < 25_000)
        rows.append(compute_inputs(day)[is_kept])
        labels.append(soon[is_kept])
    classifier = fit_trees(np.concatenate(rows), np.concatenate(labels), seed)
    return classifier.predict_proba(compute_inputs(LAST_DAY))[:, 1]


def _predict_from_lagged_window(timelines: list[BankTimeline], seed: int) -> np.ndarray:
    """Return the scores of the design that lost: training only on the window of 42 days ago."""
    consortium = Consortium([each.build_snapshot(LAST_DAY - 42) for each in timelines], seed)
    cutoffs = [each.cohort_time for each in consortium.examples]
    consortium.replay_days(timelines, [LAST_DAY])
    for index, (examples, cutoff) in enumerate(zip(consortium.examples, cutoffs, strict=True)):
        segments = [
            each.remove_examples(each.examples["cutoff"] != cutoff) for each in examples.segments
        ]
        consortium.examples[index] = replace(examples, segments=tuple(segments))
    consortium.run_rounds(CONVERGENCE_ROUND_COUNT)
    return consortium.predict_fraud()
