"""The statistics of a bank's appended transfers. docs/detection.md defines them."""

from fedspectra.detection.statistic import Statistic

_REPLAY_ADVICE = "Check whether the export re-reads rows, retries them, or joins a table 1:n."
_JOIN_ADVICE = "Check the export's account joins, and whether test traffic reaches production."
_SWAP_ADVICE = "Check whether the sender and receiver columns have been exchanged."
_FILTER_ADVICE = "Check the export's filters, and that every shard and partition is read."

STREAM_STATISTICS = (
    Statistic(
        name="repeated_ids",
        meaning="Rows repeat the id, the accounts and the amount of an earlier row.",
        kind="duplicate",
        advice=_REPLAY_ADVICE,
        threshold=5.0,
        min_error=0.002,
    ),
    Statistic(
        name="identical_rows",
        meaning="Rows repeat the accounts, the amount and the timestamp of an earlier row.",
        kind="duplicate",
        advice=_REPLAY_ADVICE,
        max_deviation=10.0,
        min_error=0.003,
    ),
    Statistic(
        name="near_copies",
        meaning="Rows repeat the accounts and the amount of a row of the last 5 minutes.",
        kind="duplicate",
        advice=_REPLAY_ADVICE,
        max_deviation=5.0,
        min_error=0.006,
    ),
    Statistic(
        name="new_pairs",
        meaning="More rows than usual are between accounts that have no history with each other.",
        kind="phantom",
        advice=_JOIN_ADVICE,
        threshold=8.0,
        min_error=0.06,
        has_common_mode=True,
    ),
    Statistic(
        name="dormant_pairs",
        meaning="More rows than usual are between accounts that are rarely active.",
        kind="phantom",
        advice=_JOIN_ADVICE,
        min_error=0.08,
        has_common_mode=True,
    ),
    Statistic(
        name="dense_block",
        meaning="A few quiet accounts have begun to pay each other all the time.",
        kind="phantom",
        advice="Check whether test accounts or fixtures reach production.",
        min_error=0.003,
    ),
    Statistic(
        name="id_gaps",
        meaning="More numbers than usual are missing from the sequence of transfer ids.",
        kind="drop",
        advice="Look up some missing ids in the source system, and check the export's filters.",
        threshold=7.0,
        min_error=0.04,
    ),
    Statistic(
        name="time_gaps",
        meaning="Part files lack the rows of the last seconds or minutes before the next one.",
        kind="drop",
        advice="Check the export's page limit and its cursor, and whether part files get lost.",
        max_deviation=10.0,
        min_error=0.02,
    ),
    Statistic(
        name="missing_backlog",
        meaning="The feed paused, and the rows of the pause have not arrived.",
        kind="drop",
        advice="Export the rows of the pause again.",
        threshold=6.0,
        drift=0.0,
        closing_slots=3.0,
        is_verdict=True,
    ),
    Statistic(
        name="silent_accounts",
        meaning="Some of the bank's busy accounts have no rows any more.",
        kind="drop",
        advice=_FILTER_ADVICE,
        drift=0.75,
        min_error=0.035,
        has_common_mode=True,
    ),
    Statistic(
        name="silent_counterparties",
        meaning="Some busy accounts at other banks have no rows any more.",
        kind="drop",
        advice=_FILTER_ADVICE,
        drift=0.75,
        min_error=0.05,
        has_common_mode=True,
    ),
    Statistic(
        name="silent_shards",
        meaning="The accounts whose ids have certain remainders have no rows any more.",
        kind="drop",
        advice=_FILTER_ADVICE,
        min_error=0.03,
    ),
    Statistic(
        name="silent_banks",
        meaning="Several counterparty banks have no rows any more.",
        kind="drop",
        advice=_FILTER_ADVICE,
        drift=0.75,
        min_error=0.05,
        has_common_mode=True,
    ),
    Statistic(
        name="silent_channels",
        meaning="A direction or a payment channel has no rows any more.",
        kind="drop",
        advice="Check that the inbound, outbound and internal feeds of every channel are read.",
        min_error=0.04,
        has_common_mode=True,
    ),
    Statistic(
        name="volume",
        meaning="Routine transfers are fewer than the time of day and the last hours predict.",
        kind="drop",
        advice="Compare the exported row count with the source system's.",
        min_error=0.1,
        has_common_mode=True,
        is_supporting=True,
    ),
    Statistic(
        name="reversed_roles",
        meaning="Accounts that only ever receive are sending, and the reverse.",
        kind="swapped",
        advice=_SWAP_ADVICE,
        drift=1.5,
        min_error=0.1,
        has_common_mode=True,
    ),
    Statistic(
        name="reversed_pairs",
        meaning="Money flows the other way between accounts that have paid each other before.",
        kind="swapped",
        advice=_SWAP_ADVICE,
        drift=1.5,
        min_error=0.2,
        has_common_mode=True,
    ),
    Statistic(
        name="scaled_amounts",
        meaning="Ordinary amounts have been replaced by far larger or far smaller ones.",
        kind="amount_scale",
        advice="Check the unit and the decimal separator of the amount column.",
        min_error=0.25,
        has_common_mode=True,
    ),
)
"""Computed by the bank."""

CLOCK_SOURCE = "clock"
CLOCK_STATISTICS = (
    Statistic(
        name="feed_age",
        meaning="No new rows have arrived, while the other banks' data has moved on.",
        kind="stale",
        advice="Check that the export job runs, and the client's log for a failed ingest.",
        source=CLOCK_SOURCE,
        threshold=21.0,
        closing_slots=1.0,
        half_trust_level=0.18,
    ),
    Statistic(
        name="clock_offset",
        meaning="The timestamps have jumped relative to those of the other banks.",
        kind="time_shift",
        advice="Check the time zone and the unit of the timestamp column.",
        source=CLOCK_SOURCE,
        threshold=3.0,
    ),
)
"""Computed by the coordinators, from the banks' clocks."""
