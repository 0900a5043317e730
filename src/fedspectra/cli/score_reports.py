"""The text that `explain` and `compare` print."""

from collections.abc import Sequence
from datetime import datetime

from fedspectra.client.scoring.comparison import Comparison, Estimate, MetricComparison
from fedspectra.client.scoring.explanation import CounterpartyReason, Explanation


def format_explanation(explanation: Explanation) -> str:
    """Return the score, and a table for each kind of reason."""
    transfers = [
        (
            *(f"{each.effect:+.3f}", each.transfer_id, each.src, each.dst, each.amount),
            *(each.timestamp, each.part_file and f"{each.part_file}:{each.part_row or '?'}"),
        )
        for each in explanation.transfers
    ]
    counterparties = [
        (f"{each.effect:+.3f}", each.counterparty_id, each.transfer_count, _describe_party(each))
        for each in explanation.counterparties
    ]
    features = [(f"{f.effect:+.3f}", f.name, f.value, f.median) for f in explanation.features]
    transfer_header = ("Effect", "Transfer", "From", "To", "Amount", "Time", "File:row")
    return "\n\n".join(
        [
            f"Account {_format_cell(explanation.account_id)} has score {explanation.score:.4g} "
            f"under model version {explanation.model_version}.\n"
            "An effect is the log-odds that the score loses without that item alone.",
            _format_table([transfer_header, *transfers]),
            _format_table([("Effect", "Counterparty", "Transfers", "Kind"), *counterparties]),
            _format_table([("Effect", "Feature", "Value", "Bank's median"), *features]),
        ]
    )


def format_comparison(comparison: Comparison) -> str:
    """Return what was tested, and a table of both metrics under both models."""

    def format_estimate(estimate: Estimate) -> str:
        return f"{estimate.value:.3f} ({estimate.low:.3f} to {estimate.high:.3f})"

    def format_row(name: str, metric: MetricComparison) -> tuple[str, ...]:
        return name, *map(format_estimate, (metric.shared, metric.alone, metric.gain))

    subject = (
        "are labelled as fraud. No label has a known time, so this does not test later labels"
        if comparison.cutoff is None
        else f"were labelled as fraud after {_format_cell(comparison.cutoff)}, when the inputs end"
    )
    rows = [
        ("95% intervals", f"Shared (version {comparison.model_version})", "Trained alone", "Gain"),
        format_row("AUPRC", comparison.auprc),
        format_row(f"Precision of the bank's top {comparison.alert_count:,}", comparison.precision),
    ]
    return (
        f"{comparison.fraud_count:,} of {comparison.account_count:,} held-out accounts {subject}."
        "\nThey are a random tenth of the bank, and give these estimates for all of it."
        f"\n\n{_format_table(rows)}"
    )


def _describe_party(party: CounterpartyReason) -> str:
    if party.is_external:
        return "at another bank"
    return "own account" if party.label is None else f"own account with label {party.label}"


def _format_table(rows: Sequence[Sequence[object]]) -> str:
    cells = [[*map(_format_cell, row)] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def _format_cell(value: object) -> str:
    if isinstance(value, datetime):
        return f"{value:%Y-%m-%d %H:%M:%S} UTC"
    text = "-" if value is None else str(value)
    return text if text.isprintable() else repr(text)  # An id must not control the terminal.
