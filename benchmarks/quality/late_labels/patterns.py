"""How soon a new fraud pattern reaches the other banks, and how long it is remembered."""

from dataclasses import replace

import numpy as np
import polars as pl

from benchmarks.quality.late_labels.consortium import Consortium
from benchmarks.quality.late_labels.timeline import BankTimeline
from benchmarks.quality.late_labels.tuning_ledger import LedgerSettings, generate_timelines
from fedspectra.learning import predict_scores

_MAX_ROUND_COUNT = 40


class RecallProbe:
    """Banks that never train, whose accounts of the new pattern have no label yet."""

    def __init__(self, seed: int, is_pooled: bool = False) -> None:
        settings = LedgerSettings(
            (2000,) * 6,
            28,
            pattern_banks=(0, 1, 2),
            pattern_days=(0, 16),
            pattern_share=0.7,
            seed=seed,
        )
        timelines = generate_timelines(settings)
        labelled_at = pl.when(pattern=1).then(np.inf).otherwise("labelled_at")
        timelines = [
            replace(each, accounts=each.accounts.with_columns(labelled_at=labelled_at))
            for each in (pool_timelines(timelines) if is_pooled else timelines)
        ]
        self._graphs = [each.build_snapshot(28) for each in timelines]
        self._outcomes = np.concatenate([each.get_outcomes(28) for each in timelines])
        self._has_pattern = np.concatenate([each.accounts["pattern"] for each in timelines]) == 1

    def measure_recall(self, consortium: Consortium) -> float:
        """Return the pattern's recall with one alert per unlabelled fraud account."""
        arguments = (consortium.parameters, consortium.model)
        scores = np.concatenate([predict_scores(each, *arguments)[:, 1] for each in self._graphs])
        threshold = np.sort(scores[self._outcomes >= 0])[-np.count_nonzero(self._outcomes == 1)]
        return float(np.mean(scores[self._has_pattern] >= threshold))


def pool_timelines(timelines: list[BankTimeline]) -> list[BankTimeline]:
    """Return one bank that has the uncut graph of `timelines`."""
    accounts = pl.concat(each.accounts for each in timelines)
    transfers = pl.concat(each.transfers for each in timelines).unique().sort("timestamp")
    return [BankTimeline(accounts, transfers, timelines[0].epoch)]


def measure_spread(source: str, is_pooled: bool, bank_count: int, seed: int) -> dict[str, float]:
    """Return the rounds to 50% recall after the labels of a pattern arrive at the `source` banks.

    Those are the smallest quarter, or the largest 7.5%. Pooled training has one uncut graph.
    """
    indices = (
        range(bank_count // 4) if source == "small" else range(bank_count * 37 // 40, bank_count)
    )
    sizes = tuple(np.geomspace(500, 10_000, bank_count).astype(int))
    timelines = generate_timelines(
        LedgerSettings(sizes, 84, pattern_banks=tuple(indices), pattern_days=(42, 84), seed=seed)
    )
    timelines = pool_timelines(timelines) if is_pooled else timelines
    consortium = Consortium([each.build_snapshot(28) for each in timelines], seed)
    consortium.replay_days(timelines, range(35, 57, 7))
    consortium.run_rounds(30)
    consortium.replay_days(timelines, range(63, 85, 7))
    probe, round_count = RecallProbe(seed + 1, is_pooled), 0
    while (recall := probe.measure_recall(consortium)) < 0.5 and round_count < _MAX_ROUND_COUNT:
        consortium.run_rounds(1)
        round_count += 1
    return {"rounds": round_count, "recall": recall}


def measure_memory(round_count: int, seed: int) -> dict[str, float]:
    """Return a pattern's peak recall, and that `round_count` rounds after its transfers expired."""
    settings = LedgerSettings(
        (2000,) * 4, 112, pattern_banks=(0, 1), pattern_days=(14, 42), seed=seed
    )
    timelines, probe = generate_timelines(settings), RecallProbe(seed + 1)
    consortium, recalls = Consortium([each.build_snapshot(28) for each in timelines], seed), []
    for day in range(35, 113, 7):
        consortium.replay_days(timelines, [day])
        consortium.run_rounds(8)
        recalls.append(probe.measure_recall(consortium))
    consortium.run_rounds(round_count)
    recall = probe.measure_recall(consortium)
    return {"peak": max(recalls), "recall": recall, "share_of_peak": recall / max(recalls)}
