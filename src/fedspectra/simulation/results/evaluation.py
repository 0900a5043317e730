"""Scores a simulation's decisions and predictions against a dataset's ground truth."""

from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from fedspectra.learning.validation import compute_average_precision
from fedspectra.operator.run_layout import RunLayout, read_run_table
from fedspectra.operator.run_verification import iter_signed_manifests, read_signed_head
from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import (
    hash_tables,
    list_banks,
    read_labels,
    read_snapshot_truth,
)
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE
from fedspectra.simulation.results.feature_baseline import predict_from_features
from fedspectra.simulation.results.incidents import IncidentSummary, summarize_incidents
from fedspectra.tables import TableOptions, convert_accounts, read_accounts


class BankOutcome(msgspec.Struct, frozen=True):
    """A bank that was corrupted or flagged. Snapshots are numbered from 1."""

    bank_id: str
    fault_mode: str | None
    fault_rate: float | None
    corrupted_snapshots: list[int]
    flagged_snapshots: list[int]
    diagnosis: str | None
    min_trust: float | None

    @property
    def result(self) -> str:
        """One of "caught", "missed" and "false flag"."""
        if not self.corrupted_snapshots:
            return "false flag"
        is_caught = set(self.corrupted_snapshots) & set(self.flagged_snapshots)
        return "caught" if is_caught else "missed"


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    """Detection and model quality of one run. A ratio with no cases is None."""

    bank_count: int
    version_count: int
    corrupted_banks: list[str]
    flagged_banks: list[str]
    outcomes: list[BankOutcome]
    incidents: IncidentSummary
    recall: float | None
    """Share of the corrupted banks that were flagged in a corrupted snapshot."""
    snapshot_recall: float | None
    """Share of the reported corrupted snapshots that were flagged."""
    false_flag_rate: float | None
    """Share of the reported healthy snapshots that were flagged, also just after a fix."""
    healthy_snapshot_count: int
    false_flag_count: int
    unreported_snapshot_count: int
    """Snapshots for which no update of their bank was counted."""
    diagnosis_accuracy: float | None
    healthy_mean_trust: float | None
    withheld_account_count: int
    positive_share: float | None
    auprc: float | None
    """On the labels that were withheld or come later; None unless the labels are binary."""
    features_only_auprc: float | None
    """Of a logistic regression on all banks' features and visible labels, with no graph."""
    accuracy: float | None
    """Share of the withheld labels that are the predicted class; None for binary labels."""


def evaluate_run(dataset: Path, run_directory: Path, *, checks_digest: bool = True) -> Evaluation:
    """Compare the output of `fedspectra simulate` with the ground truth of `dataset`.

    With `checks_digest`, read every table to refuse a `dataset` that is not the simulated one.
    """
    truth = read_snapshot_truth(dataset)
    decisions = read_run_table(RunLayout(run_directory).decisions_path)
    snapshots = _join_decisions(truth, decisions, run_directory)
    _check_snapshot_numbers(truth, decisions, RunLayout(run_directory))
    if checks_digest:
        _check_dataset_digest(dataset, RunLayout(run_directory))
    reported = snapshots.drop_nulls("flagged")
    corrupted = reported.filter("corrupted")
    healthy = reported.filter(~pl.col("corrupted"))
    outcomes = _list_outcomes(snapshots)
    corrupted_outcomes = [outcome for outcome in outcomes if outcome.corrupted_snapshots]
    diagnosed = corrupted.filter("flagged").select("fault_mode", "diagnosis")
    accounts = _read_scored_accounts(dataset, run_directory)
    withheld = accounts.filter("withheld")
    auprc = features_only_auprc = positive_share = None
    if set(accounts["label"].unique()) == {0, 1} and withheld["label"].sum() > 0:
        labels = withheld["label"].to_numpy() == 1
        positive_share = float(labels.mean())
        auprc, features_only_auprc = (
            compute_average_precision(labels, scores, np.ones(len(labels), np.float32))
            for scores in (withheld["score"].to_numpy(), predict_from_features(accounts))
        )
    return Evaluation(
        bank_count=truth["bank_id"].n_unique(),
        version_count=decisions["version"].n_unique(),
        corrupted_banks=[outcome.bank_id for outcome in corrupted_outcomes],
        flagged_banks=[outcome.bank_id for outcome in outcomes if outcome.flagged_snapshots],
        outcomes=outcomes,
        incidents=summarize_incidents(snapshots),
        recall=_compute_mean([outcome.result == "caught" for outcome in corrupted_outcomes]),
        snapshot_recall=_compute_mean(corrupted["flagged"]),
        false_flag_rate=_compute_mean(healthy["flagged"]),
        healthy_snapshot_count=healthy.height,
        false_flag_count=healthy.filter("flagged").height,
        unreported_snapshot_count=snapshots.height - reported.height,
        diagnosis_accuracy=_compute_mean(
            [kind in FAULT_KINDS_BY_MODE[mode] for mode, kind in diagnosed.iter_rows()]
        ),
        healthy_mean_trust=_compute_mean(healthy["trust"]),
        withheld_account_count=withheld.height,
        positive_share=positive_share,
        auprc=auprc,
        features_only_auprc=features_only_auprc,
        accuracy=_compute_mean(withheld["predicted_label"] == withheld["label"])
        if "predicted_label" in withheld.columns
        else None,
    )


def _compute_mean(values: pl.Series | list[bool]) -> float | None:
    return float(np.mean(np.asarray(values))) if len(values) else None


def _join_decisions(
    truth: pl.DataFrame, decisions: pl.DataFrame, run_directory: Path
) -> pl.DataFrame:
    """Return a row per bank and snapshot. It is flagged if any version flagged it."""
    key = ["bank_id", "snapshot_name"]
    per_snapshot = (
        decisions.sort("version")
        .group_by("bank_id", snapshot_name="snapshot")
        .agg(
            pl.col("flagged").any(), pl.col("trust").min(), pl.col("diagnosis").drop_nulls().last()
        )
    )
    unknown = per_snapshot.join(truth, on=key, how="anti").sort(key)
    if unknown.height:
        bank_id, snapshot_name = unknown.select(key).row(0)
        raise InputError(
            f"{run_directory}: the run has snapshot {snapshot_name} of {bank_id}, but the dataset "
            "does not. Pass the dataset that was simulated."
        )
    return (
        truth.join(per_snapshot, on=key, how="left")
        .sort("bank_id", "snapshot")
        .with_columns(corrupted=pl.col("fault_mode").is_not_null())
    )


def _check_dataset_digest(dataset: Path, layout: RunLayout) -> None:
    """Refuse a dataset with other rows. A run of release 0.2 or earlier has no digest."""
    path = layout.dataset_digest_path
    if path.exists() and path.read_bytes().strip() != hash_tables(list_banks(dataset)).encode():
        raise InputError(
            f"{layout.directory}: the run was trained on other rows than those in {dataset}. "
            "Pass the dataset that was simulated."
        )


def _check_snapshot_numbers(
    truth: pl.DataFrame, decisions: pl.DataFrame, layout: RunLayout
) -> None:
    """Compare the snapshots' names, which only the dataset maps to the manifests' numbers."""
    named = decisions.select("version", "bank_id", snapshot_name="snapshot")
    rows = named.join(truth, on=["bank_id", "snapshot_name"]).partition_by("version", as_dict=True)
    for manifest in iter_signed_manifests(layout, read_signed_head(layout)):
        numbers = {each.client_id: each.snapshot for each in manifest.contributors}
        if (table := rows.get((manifest.version,))) is None:
            continue
        for bank_id, number in table.select("bank_id", "snapshot").iter_rows():
            if number != numbers.get(bank_id):
                raise InputError(
                    f"{layout.decisions_path} has snapshot {number} of {bank_id} in version "
                    f"{manifest.version}, but the manifest has {numbers.get(bank_id)}."
                )


def _list_outcomes(snapshots: pl.DataFrame) -> list[BankOutcome]:
    flagged = pl.col("flagged")
    is_between_flags = flagged.forward_fill() & flagged.backward_fill()
    banks = (
        snapshots.filter((pl.col("corrupted") | pl.col("flagged")).any().over("bank_id"))
        .group_by("bank_id", maintain_order=True)
        .agg(
            pl.col("fault_mode").drop_nulls().last(),
            pl.col("fault_rate").max(),
            pl.col("diagnosis").drop_nulls().last(),
            corrupted_snapshots=pl.col("snapshot").filter("corrupted"),
            flagged_snapshots=pl.col("snapshot").filter(is_between_flags),
            min_trust=pl.col("trust").min(),
        )
    )
    return msgspec.convert(banks.to_dicts(), list[BankOutcome])


def _read_scored_accounts(dataset: Path, run_directory: Path) -> pl.DataFrame:
    """Return `label`, `withheld`, `score` and `features` of the labelled accounts of all banks."""
    frames = []
    for bank_id, snapshots in list_banks(dataset).items():
        path = RunLayout(run_directory).get_predictions_path(bank_id)
        scores = read_run_table(path).cast({"account_id": pl.String})
        table = read_accounts(snapshots[-1].accounts, TableOptions())
        # The column `label` only reserves the intercept's position.
        names = sorted(set(table.columns) - {"account_id", "labelled_at"})
        features = table.with_columns(label=0).select("account_id", features=pl.struct(names))
        labels = read_labels(dataset, bank_id)
        ids = convert_accounts(labels.select("account_id"), TableOptions())["account_id"]
        labels = labels.with_columns(ids.cast(pl.String))
        accounts = (
            features.cast({"account_id": pl.String})
            .join(labels, on="account_id", maintain_order="left")
            .join(scores, on="account_id", how="left", maintain_order="left")
        )
        unscored = accounts.filter(~pl.col("score").is_finite().fill_null(False))
        if unscored.height:
            raise InputError(
                f"{path}: no finite score for account {unscored['account_id'][0]} "
                f"({unscored.height} in all). Pass the dataset that was simulated."
            )
        frames.append(accounts.drop_nulls("label"))
    return pl.concat(frames, how="vertical_relaxed")
