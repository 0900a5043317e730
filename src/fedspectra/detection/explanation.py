"""An incident in plain language, for the dashboard, `status` and the bank's log."""

from collections.abc import Container, Sequence

from fedspectra.detection.accounts import ACCOUNT_TESTS, COLUMN_STATISTIC
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.updates import UPDATE_MEANINGS
from fedspectra.detection.window.hypotheses import HYPOTHESES
from fedspectra.protocol.evidence import APPEND_SOURCE, FeedStatus
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.signature import Diagnosis, FaultCause

MEANINGS = {each.name: each.meaning for each in HYPOTHESES}
MEANINGS |= {each.name: each.meaning for each in ACCOUNT_TESTS}
MEANINGS |= {name: each.meaning for name, each in STATISTICS.items()}
MEANINGS |= UPDATE_MEANINGS
MEANINGS[COLUMN_STATISTIC] = "The bank has found faulty feature columns, which its own log names."
_SUMMARIES: dict[FaultCause, str] = {
    "set_aside": "the client has set aside invalid part files, so their rows are missing",
    "duplicate": "duplicates of about {:.0%} of the rows",
    "phantom": "invented rows, about {:.0%} of the true ones",
    "drop": "about {:.0%} of the rows are missing",
    "stale": "no new rows arrive",
    "swapped": "sender and receiver are swapped",
    "amount_scale": "the amounts have another scale",
    "time_shift": "the timestamps are shifted",
    "labels": "the labels do not belong to their accounts",
    "features": "a feature has lost its values, or has wrong ones",
    "update": "the updates are not a result of training",
}
_SIGNATURE_ADVICE: dict[FaultCause, str] = {
    "set_aside": "`fedspectra status BANK_TOML` names the files, and what is wrong with them.",
    "duplicate": "Look for replayed batches, retries that assign new ids, or overlapping exports.",
    "phantom": "Look for a join on a wrong or non-unique key, or test data in the export.",
    "drop": "Look for a missing partition or time range, a row limit, or a failed batch.",
    "labels": "Check the join of labels to accounts, and which value stands for fraud.",
    "features": "Check the job that fills the feature columns of the accounts table.",
    "update": "Check the client's installation, and any code that trains or alters its updates.",
}


def summarize_fault(fault: Diagnosis | Incident) -> str:
    """Return a phrase such as "about 20% of the rows are missing"."""
    return _SUMMARIES[fault.cause].format(fault.rate)


def get_advice(fault: Diagnosis | Incident) -> str:
    """Return what the bank should check: the advice of the strongest evidence of the kind."""
    for name in sorted(fault.evidence, key=lambda name: -fault.evidence[name]):
        if name in STATISTICS and STATISTICS[name].kind == fault.cause:
            return STATISTICS[name].advice
    return _SIGNATURE_ADVICE.get(fault.cause, "")


def find_monitoring_limit(
    release: str | None,
    sources: Container[str],
    feed: FeedStatus | None,
    set_aside_tables: Sequence[str] = (),
) -> str | None:
    """Return why some faults cannot be seen in a report with evidence from `sources`, or None."""
    if feed and release and release.startswith("0.3."):
        return "no arrival times"
    if set_aside_tables:
        return f"files of {' and '.join(set_aside_tables)} set aside"
    if feed and feed.is_silent:
        return "silent feed"
    if APPEND_SOURCE in sources:
        return "no timestamps"
    return "short history" if feed and not feed.has_baseline else None
