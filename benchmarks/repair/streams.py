"""Recovery on a stream with late labels, through the bank's own stores and the real detector."""

import itertools
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
from sklearn.metrics import average_precision_score

from fedspectra.client.config import ClientConfig
from fedspectra.client.examples import exclude_incidents
from fedspectra.client.repairs import Repairer
from fedspectra.client.scored_graphs import ScoredGraph, ScoredGraphs
from fedspectra.client.updates import create_report
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.learning import (
    adapt_parameters,
    create_initial_parameters,
    predict_scores,
    train_update,
)
from fedspectra.learning.examples import Examples, advance_examples
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import ROW_FAULT_KINDS
from fedspectra.protocol.update import ModelVersion
from fedspectra.simulation.dataset import Bank
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import generate_consortium
from fedspectra.simulation.generation.settings import DAY_SECONDS, STREAM_DEFAULTS
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault
from fedspectra.tables import BankSource
from fedspectra.weighting import create_initial_state, weigh_round

DAY_COUNT = 7
_PARTS_PER_DAY = 4
_ROUND_COUNT = 40
_WINDOW_DAY_COUNT = 28
_DURATIONS_AND_RATES = ((7, 0.3), (3, 0.5), (1, 0.5), (5, 0.2))
_BASIC_COLUMNS = ["src", "dst", "amount", "timestamp"]


@dataclass(frozen=True)
class Case:
    """A `fault` in the last `day_count` days. A given `incident` replaces the detector's."""

    fault: Fault | None = None
    day_count: int = 0
    has_all_columns: bool = True
    incident: Incident | None = None


def prepare_consortium(seed: int, account_count: int) -> tuple[list[Bank], ModelVersion]:
    """Return clean banks with a snapshot per day, and a model trained on their first windows."""
    settings = replace(
        STREAM_DEFAULTS,
        bank_count=len(_DURATIONS_AND_RATES),
        min_account_count=account_count,
        size_ratio=1,
        snapshot_count=DAY_COUNT + 1,
        step_share=1 / _WINDOW_DAY_COUNT,
        messiness=0.5,
        faults=FaultSettings(corrupted_share=0),
        seed=seed,
    )
    banks = list(generate_consortium(settings))
    graphs = [
        build_graph(bank.snapshots[0].accounts, bank.snapshots[0].transfers) for bank in banks
    ]
    policy = Policy(model=ModelSpec(feature_names=graphs[0].feature_names))
    examples = [advance_examples(Examples(), graph, None, policy.model) for graph in graphs]
    parameters = create_initial_parameters(policy.model, seed)
    steps = dict.fromkeys(parameters, 0.0)
    for index in range(_ROUND_COUNT):
        deltas = [
            train_update(graph, parameters, policy.model, policy.training, index, each).delta
            for graph, each in zip(graphs, examples, strict=True)
        ]
        for name, step in steps.items():
            mean = np.mean([delta[name] for delta in deltas], axis=0)
            steps[name] = policy.training.server_momentum * step + mean
        parameters = {name: parameters[name] + steps[name] for name in parameters}
    return banks, ModelVersion(1024, policy, parameters, None)


def measure_streams(seed: int, account_count: int, faults: Sequence[str] | None) -> list[dict]:
    """Return one record per bank and case."""
    banks, model_version = prepare_consortium(seed, account_count)
    records = []
    for bank, (day_count, rate) in zip(banks, _DURATIONS_AND_RATES, strict=True):
        clean = _run_case(bank, model_version, Case())["before"]
        for name, history, case in _list_cases(
            bank, faults or FAULT_KINDS_BY_MODE, day_count, rate
        ):
            fault = case.fault.mode if case.fault else "none"
            record = {
                "seed": seed,
                "case": name,
                "history": history,
                "fault": fault,
                "clean": clean,
            }
            records.append(record | _run_case(bank, model_version, case))
    return records


def _list_cases(
    bank: Bank, modes: Sequence[str], day_count: int, rate: float
) -> Iterator[tuple[str, str, Case]]:
    def create_incident(kind: str, **fields) -> Incident:
        return Incident(kind=kind, rate=rate, evidence={}, opened_version=1, **fields)

    for mode in modes:
        kinds, case = FAULT_KINDS_BY_MODE[mode], Case(Fault(mode, rate), day_count)
        if kinds[0] not in ROW_FAULT_KINDS:
            continue
        name = kinds[0] if len(kinds) == 1 else "mixture"
        cases = {"clean": case}
        if "phantom" in kinds or name == "mixture":
            # Only a comparison with other banks finds a fault that spans the history.
            incident = create_incident(kinds[0], first_snapshot=1)
            cases["none"] = replace(
                case, day_count=_WINDOW_DAY_COUNT + DAY_COUNT, incident=incident
            )
        for history, each in cases.items():
            yield name, history, each
            if "phantom" in kinds:
                yield name, f"{history}, no ids or bank codes", replace(each, has_all_columns=False)
    onset = int(bank.snapshots[-1 - day_count].due_at)
    for kind in ROW_FAULT_KINDS[:2]:
        incident = create_incident(kind, first_snapshot=2, started_at=onset)
        yield "healthy", "clean", Case(day_count=day_count, incident=incident)


def iter_parts(bank: Bank, case: Case) -> Iterator[tuple[int, pl.DataFrame]]:
    """Yield each part's day, which is at most 0 in the history, and rows with `is_injected`."""
    history = bank.snapshots[0]
    days = (pl.col("timestamp").cum_max() - history.due_at) // DAY_SECONDS + 1
    days = days.clip(1 - _WINDOW_DAY_COUNT, 0).cast(pl.Int64).alias("day")
    parts = [(day, rows) for (day,), rows in history.transfers.group_by(days, maintain_order=True)]
    for day, snapshot in enumerate(bank.snapshots[1:], 1):
        size = snapshot.transfers.height // _PARTS_PER_DAY + 1
        parts += [(day, rows) for rows in snapshot.transfers.iter_slices(size)]
    for seed, (day, rows) in enumerate(parts):
        rows = rows if case.has_all_columns else rows[_BASIC_COLUMNS]
        if case.fault and day > DAY_COUNT - case.day_count:
            account_ids = bank.snapshots[max(day, 0)].accounts["account_id"]
            yield day, inject_fault(rows, account_ids, case.fault, seed, mark_rows=True)
        else:
            yield day, rows.with_columns(is_injected=False)


def _run_case(bank: Bank, model_version: ModelVersion, case: Case) -> dict:
    """Deliver one part per round to a sliding window, and score the last one's accounts."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        roles = {role: role for role in ("src_bank", "dst_bank") if case.has_all_columns}
        source = BankSource(
            accounts=directory / "accounts.parquet", transfers=directory / "parts", columns=roles
        )
        config = ClientConfig(
            kit_directory=directory, state_directory=directory / "state", source=source
        )
        source.transfers.mkdir()
        graphs, state, is_injected = (
            ScoredGraphs(config.state_directory),
            create_initial_state(),
            {},
        )
        repairer = Repairer(graphs, config)
        for day, parts in itertools.groupby(iter_parts(bank, case), lambda part: part[0]):
            if day >= 0:
                bank.snapshots[day].accounts.write_parquet(source.accounts)
            for path in source.transfers.glob(f"{day:02}-*"):
                path.unlink()
            for index, (_, rows) in enumerate(parts):
                path = source.transfers / f"{day + _WINDOW_DAY_COUNT:02}-{index}.parquet"
                rows.drop("is_injected").write_parquet(path)
                is_injected[str(path)] = rows["is_injected"].to_numpy()
                # With a given incident, no detector needs more than a round per day.
                if day == 0 or (day > 0 and (not case.incident or index == _PARTS_PER_DAY - 1)):
                    graphs.ingest_snapshot(source, model_version)
                    model_version, state = _decide_round(graphs.current, model_version, state, case)
                    repairer.update_repair(model_version)
            graphs.compact_store()
        current = graphs.current
        snapshot = graphs.store.open_version(current.graph.snapshot_id)
        truth = np.concatenate([is_injected[part.name] for part in snapshot.transfer_parts])
        hidden = truth[current.graph.overlay.removed_rows if current.graph.overlay else []]
        return {
            "before": _score_graph(bank, snapshot, current, model_version),
            "after": _score_graph(bank, current.graph, current, model_version),
            "flagged": bool(model_version.entry.incidents),
            "injected_rows": int(truth.sum()),
            "hidden_rows": len(hidden),
            "hidden_true_rows": int(np.sum(~hidden)),
        }


def _decide_round(current: ScoredGraph, model_version: ModelVersion, state, case: Case):
    """Return the next version, which has the decision about `current`, and the detector's state."""
    contribution = Contribution(
        client_id="bank",
        update_id="",
        update_digest="",
        base_version=model_version.version,
        account_count=current.graph.account_count,
        update_norm=1.0,
        validation=ValidationMetrics(),
        **msgspec.structs.asdict(create_report(current, model_version.entry)),
    )
    weights = weigh_round([contribution], state, model_version.policy, model_version.version)
    (entry,) = weights.contributors
    if case.incident:
        entry = msgspec.structs.replace(entry, incidents=(case.incident,))
    return replace(model_version, version=model_version.version + 1, entry=entry), weights.state


def _score_graph(bank: Bank, graph: Graph, current: ScoredGraph, version: ModelVersion) -> float:
    """Return the AUPRC of the scores that `predict` gives `graph`."""
    examples, policy = exclude_incidents(current.derived.examples, version), version.policy
    adapted = adapt_parameters(graph, version.parameters, policy.model, policy.training, examples)
    return compute_auprc(bank, predict_scores(graph, adapted, policy.model, None, examples)[:, 1])


def compute_auprc(bank: Bank, scores: np.ndarray) -> float:
    """Return the AUPRC on the last snapshot's accounts whose label the bank does not have yet."""
    account_ids = bank.snapshots[-1].accounts.select("account_id", score=scores)
    rows = account_ids.join(bank.labels.filter("withheld"), "account_id")
    return average_precision_score(rows["label"], rows["score"])
