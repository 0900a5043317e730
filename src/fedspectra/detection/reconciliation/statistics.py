"""The statistics that a bank computes from its counterparties' row counts."""

from functools import partial

from fedspectra.detection.statistic import Statistic

SLOT_SOURCE = "reconciliation"
DAILY_SOURCE = "daily_reconciliation"
RECONCILIATION_SOURCES = (SLOT_SOURCE, DAILY_SOURCE)
MAX_DEVIATION = 9.0
DRIFT = 4.8
"""Successive windows and spans of days overlap, so only a significant score adds evidence."""
SUSPECT_DEVIATION = 3.0
MAX_AGREEMENT_ERROR = 0.25
"""A `missing_rows` score with a larger standard error confirms no change of volume."""
DROP_NAMES = ("missing_rows", "missing_debits", "missing_credits", "missing_counterparties")
"""The statistics of slots that lack rows."""

_MISSING_ADVICE = (
    "Run `fedspectra disagreements` for the counterparties and hours, and look for a lost shard, "
    "channel, partition or page in the export."
)
_EXTRA_ADVICE = (
    "Run `fedspectra disagreements` for the counterparties and hours, and look for replayed rows "
    "or test traffic."
)

_declare_slot_statistic = partial(
    Statistic,
    source=SLOT_SOURCE,
    threshold=0.2,
    drift=DRIFT,
    max_deviation=MAX_DEVIATION,
    closing_slots=2.5,
)
_declare_daily_statistic = partial(
    Statistic, source=DAILY_SOURCE, threshold=0.05, drift=DRIFT, closing_slots=0.5
)

RECONCILIATION_STATISTICS = (
    _declare_slot_statistic(
        name="missing_rows",
        kind="drop",
        meaning="Counterparties report more transfers than the bank has, in both directions.",
        advice=_MISSING_ADVICE,
    ),
    _declare_slot_statistic(
        name="missing_debits",
        kind="drop",
        meaning="Counterparties report more transfers from the bank than it has.",
        advice=_MISSING_ADVICE,
    ),
    _declare_slot_statistic(
        name="missing_credits",
        kind="drop",
        meaning="Counterparties report more transfers to the bank than it has.",
        advice=_MISSING_ADVICE,
    ),
    _declare_slot_statistic(
        name="missing_counterparties",
        kind="drop",
        meaning="The bank has no transfers any more with some banks that still report them.",
        advice=_MISSING_ADVICE,
    ),
    _declare_slot_statistic(
        name="extra_rows",
        kind="phantom",
        meaning="The bank has more transfers than its counterparties report, in both directions.",
        advice=_EXTRA_ADVICE,
    ),
    _declare_slot_statistic(
        name="misrouted_rows",
        kind="phantom",
        meaning="The number of transfers is right, but they name other banks than report them.",
        advice="Check the join that adds the counterparty to a transfer.",
    ),
    _declare_daily_statistic(
        name="missing_daily_rows",
        kind="drop",
        meaning="Over whole days, counterparties report more transfers with the bank than it has.",
        advice=_MISSING_ADVICE,
    ),
    _declare_daily_statistic(
        name="extra_daily_rows",
        kind="phantom",
        meaning="Over whole days, the bank has more transfers than its counterparties report.",
        advice=_EXTRA_ADVICE,
    ),
)
