"""Rejected repairs of a stream, and bounds: `python -m benchmarks.alternatives.stream_repair`.

Each knows the fault's true mechanism, rate and onset, and the row probabilities come from trees
that are trained on the true phantoms. journal/repair-streams.md has the results.
"""

import argparse
import json
from collections.abc import Callable, Iterator

import numpy as np
import polars as pl
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.model_selection import KFold, cross_val_predict

from benchmarks.quality.late_labels.timeline import DAY, BankTimeline
from benchmarks.repair.delivery import LAST_DAY, Case, build_window
from benchmarks.repair.streams import DATASETS, compute_auprc, prepare_consortium, train_model
from fedspectra.graph.build import build_graph
from fedspectra.learning import predict_scores
from fedspectra.protocol.update import ModelVersion

_FAULTS = ("uniform_phantom", "random_drop", "join_fanout", "wrong_join", "lost_shard")
_RATE = 0.4
_DAY_COUNT = 7
_DRAW_COUNT = 8

Designs = Iterator[tuple[str, np.ndarray]]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.alternatives.stream_repair")
    parser.add_argument("--quick", action="store_true", help="small banks and two faults")
    parser.add_argument("--dataset", choices=DATASETS, default=DATASETS[0])
    options, records = parser.parse_args(), []
    banks, version = prepare_consortium(options.dataset, 1, 1000 if options.quick else 16_000)
    for fault in _FAULTS[:2] if options.quick else _FAULTS:
        specialist = train_model(banks, case := Case(fault, _RATE, _DAY_COUNT), seed=1)
        for bank in banks:
            designs = _score_designs(bank, case, version, specialist)
            records += [(fault, name, compute_auprc(bank, scores)) for name, scores in designs]
    frame = pl.DataFrame(records, ["fault", "design", "auprc"], orient="row")
    table = frame.pivot("fault", index="design", aggregate_function="mean")
    print(json.dumps({"auprc": table.with_columns(pl.selectors.float().round(3)).to_dicts()}))


def _score_designs(
    bank: BankTimeline, case: Case, version: ModelVersion, specialist: ModelVersion
) -> Designs:
    accounts = bank.export_tables(LAST_DAY)[0]

    def score_rows(rows: pl.DataFrame, version: ModelVersion = version) -> np.ndarray:
        graph = build_graph(accounts, rows.select("src", "dst", "amount", "timestamp"))
        return predict_scores(graph, version.parameters, version.policy.model)[:, 1]

    clean, rows = (build_window(bank, each)[1] for each in (Case(), case))
    true_rows = rows.remove(pl.col("is_injected"))
    yield "clean", score_rows(clean)
    yield "no repair", (unrepaired := score_rows(rows))
    yield "model trained on the fault", score_rows(rows, specialist)
    yield "exactly the phantoms hidden", score_rows(true_rows)
    yield "and known pairs restored", score_rows(clean.join(true_rows, ["src", "dst"], "semi"))
    earlier = score_rows(build_window(bank, Case(), LAST_DAY - _DAY_COUNT)[1])
    yield "blended with the score at the onset", unrepaired**0.8 * earlier**0.2
    if rows["is_injected"].any():
        onset = bank.epoch + (LAST_DAY - _DAY_COUNT) * DAY
        probabilities = _predict_phantoms(rows, accounts["account_id"], onset)
        yield from _apply_probabilities(
            lambda is_kept: score_rows(rows.filter(is_kept)), probabilities
        )


def _apply_probabilities(
    score_kept_rows: Callable[[np.ndarray], np.ndarray], probabilities: np.ndarray
) -> Designs:
    for limit in (0.5, 0.7, 0.9):
        yield f"hidden from {limit}", score_kept_rows(probabilities < limit)
    draws = np.random.default_rng(0).random((_DRAW_COUNT, len(probabilities)))
    mean = np.mean([score_kept_rows(probabilities < each) for each in draws], axis=0)
    yield "mean of sampled graphs", mean
    yield "that mean blended with no repair", mean * score_kept_rows(probabilities <= 1)


def _predict_phantoms(rows: pl.DataFrame, account_ids: pl.Series, onset: float) -> np.ndarray:
    """Return each row's phantom probability, from its pair's and its endpoints' history."""
    amount, is_old = pl.col("amount").log1p(), pl.col("timestamp") < onset
    rows = rows.with_columns(
        pair_size=pl.len().over(pl.min_horizontal("src", "dst"), pl.max_horizontal("src", "dst"))
    )
    is_trusted = is_old | (pl.col("pair_size") > 1)
    columns = [amount, pl.col("pair_size"), pl.len().over("src", "dst")]
    for end in ("src", "dst"):
        usual = (pl.len(), is_old.sum(), is_trusted.sum(), amount.filter(is_trusted).mean())
        columns += [pl.col(end).is_in(account_ids.implode()), *(each.over(end) for each in usual)]
    inputs = rows.select(each.alias(str(index)) for index, each in enumerate(columns)).to_numpy()
    is_new, probabilities = rows["timestamp"].to_numpy() >= onset, np.zeros(rows.height)
    probabilities[is_new] = cross_val_predict(
        HistGradientBoostingClassifier(learning_rate=0.2, max_iter=40, random_state=0),
        inputs[is_new],
        rows["is_injected"].to_numpy()[is_new],
        cv=KFold(2, shuffle=True, random_state=0),
        method="predict_proba",
    )[:, 1]
    return probabilities


if __name__ == "__main__":
    main()
