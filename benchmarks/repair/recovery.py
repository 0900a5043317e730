"""The AUPRC of clean, corrupted and repaired banks, by fault and by the history available."""

from collections.abc import Iterator, Sequence

from benchmarks.repair.trials import GlobalModel, Source, Trial, train_model
from fedspectra.graph.build import build_graph
from fedspectra.protocol.signature import ROW_FAULT_KINDS, FaultKind
from fedspectra.repair import repair_window


def measure_recovery(source: Source, seed: int, faults: Sequence[str] | None) -> list[dict]:
    """Return one record per bank, fault and history."""
    model = train_model(source, seed)
    records = []
    for window in source.windows:
        is_first_window = window == source.windows[0]
        for fault in faults or source.fault_kinds:
            for index, trial in enumerate(source.create_trials(window, fault)):
                kind = trial.kinds[0] if len(trial.kinds) == 1 else "mixture"
                results = _repair_corrupted_bank(trial, model, window, is_first_window, index)
                records += [
                    {"case": kind, "fault": fault, "bank": index} | result for result in results
                ]
        for index, trial in enumerate(source.create_trials(window, "wrong_join")):
            results = _repair_healthy_bank(
                trial, model, window, is_first_window, ROW_FAULT_KINDS[index % 3]
            )
            records += [
                {"case": "healthy", "fault": "none", "bank": index} | result for result in results
            ]
    return [record | {"seed": seed} for record in records]


def _repair_corrupted_bank(
    trial: Trial, model: GlobalModel, window: str, is_first_window: bool, index: int
) -> Iterator[dict]:
    trusted, clean, corrupted = trial.build_graphs()
    diagnosis = trial.create_diagnosis()
    histories = {window: (trusted, diagnosis, trusted)}
    if is_first_window:
        wrong_kinds = [kind for kind in ROW_FAULT_KINDS if kind not in trial.kinds]
        wrong_diagnosis = trial.create_diagnosis(wrong_kinds[index % len(wrong_kinds)])
        flagged = build_graph(trial.earlier.accounts, trial.earlier.transfers)
        histories |= {
            "flagged": (None, diagnosis, flagged),
            "none": (None, diagnosis, None),
            f"{window}, wrong diagnosis": (trusted, wrong_diagnosis, trusted),
        }
    auprcs = {
        "clean": trial.compute_auprc(model.predict_fraud(clean)),
        "before": trial.compute_auprc(model.predict_fraud(corrupted)),
    }
    for history, arguments in histories.items():
        yield _repair_snapshot(trial, model, corrupted, arguments, auprcs) | {"history": history}


def _repair_healthy_bank(
    trial: Trial, model: GlobalModel, window: str, is_first_window: bool, kind: FaultKind
) -> Iterator[dict]:
    trusted, clean, _ = trial.build_graphs()
    diagnosis = trial.create_diagnosis(kind)
    histories = {window: (trusted, diagnosis, trusted)}
    if is_first_window:
        # The fix of a fault that was never detected looks like a new fault.
        undetected = build_graph(trial.earlier.accounts, trial.earlier.transfers)
        histories["none"] = (None, diagnosis, None)
        histories["corrupted but trusted"] = (undetected, diagnosis, undetected)
    auprc = trial.compute_auprc(model.predict_fraud(clean))
    auprcs = {"clean": auprc, "before": auprc}
    for history, arguments in histories.items():
        yield _repair_snapshot(trial, model, clean, arguments, auprcs) | {"history": history}


def _repair_snapshot(trial, model, snapshot, arguments, auprcs: dict) -> dict:
    trusted, diagnosis, previous = arguments
    repair = repair_window(snapshot, trusted, diagnosis, model.parameters, model.spec, previous)
    if repair.graph.overlay is None:
        return auprcs | {"after": auprcs["before"]}
    return auprcs | {"after": trial.compute_auprc(model.predict_fraud(repair.graph))}
