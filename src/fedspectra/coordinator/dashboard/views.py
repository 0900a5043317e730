"""The overview and the bank page as HTML, from plain data. Templates escape every value."""

import base64
import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import jinja2
import numpy as np
from markupsafe import Markup

from fedspectra.coordinator.dashboard.charts import (
    BankPoint,
    draw_history,
    draw_suspicions,
    format_number,
)
from fedspectra.detection.detector import INCIDENT_SUSPICION
from fedspectra.detection.explanation import (
    MEANINGS,
    find_monitoring_limit,
    get_advice,
    summarize_fault,
)
from fedspectra.detection.reconciliation.diagnosis import describe_disagreement
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import STATISTIC_NAMES, Signature

PeerBands = dict[str, tuple[float, float]]
"""Statistic name to its 10th and 90th percentile over the unflagged banks."""


class VersionSummary(NamedTuple):
    """One point of the consortium's history."""

    version: int
    contributor_count: int
    flagged_count: int
    validation: ValidationMetrics


@dataclass(frozen=True)
class BankSummary:
    """One bank and its latest known contribution."""

    client_id: ClientId
    account_count: int
    version: int | None
    entry: Contributor | None
    revoked: bool = False
    is_active: bool = True
    """Whether the contribution is in a recent version."""

    @property
    def state(self) -> str:
        """One of "revoked", "inactive", "flagged" and "healthy"."""
        if self.revoked:
            return "revoked"
        if self.entry and self.entry.flagged:
            return "flagged"
        return "healthy" if self.is_active else "inactive"


def format_duration(seconds: float) -> str:
    """Return `seconds` in the largest unit that keeps two digits."""
    for unit_seconds, unit in ((86_400, "d"), (3600, "h"), (60, "min")):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{seconds:.0f} s"


def _format_time(unix_time: float) -> str:
    # A bank's timestamps can lie outside the years that `datetime` supports.
    return f"{np.datetime64(int(unix_time), 's')} UTC".replace("T", " ", 1)


_environment = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=jinja2.select_autoescape(),
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_environment.filters |= {
    "number": format_number,
    "duration": format_duration,
    "time": _format_time,
    "spec": format,
}
_environment.globals |= {
    "draw_history": draw_history,
    "summarize_fault": summarize_fault,
    "describe_disagreement": describe_disagreement,
}


def render_template(name: str, **context: Any) -> Markup:
    """Return the template `name` rendered with `context`."""
    return Markup(_environment.get_template(name).render(context))


def _hash_source(name: str) -> str:
    digest = hashlib.sha256(render_template(name).encode()).digest()
    return f"'sha256-{base64.b64encode(digest).decode()}'"


SECURITY_POLICY = (
    f"default-src 'none'; style-src {_hash_source('style.css')}; img-src data:; "
    f"script-src {_hash_source('script.js')}; connect-src 'self'; frame-ancestors 'none'"
)
"""Allows the pages' own style sheet and script, and nothing from outside."""


def compute_peer_bands(entries: Sequence[Contributor]) -> PeerBands:
    """Return the range of each statistic that at least five unflagged banks report."""
    bands = {}
    for name in STATISTIC_NAMES:
        values = [each.scores[name] for each in entries if name in each.scores and not each.flagged]
        if len(values) >= 5:
            low, high = np.quantile(values, [0.1, 0.9]).tolist()
            bands[name] = (low, high)
    return bands


def render_overview(
    history: Sequence[VersionSummary],
    banks: Sequence[BankSummary],
    policy: Policy,
    get_bank_url: Callable[[ClientId], str],
) -> Markup:
    """Return the history charts, the suspicion chart and the table of banks."""
    points = [
        BankPoint(
            bank.client_id,
            get_bank_url(bank.client_id),
            bank.account_count,
            bank.entry.suspicion,
            bank.entry.flagged,
        )
        for bank in banks
        if bank.entry and not bank.revoked
    ]
    return render_template(
        "overview.html",
        auprc=[(each.version, each.validation.auprc) for each in history],
        loss=[(each.version, each.validation.loss) for each in history],
        contributor_counts=[(each.version, each.contributor_count) for each in history],
        flagged_counts=[(each.version, each.flagged_count) for each in history],
        suspicion_chart=draw_suspicions(points, INCIDENT_SUSPICION),
        banks=sorted(banks, key=_rank_bank),
        total_account_count=sum(bank.account_count for bank in banks if not bank.revoked) or 1,
        get_bank_url=get_bank_url,
    )


def _rank_bank(bank: BankSummary) -> tuple[bool, float]:
    return bank.state != "flagged", -bank.entry.suspicion if bank.entry else 0


def render_bank(
    bank: BankSummary,
    history: Sequence[tuple[int, Contributor | None]],
    baseline: Signature,
    peer_bands: PeerBands,
    policy: Policy,
) -> Markup:
    """Return one bank's diagnosis, trust, participation and scores. `history` is by version."""
    entries = [(version, entry) for version, entry in history if entry]
    diagnoses = [(version, entry.diagnosis) for version, entry in entries if entry.diagnosis]
    if bank.entry and bank.entry.diagnosis and bank.version is not None:
        diagnoses.append((bank.version, bank.entry.diagnosis))
    diagnosed_version, diagnosis = diagnoses[-1] if diagnoses else (None, None)
    evidence = diagnosis.evidence if diagnosis else {}
    names = [name for name in STATISTIC_NAMES if any(name in entry.scores for _, entry in entries)]
    deviations = [(version, _find_peak_deviations(entry)) for version, entry in entries]

    def get_series(field: str, scale: float = 1) -> list[tuple[int, float | None]]:
        return [
            (version, scale * getattr(entry, field) if entry else None)
            for version, entry in history
        ]

    return render_template(
        "bank.html",
        bank=bank,
        history=history,
        contribution_count=len(entries),
        diagnosis=diagnosis,
        diagnosed_version=diagnosed_version,
        advice=diagnosis and get_advice(diagnosis),
        meanings=MEANINGS,
        monitoring_limit=bank.entry
        and find_monitoring_limit(bank.entry.release, bank.entry.evidence, bank.entry.feed),
        deviations={
            name: [(version, values.get(name)) for version, values in deviations]
            for name in sorted(STATISTICS, key=lambda name: name not in evidence)
            if any(name in values for _, values in deviations)
        },
        evidence=evidence,
        flagged_versions=frozenset(version for version, entry in entries if entry.flagged),
        get_series=get_series,
        scores={
            name: [(version, each.scores[name]) for version, each in entries if name in each.scores]
            for name in sorted(names, key=lambda name: -abs(evidence.get(name, 0)))
        },
        baseline=baseline,
        peer_bands=peer_bands,
        threshold=INCIDENT_SUSPICION,
    )


def _find_peak_deviations(entry: Contributor) -> dict[str, float]:
    """Return the largest deviation of each statistic in the intervals of `entry`."""
    peaks: dict[str, float] = {}
    for evidence in entry.evidence.values():
        for interval in evidence.intervals:
            for name, score in interval.scores.items():
                peaks[name] = max(peaks.get(name, score.deviation), score.deviation)
    return peaks
