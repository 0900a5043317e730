"""Rejected repairs of a stream: `python -m benchmarks.alternatives.stream_repair`.

Each knows the fault's true kind, rate and onset, and the row probabilities come from trees that are
trained on the true phantoms. So each is an upper bound of its design. The rows have no ids or bank
codes. journal/repair-streams.md has the results.
"""

import argparse
import json
from collections.abc import Iterator

import numpy as np
import polars as pl
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.model_selection import cross_val_predict

from benchmarks.repair.streams import DAY_COUNT, Case, compute_auprc, iter_parts, prepare_consortium
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.learning import LinkScorer, predict_scores, train_update
from fedspectra.learning.examples import Examples, advance_examples
from fedspectra.protocol.tensors import Tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.simulation.dataset import Bank
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault

_MODES = ("uniform_phantom", "random_drop", "join_fanout", "wrong_join", "dropped_partition")
_RATE = 0.4
_WINDOW_DAY_COUNT = 28
_DRAW_COUNT = 8


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.alternatives.stream_repair")
    parser.add_argument("--quick", action="store_true", help="one small consortium and two faults")
    is_quick = parser.parse_args().quick
    records = []
    for seed in range(10, 11 if is_quick else 12):
        banks, version = prepare_consortium(seed, 3000 if is_quick else 30_000)
        control = _fine_tune(banks, version, None)
        for mode in _MODES[:2] if is_quick else _MODES:
            specialist = _fine_tune(banks, version, Fault(mode, _RATE))
            for bank in banks:
                designs = _score_designs(bank, version, Fault(mode, _RATE), control, specialist)
                records += [(mode, name, compute_auprc(bank, scores)) for name, scores in designs]
    frame = pl.DataFrame(records, ["fault", "design", "auprc"], orient="row")
    table = frame.pivot("fault", index="design", aggregate_function="mean")
    print(json.dumps({"auprc": table.with_columns(pl.selectors.float().round(3)).to_dicts()}))


def _read_rows(bank: Bank, fault: Fault | None) -> pl.DataFrame:
    parts = iter_parts(bank, Case(fault, DAY_COUNT, has_all_columns=False))
    return pl.concat(rows.with_columns(day=day) for day, rows in parts)


def _fine_tune(banks: list[Bank], version: ModelVersion, fault: Fault | None) -> Tensors:
    """Continue training on examples whose last days have `fault`, and average the last rounds."""
    policy, inputs = version.policy, []
    for bank in banks:
        rows, examples, graph = _read_rows(bank, None), Examples(), None
        accounts = bank.snapshots[0].accounts
        for day in range(-2 * DAY_COUNT, 1, 2):
            old, new = (
                rows.filter(pl.col("day").is_between(*days, closed="right")).drop("is_injected")
                for days in ((-_WINDOW_DAY_COUNT, day - DAY_COUNT), (day - DAY_COUNT, day))
            )
            new = inject_fault(new, accounts["account_id"], fault, -day) if fault else new
            is_known = (pl.col("labelled_at") <= new["timestamp"].max()).fill_null(True)
            known = accounts.with_columns(pl.when(is_known).then(pl.col("label", "labelled_at")))
            previous, graph = graph, build_graph(known, pl.concat([old, new]))
            examples = advance_examples(examples, graph, previous, policy.model)
        inputs.append((graph, examples))
    history = [version.parameters]
    for seed in range(20):
        base = history[-1]
        deltas = [
            train_update(graph, base, policy.model, policy.training, seed, examples).delta
            for graph, examples in inputs
        ]
        history.append({name: base[name] + step for name, step in _average(deltas).items()})
    return _average(history[-10:])


def _average(tensors: list[Tensors]) -> Tensors:
    return {name: np.mean([each[name] for each in tensors], axis=0) for name in tensors[0]}


def _score_designs(
    bank: Bank, version: ModelVersion, fault: Fault, parameters: Tensors, specialist: Tensors
) -> Iterator[tuple[str, np.ndarray]]:
    accounts, model = bank.snapshots[-1].accounts, version.policy.model

    def score_rows(rows: pl.DataFrame) -> np.ndarray:
        return predict_scores(build_graph(accounts, rows), parameters, model)[:, 1]

    is_current, all_rows = pl.col("day") > DAY_COUNT - _WINDOW_DAY_COUNT, _read_rows(bank, fault)
    rows, clean = all_rows.filter(is_current), _read_rows(bank, None).filter(is_current)
    graph = build_graph(accounts, rows)
    yield "clean", score_rows(clean)
    yield "no repair", (unrepaired := score_rows(rows))
    yield "model trained on the fault", predict_scores(graph, specialist, model)[:, 1]
    yield "expired rows kept", score_rows(all_rows)
    if FAULT_KINDS_BY_MODE[fault.mode] == ("drop",):
        moved = all_rows.filter(~is_current).sample(fraction=_RATE, seed=0)
        moved = moved.with_columns(pl.col("timestamp") + _WINDOW_DAY_COUNT * 86_400)
        yield "expired rows moved into the gap", score_rows(pl.concat([rows, moved]))
        recurring = moved.join(rows, ["src", "dst"], how="semi")
        yield "the same for recurring pairs", score_rows(pl.concat([rows, recurring]))
        repeats = rows.filter(pl.col("day") > 0).sample(fraction=_RATE / (1 - _RATE), seed=0)
        repeats = repeats.with_columns(pl.col("timestamp").shuffle(0))
        yield "remaining rows weighted up", score_rows(pl.concat([rows, repeats]))
    else:
        probabilities = _predict_phantoms(graph, rows, LinkScorer(graph, parameters, model))
        yield "hidden from 0.5", (pruned := score_rows(rows.filter(probabilities < 0.5)))
        yield "hidden from 0.9", score_rows(rows.filter(probabilities < 0.9))
        yield "both scores averaged", np.sqrt(pruned * unrepaired)
        draws = np.random.default_rng(0).random((_DRAW_COUNT, rows.height))
        yield "row weights", sum(score_rows(rows.filter(probabilities < each)) for each in draws)
        yield "true phantoms hidden", score_rows(rows.filter(~pl.col("is_injected")))
    for degrees in (graph.out_degree, graph.in_degree):
        degrees[:] = np.rint(degrees * (clean.height / rows.height))
    yield "degrees rescaled", predict_scores(graph, parameters, model)[:, 1]


def _predict_phantoms(graph: Graph, rows: pl.DataFrame, scorer: LinkScorer) -> np.ndarray:
    transfers, amount = graph.slice_transfers(0, rows.height), pl.col("amount").abs().log1p()
    columns = rows.select(
        amount,
        pair_size=pl.len().over(pl.min_horizontal("src", "dst"), pl.max_horizontal("src", "dst")),
        **{end: amount - amount.mean().over(end) for end in ("src", "dst")},
    )
    payers, payees = map(scorer.embed_nodes, (transfers.src, transfers.dst))
    inputs = [columns.to_numpy(), (payers[:, 0] * payees[:, 1]).sum(axis=1)]
    for nodes in (transfers.src, transfers.dst):
        inputs += [graph.out_degree[nodes], graph.in_degree[nodes], graph.account_rows[nodes] < 0]
    is_new, probabilities = rows["day"].to_numpy() > 0, np.zeros(rows.height)
    probabilities[is_new] = cross_val_predict(
        HistGradientBoostingClassifier(max_iter=50, random_state=0),
        np.column_stack(inputs)[is_new],
        rows["is_injected"].to_numpy()[is_new],
        cv=2,
        method="predict_proba",
    )[:, 1]
    return probabilities


if __name__ == "__main__":
    main()
