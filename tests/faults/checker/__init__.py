"""Checks a history against the five promises.

The checker imports nothing of fedspectra. It follows docs/protocol.md and docs/weighting.md, and
draws no conclusion from a request that has no definite reply.
"""

from concurrent.futures import Executor
from pathlib import Path

from tests.faults.checker.audit import (
    check_acceptances,
    check_evidence,
    check_norms,
    check_policies,
    check_rollback_versions,
    check_weights,
)
from tests.faults.checker.mailbox import check_mailbox
from tests.faults.checker.model_changes import check_model_changes
from tests.faults.checker.quorum import check_quorum
from tests.faults.checker.reconciliation import check_reconciliation
from tests.faults.checker.record import Record, Violation
from tests.faults.checker.released_weights import check_released_weights
from tests.faults.checker.serving import check_served_scores
from tests.faults.checker.signatures import check_signatures
from tests.faults.checker.traffic import check_traffic
from tests.faults.checker.updates import check_models, check_receipts, check_uniqueness
from tests.faults.checker.versions import (
    check_durability,
    check_identical_bytes,
    check_order,
    check_outages,
    check_restores,
    check_stored_files,
)

PROMISES = {
    "durable_versions": (
        check_durability,
        check_order,
        check_outages,
        check_restores,
        check_stored_files,
    ),
    "identical_bytes": (check_identical_bytes, check_signatures),
    "exactly_once": (
        check_uniqueness,
        check_receipts,
        check_models,
        check_evidence,
        check_model_changes,
    ),
    "quorum": (check_quorum,),
    "auditable_and_private": (
        check_weights,
        check_released_weights,
        check_reconciliation,
        check_mailbox,
        check_acceptances,
        check_norms,
        check_policies,
        check_rollback_versions,
        check_traffic,
    ),
    "served_scores": (check_served_scores,),
}


def check_history(record: Record) -> list[Violation]:
    return [
        Violation(promise, message)
        for promise, checks in PROMISES.items()
        for check in checks
        for message in check(record)
    ]


def check_history_in_parallel(directory: Path, executor: Executor) -> list[Violation]:
    """Like `check_history`, with one job per check, which reads the history in `directory`."""
    futures = [
        (promise, executor.submit(_run_check, check, directory))
        for promise, checks in reversed(PROMISES.items())  # The weights take longest.
        for check in checks
    ]
    return [Violation(promise, text) for promise, future in futures for text in future.result()]


def _run_check(check, directory: Path) -> list[str]:
    return list(check(Record(directory)))
