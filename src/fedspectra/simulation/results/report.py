"""A simulation's self-contained report, made of the dashboard's views."""

from pathlib import Path
from urllib.parse import quote

from fedspectra.coordinator.dashboard.version_range import select_versions
from fedspectra.coordinator.dashboard.views import (
    BankSummary,
    VersionSummary,
    compute_peer_bands,
    render_bank,
    render_overview,
    render_template,
)
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.manifest import Contributor, summarize_validation
from fedspectra.simulation.results.evaluation import Evaluation
from fedspectra.simulation.results.evaluation_text import (
    OUTCOME_HEADINGS,
    format_figures,
    format_outcome,
)
from fedspectra.simulation.results.layout import RunLayout
from fedspectra.weighting import describe_baselines
from fedspectra.weighting.verification import decode_manifest

_SAMPLE_COUNT = 100
"""Versions on a bank's page. It bounds the memory and the file size of a long run."""


def write_report(run_directory: Path, evaluation: Evaluation | None = None) -> Path:
    """Write `report.html` and return its path. `evaluation` adds the ground truth."""
    layout = RunLayout(run_directory)
    versions = layout.list_versions()
    if not versions:
        raise InputError(f"{run_directory}: no trained version to report on.")
    shown_versions = select_versions([0, *versions], {"first": "0"}, _SAMPLE_COUNT).versions
    history = []
    entries: dict[tuple[ClientId, int], Contributor] = {}
    summaries: dict[ClientId, BankSummary] = {}
    for version in versions:
        head = decode_manifest(version, layout.get_manifest_path(version).read_bytes())
        contributors = head.contributors
        flagged_count = sum(each.flagged for each in contributors)
        validation = summarize_validation(contributors)
        history.append(VersionSummary(version, len(contributors), flagged_count, validation))
        for each in contributors:
            summaries[each.client_id] = BankSummary(
                each.client_id, each.account_count, version, each
            )
        if version in shown_versions:
            entries |= {(each.client_id, version): each for each in contributors}

    banks = [summaries[client_id] for client_id in sorted(summaries)]
    baselines = describe_baselines(layout.get_state_path(head.detector_state_digest).read_bytes())
    peer_bands = compute_peer_bands(head.contributors)
    bank_pages = {
        bank.client_id: render_bank(
            bank,
            [(version, entries.get((bank.client_id, version))) for version in shown_versions],
            baselines.get(bank.client_id, {}),
            peer_bands,
            head.policy,
        )
        for bank in banks
    }
    flagged_count = sum(bank.state == "flagged" for bank in banks)
    figures = [("Flagged banks", str(flagged_count), "in their last contribution")]
    page = render_template(
        "report.html",
        head=head,
        figures=format_figures(evaluation) if evaluation else figures,
        outcome_headings=OUTCOME_HEADINGS,
        outcomes=[format_outcome(each) for each in evaluation.outcomes] if evaluation else [],
        overview=render_overview(history, banks, head.policy, _get_bank_url),
        bank_pages=bank_pages,
        get_bank_url=_get_bank_url,
    )
    layout.report_path.write_text(page, encoding="utf-8")
    return layout.report_path


def _get_bank_url(client_id: ClientId) -> str:
    return f"#bank/{quote(client_id, safe='')}"
