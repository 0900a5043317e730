"""The statistics of a bank's appended transfers. docs/detection.md defines them."""

from fedspectra.detection.statistic import Statistic

_REPLAY_ADVICE = "Check whether the export re-reads rows, retries them, or joins a table 1:n."
_JOIN_ADVICE = "Check the export's account joins, and whether test traffic reaches production."
_SWAP_ADVICE = "Check whether the sender and receiver columns have been exchanged."
_FILTER_ADVICE = "Check the export's filters, and that every shard and partition is read."

REPEATED_IDS = Statistic(
    name="repeated_ids",
    meaning="Rows repeat the id, the accounts and the amount of an earlier row.",
    kind="duplicate",
    advice=_REPLAY_ADVICE,
    threshold=4.0,
    drift=0.25,
    min_error=0.002,
)
IDENTICAL_ROWS = Statistic(
    name="identical_rows",
    meaning="Rows repeat the accounts, the amount and the timestamp of an earlier row.",
    kind="duplicate",
    advice=_REPLAY_ADVICE,
    threshold=8.0,
    drift=0.5,
    max_deviation=10.0,
    closing_slots=10.0,
    min_error=0.003,
)
NEAR_COPIES = Statistic(
    name="near_copies",
    meaning="Rows repeat the accounts and the amount of a row of the last 5 minutes.",
    kind="duplicate",
    advice=_REPLAY_ADVICE,
    threshold=7.0,
    drift=0.5,
    max_deviation=5.0,
    min_error=0.005,
)
REPEATED_REFERENCES = Statistic(
    name="repeated_references",
    meaning="Rows repeat the end-to-end id, the accounts and the amount of an older row.",
    kind="duplicate",
    advice="Check whether a backfill or a retry writes old rows again with a new timestamp.",
    min_error=0.01,
)
REPEATED_LEGS = Statistic(
    name="repeated_legs",
    meaning="Rows repeat one account, the amount and the timestamp of a row with another partner.",
    kind="phantom",
    advice="Check whether the join of debit and credit legs matches several rows.",
    drift=0.75,
    min_error=0.005,
)
FOREIGN_ROWS = Statistic(
    name="foreign_rows",
    meaning="Rows involve none of the bank's accounts.",
    kind="phantom",
    advice="Check the format of the account ids, and that the accounts table is complete.",
    min_error=0.03,
)
NEW_PAIRS = Statistic(
    name="new_pairs",
    meaning="More rows than usual are between accounts that have no history with each other.",
    kind="phantom",
    advice=_JOIN_ADVICE,
    threshold=8.5,
    drift=0.85,
    min_error=0.03,
    has_common_mode=True,
)
DORMANT_PAIRS = Statistic(
    name="dormant_pairs",
    meaning="More rows than usual are between accounts that are rarely active.",
    kind="phantom",
    advice=_JOIN_ADVICE,
    threshold=8.0,
    drift=1.5,
    min_error=0.1,
    has_common_mode=True,
)
INTERNAL_PAIRS = Statistic(
    name="internal_pairs",
    meaning="More rows than usual are between two own accounts that have no history together.",
    kind="phantom",
    advice=_JOIN_ADVICE,
    min_error=0.01,
    has_common_mode=True,
)
DENSE_BLOCK = Statistic(
    name="dense_block",
    meaning="A few quiet accounts have begun to pay each other all the time.",
    kind="phantom",
    advice="Check whether test accounts or fixtures reach production.",
    drift=0.75,
    min_error=0.003,
)
ID_GAPS = Statistic(
    name="id_gaps",
    meaning="More numbers than usual are missing from the sequence of transfer ids.",
    kind="drop",
    advice="Look up some missing ids in the source system, and check the export's filters.",
    threshold=7.0,
    drift=0.5,
    min_error=0.008,
)
TIME_GAPS = Statistic(
    name="time_gaps",
    meaning="Part files lack the rows of the last seconds or minutes before the next one.",
    kind="drop",
    advice="Check the export's page limit and its cursor, and whether part files get lost.",
    max_deviation=10.0,
    closing_slots=10.0,
    min_error=0.02,
)
MISSING_BACKLOG = Statistic(
    name="missing_backlog",
    meaning="The feed paused, and the rows of the pause have not arrived.",
    kind="drop",
    advice="Export the rows of the pause again.",
    threshold=6.0,
    drift=0.0,
    closing_slots=3.0,
    has_baseline=False,
    is_verdict=True,
)
THINNING = Statistic(
    name="thinning",
    meaning="Rows of both directions and all amounts have suddenly fallen by the same share.",
    kind="drop",
    advice="Compare the exported row count with the source system's.",
    threshold=2.25,
    has_baseline=False,
    has_common_mode=True,
)
ONE_WAY_FLOW = Statistic(
    name="one_way_flow",
    meaning="Transfers with other banks have only one direction, in the history too.",
    kind="drop",
    advice="Check that both the inbound and the outbound feed are read.",
    min_error=0.08,
    has_baseline=False,
)
SILENT_ACCOUNTS = Statistic(
    name="silent_accounts",
    meaning="Some of the busy accounts have no rows any more.",
    kind="drop",
    advice=_FILTER_ADVICE,
    threshold=1.5,
    drift=3.5,
    has_baseline=False,
    backtest_margin=1.4,
    has_common_mode=True,
)
SILENT_BANKS = Statistic(
    name="silent_banks",
    meaning="Several counterparty banks have no rows any more.",
    kind="drop",
    advice=_FILTER_ADVICE,
    threshold=1.5,
    drift=4.25,
    has_baseline=False,
    backtest_margin=1.8,
    has_common_mode=True,
)
SILENT_CHANNELS = Statistic(
    name="silent_channels",
    meaning="A direction or a payment channel has no rows any more.",
    kind="drop",
    advice="Check that the inbound, outbound and internal feeds of every channel are read.",
    threshold=5.5,
    min_error=0.04,
    has_common_mode=True,
)
VOLUME = Statistic(
    name="volume",
    meaning="Routine transfers are fewer than the time of day and the last hours predict.",
    kind="drop",
    advice="Compare the exported row count with the source system's.",
    min_error=0.1,
    has_common_mode=True,
    is_supporting=True,
)
REVERSED_ROLES = Statistic(
    name="reversed_roles",
    meaning="Accounts that only ever receive are sending, and the reverse.",
    kind="swapped",
    advice=_SWAP_ADVICE,
    drift=1.5,
    min_error=0.1,
    has_common_mode=True,
)
REVERSED_PAIRS = Statistic(
    name="reversed_pairs",
    meaning="Money flows the other way between accounts that have paid each other before.",
    kind="swapped",
    advice=_SWAP_ADVICE,
    threshold=6.0,
    drift=1.5,
    min_error=0.2,
    has_common_mode=True,
)
SCALED_AMOUNTS = Statistic(
    name="scaled_amounts",
    meaning="Ordinary amounts have been replaced by far larger or far smaller ones.",
    kind="amount_scale",
    advice="Check the unit and the decimal separator of the amount column.",
    threshold=6.0,
    min_error=0.25,
    has_common_mode=True,
)
STREAM_STATISTICS = tuple(each for each in globals().values() if isinstance(each, Statistic))
"""The statistics above. The bank computes each with one `signature.stream.measures` class."""

CLOCK_SOURCE = "clock"
CLOCK_STATISTICS = (
    Statistic(
        name="feed_age",
        meaning="The feed has missed a declared delivery, or its usual ones for a day.",
        kind="stale",
        advice="Check that the export job runs, and the client's log for a failed ingest.",
        source=CLOCK_SOURCE,
    ),
    Statistic(
        name="clock_offset",
        meaning="The timestamps have jumped relative to the times at which the rows arrive.",
        kind="time_shift",
        advice="Check the time zone and the unit of the timestamp column.",
        source=CLOCK_SOURCE,
    ),
)
"""Computed by the coordinators, from the banks' clocks."""
