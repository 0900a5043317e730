"""The text that `inspect` prints."""

import itertools
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedspectra.client.inspection import Inspection

_LISTED_PERIOD_COUNT = 20


def format_inspection(inspection: "Inspection", has_statistics: bool) -> str:
    """Return the verdict, the next steps and the counts. Flagged files get their suspect rows."""
    lines = [f"{label:<11}{text}".rstrip() for label, text in _iter_summary(inspection)]
    if has_statistics:
        lines += ["", "Signature"]
        lines += [f"  {name:<28}{value:>14.6g}" for name, value in inspection.scores.items()]
    if has_statistics or (inspection.incident and inspection.suspect_rows):
        lines += ["", "Suspect rows" if inspection.suspect_rows else "No suspect rows"]
        for reason, rows in inspection.suspect_rows.items():
            suffix = ", starting with" if rows.count > len(rows.first_rows) else ""
            lines.append(f"  {reason}: {rows.count:,}{suffix}")
            for name, locations in itertools.groupby(rows.first_locations, lambda each: each[0]):
                lines.append(f"    {name}: data rows {', '.join(str(row) for _, row in locations)}")
    if totals := inspection.control_totals:
        lines.append(
            f"\nControl totals: {len(totals.differences):,} of "
            f"{totals.compared_period_count:,} periods in the window differ"
        )
        lines += [
            f"  {datetime.fromtimestamp(each.period_start, UTC):%F %T} for "
            f"{each.period_end - each.period_start:,} s: {each.observed_rows:,} of "
            f"{each.expected_rows:,} rows, amounts {each.amount_difference:+,.2f}"
            for each in totals.differences[-_LISTED_PERIOD_COUNT:]
        ]
    return "\n".join(lines)


def _iter_summary(inspection: "Inspection") -> Iterator[tuple[str, str]]:
    """Yield the label and the text of each line."""
    yield "Verdict", _state_verdict(inspection)
    if incident := inspection.incident:
        yield from (("Evidence", text) for text in incident.evidence)
        yield "Next", incident.advice
    yield from (("Conflict", message) for message in inspection.conflicts)
    if not inspection.positive_account_count:
        yield "Next", "Deliver fraud labels: without any, the bank gets scores, but adds nothing."
    yield from (("Next", text) for text in inspection.improvements)
    if "timestamp" in inspection.optional_columns:
        yield "Next", "Run `fedspectra backtest`: it finds the incidents of single hours and days."
    yield from (("Consider", line) for line in inspection.suggestions)
    yield "", ""
    yield (
        "Accounts",
        (
            f"{inspection.account_count:,} ({inspection.labelled_account_count:,} labelled, "
            f"{inspection.positive_account_count:,} with a label above 0)"
        ),
    )
    yield (
        "Transfers",
        (
            f"{inspection.transfer_count:,} "
            f"({inspection.external_node_count:,} counterparties at other banks)"
        ),
    )
    yield "Features", ", ".join(inspection.feature_names) or "none"
    yield "Columns", ", ".join(["src", "dst", *inspection.optional_columns])
    yield from (("Skipped", f"{name}: {why}") for name, why in inspection.skipped_files.items())


def _state_verdict(inspection: "Inspection") -> str:
    from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT

    if inspection.account_count < MIN_ACCOUNT_COUNT:
        return f"NOT READY: a client needs at least {MIN_ACCOUNT_COUNT} accounts."
    if incident := inspection.incident:
        return f"WOULD BE FLAGGED ({incident.kind}): {incident.summary}."
    if inspection.control_totals and inspection.control_totals.differences:
        return "CHECK THE EXPORT: it differs from its control totals in the periods below."
    if inspection.conflicts:
        return "Ready, except for the rows in conflict. The files as a whole show no fault."
    return "Ready: the files as a whole show no fault."
