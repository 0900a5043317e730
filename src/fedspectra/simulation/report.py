"""A simulation's self-contained report, made of the dashboard's views."""

from pathlib import Path
from urllib.parse import quote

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
from fedspectra.simulation.evaluation import Evaluation
from fedspectra.simulation.evaluation_text import OUTCOME_HEADINGS, format_figures, format_outcome
from fedspectra.simulation.run_layout import RunLayout
from fedspectra.weighting import describe_baseline
from fedspectra.weighting.verification import decode_manifest


def write_report(run_directory: Path, evaluation: Evaluation | None = None) -> Path:
    """Write `report.html` and return its path. `evaluation` adds the ground truth."""
    layout = RunLayout(run_directory)
    history = []
    entries: dict[ClientId, dict[int, Contributor]] = {}
    for version in layout.list_versions():
        head = decode_manifest(version, layout.get_manifest_path(version).read_bytes())
        contributors = head.contributors
        flagged_count = sum(each.flagged for each in contributors)
        validation = summarize_validation(contributors)
        history.append(VersionSummary(version, len(contributors), flagged_count, validation))
        for each in contributors:
            entries.setdefault(each.client_id, {})[version] = each
    if not history:
        raise InputError(f"{run_directory}: no trained version to report on.")

    banks = []
    for client_id, by_version in sorted(entries.items()):
        version, entry = next(reversed(by_version.items()))
        banks.append(BankSummary(client_id, entry.account_count, version, entry))
    state = layout.get_state_path(head.detector_state_digest).read_bytes()
    peer_bands = compute_peer_bands(head.contributors)
    bank_pages = {
        bank.client_id: render_bank(
            bank,
            [(each.version, entries[bank.client_id].get(each.version)) for each in history],
            describe_baseline(state, bank.client_id),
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
