"""What agreement with its counterparties means for a bank's other statistics."""

from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.reconciliation.statistics import (
    DAILY_SOURCE,
    DROP_NAMES,
    MAX_AGREEMENT_ERROR,
    SUSPECT_DEVIATION,
)
from fedspectra.detection.state import BankState
from fedspectra.detection.statistic import Statistic
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.stream_statistics import THINNING, VOLUME
from fedspectra.protocol.evidence import STREAM_SOURCE, Interval


def record_agreement(bank: BankState, interval: Interval) -> None:
    """Update `bank.agrees_until` from an `interval` of reconciliation that has just been added."""
    scores, score = interval.scores, interval.scores.get("missing_rows")
    if any(scores[name].deviation >= SUSPECT_DEVIATION for name in scores.keys() & DROP_NAMES):
        bank.agrees_until = None
    elif (
        score
        and score.standard_error <= MAX_AGREEMENT_ERROR
        and score.deviation < PARAMETERS.max_agreement_deviation
    ):
        bank.agrees_until = (interval.end_time or 0) + PARAMETERS.agreement_seconds


def is_explained(bank: BankState, statistic: Statistic, interval: Interval) -> bool:
    """Return whether `statistic` shows a fall in business that the counterparties confirm."""
    return (
        statistic.name in (VOLUME.name, THINNING.name)
        and bank.agrees_until is not None
        and (interval.end_time or 0) <= bank.agrees_until
    )


def end_recovering_alarms(bank: BankState, ended: Statistic) -> None:
    """End the other alarms of the kind of `ended`, whose slots agree again.

    These are the daily one, and those of the stream whose own evidence points to an end too.
    """
    for name, accumulator in [*bank.accumulators.items()]:
        source, kind = STATISTICS[name].source, STATISTICS[name].kind
        is_recovering = source == STREAM_SOURCE and accumulator.recovery > 0
        if kind == ended.kind and (source == DAILY_SOURCE or is_recovering):
            del bank.accumulators[name]
