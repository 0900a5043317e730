"""How soon a new fraud pattern reaches the other banks, and how long it is remembered."""

import numpy as np
import polars as pl

from benchmarks.quality.late_labels.consortium import Consortium
from benchmarks.quality.late_labels.timeline import (
    DAY,
    BankTimeline,
    generate_product_timelines,
    pool_timelines,
)
from fedspectra.learning import predict_scores

_MAX_ROUND_COUNT = 40
_PROBE_DAY = 98


class RecallProbe:
    """Banks without any label of the pattern, whose accounts of it get one within 14 days."""

    def __init__(self, timelines: list[BankTimeline]) -> None:
        self._graphs = [each.build_snapshot(_PROBE_DAY) for each in timelines]
        self._labels = np.concatenate([each.get_later_labels(_PROBE_DAY, 28) for each in timelines])
        self._has_pattern = np.concatenate([each.accounts["pattern"] for each in timelines]) == 1

    def measure_recall(self, consortium: Consortium) -> float:
        """Return the pattern's recall with one alert per fraud label of the next 28 days."""
        arguments = (consortium.parameters, consortium.model)
        scores = np.concatenate([predict_scores(each, *arguments)[:, 1] for each in self._graphs])
        threshold = np.sort(scores[self._labels >= 0])[-np.count_nonzero(self._labels == 1)]
        return float(np.mean(scores[self._has_pattern] >= threshold))


def measure_spread(source: str, is_pooled: bool, seed: int) -> dict[str, float]:
    """Return the rounds to 50% recall after the labels of a pattern arrive at the `source` banks.

    Those are the 10 smallest of 40, or the 3 largest. Pooled training has the uncut graph.
    """
    timelines = generate_product_timelines(
        126, bank_count=40, min_account_count=1000, size_ratio=20, seed=seed
    )
    timelines.sort(key=lambda each: len(each.accounts))
    indices = range(10) if source == "small" else range(37, 40)
    trained = [
        keep_pattern(each, 77, 105 * (index in indices)) for index, each in enumerate(timelines)
    ]
    probed = [
        keep_pattern(each, _PROBE_DAY, (_PROBE_DAY + 14) * (index not in indices))
        for index, each in enumerate(timelines)
    ]
    if is_pooled:
        trained, probed = pool_timelines(trained), pool_timelines(probed)
    consortium = Consortium([each.build_snapshot(42) for each in trained], seed)
    consortium.replay_days(trained, range(49, 78, 7))
    consortium.run_rounds(30)
    consortium.replay_days(trained, range(84, 106, 7))
    probe = RecallProbe(probed)
    recalls = [probe.measure_recall(consortium)]
    while recalls[-1] < 0.5 and len(recalls) <= _MAX_ROUND_COUNT:
        consortium.run_rounds(1)
        recalls.append(probe.measure_recall(consortium))
    return {"rounds": len(recalls) - 1, "initial_recall": recalls[0], "recall": recalls[-1]}


def measure_memory(seed: int) -> dict[str, float]:
    """Return a pattern's peak recall, and its recall 288 rounds after its transfers expired."""
    timelines = generate_product_timelines(
        140, bank_count=8, min_account_count=2500, size_ratio=2, seed=seed
    )
    trained = [keep_pattern(each, 77, 105) for each in timelines[:4]]
    probe = RecallProbe([keep_pattern(each, _PROBE_DAY, _PROBE_DAY + 14) for each in timelines[4:]])
    consortium, recalls = Consortium([each.build_snapshot(56) for each in trained], seed), []
    for day in range(63, 141, 7):
        consortium.replay_days(trained, [day])
        consortium.run_rounds(8)
        recalls.append(probe.measure_recall(consortium))
    consortium.run_rounds(288)
    recall = probe.measure_recall(consortium)
    return {
        "initial_recall": recalls[2],
        "peak": max(recalls),
        "share_of_peak": recall / max(recalls),
    }


def keep_pattern(timeline: BankTimeline, first_day: float, last_day: float) -> BankTimeline:
    """Return `timeline` with only the pattern's accounts that are labelled between those days."""
    days = (pl.col("labelled_at") - timeline.epoch) / DAY
    return timeline.remove_accounts(
        (pl.col("pattern") == 1) & ~days.is_between(first_day, last_day)
    )
