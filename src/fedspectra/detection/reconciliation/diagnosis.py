"""One sentence about an incident that reconciliation has found."""

from datetime import UTC, datetime

from fedspectra.protocol.incident import Incident

_SUBJECTS = {
    "missing_rows": "transfers",
    "missing_daily_rows": "transfers",
    "missing_counterparties": "transfers",
    "missing_credits": "credits",
    "missing_debits": "debits",
}


def describe_disagreement(
    incident: Incident, counterparty_counts: tuple[int, int] | None
) -> str | None:
    """Return a predicate such as "lacks 4% of the credits that 37 of 41 counterparties report".

    Return None if `incident` has no such evidence. `counterparty_counts` is that of `Contribution`.
    """
    names, share = incident.evidence.keys(), f"{100 * incident.rate:.0f}%"
    counterparties = "{} of {}".format(*counterparty_counts) if counterparty_counts else "its"
    subjects = {subject for name, subject in _SUBJECTS.items() if name in names}
    if incident.kind == "drop" and subjects:
        subject = subjects.pop() if len(subjects) == 1 else "transfers"
        text = f"lacks {share} of the {subject} that {counterparties} counterparties report"
    elif incident.kind in ("duplicate", "phantom") and names & {"extra_rows", "extra_daily_rows"}:
        text = f"has {share} more transfers than {counterparties} counterparties report"
    elif incident.kind == "phantom" and "misrouted_rows" in names:
        text = f"names the wrong counterparty in {share} of its transfers"
    else:
        return None
    if incident.started_at is None or not 0 <= incident.started_at < 10**10:
        return text
    onset = f"{datetime.fromtimestamp(incident.started_at, UTC):%F %R} bank time"
    return f"{text}, since {onset}{' or earlier' * incident.has_unknown_onset}"
