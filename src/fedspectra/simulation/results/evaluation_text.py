"""An evaluation as text, for the terminal and the report."""

from itertools import groupby

from fedspectra.simulation.results.evaluation import BankOutcome, Evaluation
from fedspectra.simulation.results.incidents import IncidentSummary

OUTCOME_HEADINGS = ("Bank", "True fault", "Corrupted in", "Flagged in", "Diagnosis", "Result")


def format_outcome(outcome: BankOutcome) -> tuple[str, ...]:
    """Return the cells under `OUTCOME_HEADINGS`."""
    return (
        outcome.bank_id,
        f"{outcome.fault_mode} {outcome.fault_rate:.0%}" if outcome.fault_mode else "none",
        _format_ranges(outcome.corrupted_snapshots),
        _format_ranges(outcome.flagged_snapshots),
        outcome.diagnosis or "-",
        outcome.result,
    )


def format_figures(evaluation: Evaluation) -> list[tuple[str, str, str]]:
    """Return the name, value and explanation of each summary figure."""
    caught_count = sum(outcome.result == "caught" for outcome in evaluation.outcomes)
    figures = [
        (
            "Corrupted banks caught",
            f"{caught_count} of {len(evaluation.corrupted_banks)}",
            f"{_format_number(evaluation.snapshot_recall, '.0%')} of their corrupted snapshots",
        ),
        *_format_incidents(evaluation.incidents),
        (
            "False flags",
            _format_number(evaluation.false_flag_rate, ".1%"),
            f"{evaluation.false_flag_count} of {evaluation.healthy_snapshot_count:,} "
            "healthy snapshots",
        ),
        (
            "Fraud AUPRC",
            _format_number(evaluation.auprc, ".3f"),
            f"{evaluation.withheld_account_count:,} withheld labels, "
            f"{_format_number(evaluation.positive_share, '.1%')} fraud",
        ),
        (
            "Features-only AUPRC",
            _format_number(evaluation.features_only_auprc, ".3f"),
            "logistic regression, no graph",
        ),
    ]
    if evaluation.accuracy is not None:
        detail = f"{evaluation.withheld_account_count:,} withheld labels"
        figures[-2:] = [("Accuracy", f"{evaluation.accuracy:.1%}", detail)]
    if count := evaluation.unreported_snapshot_count:
        figures.append(("Unreported snapshots", f"{count:,}", "no update of the bank counted"))
    return figures


def _format_incidents(incidents: IncidentSummary) -> list[tuple[str, str, str]]:
    timeliness, exposure = f"{incidents.in_time_count} in time", "while a bank was healthy"
    if incidents.median_delay_seconds is not None:
        timeliness += f", median delay {incidents.median_delay_seconds / 60:,.0f} minutes"
    if incidents.healthy_bank_days:
        exposure = f"in {incidents.healthy_bank_days:,.1f} healthy bank-days"
    return [
        ("Incidents caught", f"{incidents.caught_count} of {len(incidents.outcomes)}", timeliness),
        ("False alarms", str(incidents.false_alarm_count), exposure),
    ]


def _format_number(value: float | None, specification: str) -> str:
    return "n/a" if value is None else format(value, specification)


def _format_ranges(numbers: list[int]) -> str:
    """Return increasing `numbers` with consecutive runs joined, such as "1-3, 5"."""
    runs = [
        [number for _, number in run]
        for _, run in groupby(enumerate(numbers), lambda pair: pair[1] - pair[0])
    ]
    return ", ".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs) or "-"
