"""The model schema and the enrollments that a dataset implies."""

from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from fedspectra.protocol.errors import InputError, locate_input_errors
from fedspectra.protocol.kit import validate_name
from fedspectra.protocol.model import MAX_CLASS_COUNT, ModelSpec
from fedspectra.protocol.signature import check_reportable
from fedspectra.simulation.dataset import SnapshotFiles, list_label_paths
from fedspectra.tables import BankSource, TableOptions, iter_account_parts


@dataclass(frozen=True)
class _AccountSummary:
    account_count: int
    feature_names: tuple[str, ...]


def infer_schema(banks: Mapping[str, list[SnapshotFiles]]) -> tuple[ModelSpec, dict[str, int]]:
    """Return the model that fits `banks`, and each bank's account count in its first snapshot."""
    for bank_id, snapshots in banks.items():
        with locate_input_errors(snapshots[0].accounts.parents[1]):
            validate_name(bank_id)
    files = [snapshots[index] for snapshots in banks.values() for index in (0, -1)]
    with ThreadPoolExecutor(4) as pool:
        summaries = list(pool.map(_summarize_accounts, files))
        # Labels arrive late, so any file can have a class that the others lack.
        class_count = max(pool.map(_count_classes, list_label_paths(banks)))
    feature_names = summaries[0].feature_names
    for snapshot, summary in zip(files, summaries, strict=True):
        if differences := set(summary.feature_names) ^ set(feature_names):
            raise InputError(
                f"{snapshot.accounts} and {files[0].accounts} differ in the feature columns "
                f"{', '.join(sorted(differences))}. Give every bank the same features."
            )
    account_counts = [summary.account_count for summary in summaries[::2]]
    model = ModelSpec(feature_names=feature_names, class_count=class_count)
    return model, dict(zip(banks, account_counts, strict=True))


def _summarize_accounts(files: SnapshotFiles) -> _AccountSummary:
    source = BankSource(accounts=files.accounts, transfers=files.transfers)
    account_count = 0
    feature_names: tuple[str, ...] = ()
    for batch in iter_account_parts([files.accounts], source):
        account_count += batch.height
        feature_names = tuple(
            batch.drop("account_id", "label", "labelled_at", strict=False).columns
        )
    with locate_input_errors(files.accounts):
        check_reportable(account_count)
    return _AccountSummary(account_count, feature_names)


def _count_classes(path: Path) -> int:
    """Return how many classes the labels in `path` need, and at least 2."""
    batches = iter_account_parts([path], TableOptions(features=()))
    labels = (batch["label"].fill_null(0).to_numpy() for batch in batches)
    max_label = max((int(each.max(initial=1)) for each in labels), default=1)
    if max_label >= MAX_CLASS_COUNT:
        with locate_input_errors(path):
            raise InputError(f"label {max_label} is not a class from 0 to {MAX_CLASS_COUNT - 1}.")
    return max_label + 1
