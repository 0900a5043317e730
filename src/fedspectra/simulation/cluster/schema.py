"""The model schema and the enrollments that a dataset implies."""

from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fedspectra.protocol.errors import InputError, locate_input_errors
from fedspectra.protocol.kit import validate_name
from fedspectra.protocol.model import MAX_CLASS_COUNT, ModelSpec
from fedspectra.protocol.signature import check_reportable
from fedspectra.simulation.dataset import SnapshotFiles
from fedspectra.tables import BankSource, iter_account_parts


@dataclass(frozen=True)
class _AccountSummary:
    account_count: int
    class_count: int
    feature_names: tuple[str, ...]


def infer_schema(banks: Mapping[str, list[SnapshotFiles]]) -> tuple[ModelSpec, dict[str, int]]:
    """Return the model that fits `banks`, and each bank's account count in its first snapshot."""
    for bank_id, snapshots in banks.items():
        with locate_input_errors(snapshots[0].accounts.parents[1]):
            validate_name(bank_id)
    # Labels arrive late, so the last snapshot can have classes that the first lacks.
    files = [snapshots[index] for snapshots in banks.values() for index in (0, -1)]
    with ThreadPoolExecutor(4) as pool:
        summaries = list(pool.map(_summarize_accounts, files))
    feature_names = summaries[0].feature_names
    for snapshot, summary in zip(files, summaries, strict=True):
        if differences := set(summary.feature_names) ^ set(feature_names):
            raise InputError(
                f"{snapshot.accounts} and {files[0].accounts} differ in the feature columns "
                f"{', '.join(sorted(differences))}. Give every bank the same features."
            )
    class_count = max(summary.class_count for summary in summaries)
    account_counts = [summary.account_count for summary in summaries[::2]]
    model = ModelSpec(feature_names=feature_names, class_count=class_count)
    return model, dict(zip(banks, account_counts, strict=True))


def _summarize_accounts(files: SnapshotFiles) -> _AccountSummary:
    source = BankSource(accounts=files.accounts, transfers=files.transfers)
    account_count, class_count = 0, 2
    feature_names: tuple[str, ...] = ()
    for batch in iter_account_parts([files.accounts], source):
        account_count += batch.height
        class_count = max(
            class_count, int(batch["label"].fill_null(0).to_numpy().max(initial=0)) + 1
        )
        feature_names = tuple(
            batch.drop("account_id", "label", "labelled_at", strict=False).columns
        )
    with locate_input_errors(files.accounts):
        check_reportable(account_count)
        if class_count > MAX_CLASS_COUNT:
            raise InputError(
                f"label {class_count - 1} is not a class from 0 to {MAX_CLASS_COUNT - 1}."
            )
    return _AccountSummary(account_count, class_count, feature_names)
