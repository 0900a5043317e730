"""The tuned numbers of a bank's stream scores. Each `Statistic` has those of its alarm."""

from typing import NamedTuple


class StreamParameters(NamedTuple):
    """A named tuple, so that kernels can read it. Row counts are those of the bank's sample."""

    # Standardization.
    backtest_level: float = 0.45
    """Errors are widened until the history accumulates at most this share of a threshold."""
    min_exposed_slot_count: int = 72
    """The slots with a score from which a statistic has a usual rate."""
    min_pooled_row_count: int = 10
    """Consecutive slots have one score until they have this many rows."""
    stratum_memory: float = 0.85
    """The weight of the earlier slots in the moving average of a stratum's deviation."""
    max_stratum_excess: float = 2.5
    max_stratum_mean_excess: float = 0.5
    """By how much a stratum's deviation, and its moving average, may exceed twice the other's."""
    wrong_row_deviation: float = 4.0
    """A slot that shows wrong rows this clearly does not wait for late ones."""
    delivery_defect_deviation: float = 5.0
    """Beside a slot with this deviation, the healthy slots of a delivery end no alarm."""

    # Routine rows.
    burst_slot_count: int = 3
    burst_multiple: float = 3.0
    """An account with this multiple of its usual rows in that many slots has a burst."""
    max_ordinary_share: float = 0.01
    """An account with a larger share of the recent rows is left out of the tests of pairs."""
    partner_slot_count: int = 12
    """The slots in which an account's distinct partners are counted."""

    # Volume.
    batch_radius: int = 9
    """A peak of up to twice this many slots is a batch, whose time varies too much to expect it."""
    shift_radius: int = 18
    """The slots by which daylight saving time or a late batch can move a change in volume."""
    pause_radius: int = 36
    pause_margin: float = 1.5
    """A pause is routine up to this multiple of one that began within that many slots."""
    surge_multiple: float = 1.8
    """A slot with more than this multiple of its usual rows is a surge."""
    max_surge_slot_count: int = 36
    """A rise in volume that lasts longer is a level of its own."""
    max_rise: float = 2.5
    """The usual rows are at most this multiple of the lowest count within `shift_radius`."""
    max_closed_share: float = 0.1
    """Slots with under this share of an adjacent level are closed, and not such a lowest count."""
    max_exposure_level: float = 1.3
    """Rows beyond this multiple of the calendar may be of other accounts than the usual ones."""
    dated_level_update_rate: float = 0.3
    max_dated_level: float = 1.5
    """With dates only, the usual rows are a moving average, up to this multiple of the median."""
    empty_share: float = 0.08
    empty_share_of_lowest: float = 0.2
    """A slot is empty within these shares of its expected rows and of the lowest nearby count."""
    min_backlog_row_count: int = 40
    catch_up_slot_count: int = 6
    min_recovered_share: float = 0.4
    """This share of a pause's rows must follow within that many slots."""
    level_error: float = 0.05
    """The usual relative change of the volume within half an hour, beyond sampling noise."""
    min_fall_deviation: float = 5.0
    fall_margin: float = 2.0
    """A sudden fall counts from that deviation, and from this multiple of the history's largest."""
    max_fall_level: float = 1.2
    max_level_spread: float = 1.3
    """A fall to that multiple of the calendar, or from this one of a recent level, ends a surge."""
    min_kept_share: float = 0.15
    """A fall to a lower share is a pause."""
    min_lost_share: float = 0.35
    """It is assumed for a fall whose start was not observed."""

    # Copies.
    max_copy_count: float = 1.3
    """A payment that had recurred this often within a day, such as a fee, recurs legitimately."""
    replayed_share: float = 0.8
    """In a slot with this share of copies, those payments count too."""
    batch_copy_share: float = 0.02
    """The extra error in a surge: a batch books a customer's equal orders at one instant."""
    batch_leg_share: float = 0.3
    """The same for equal amounts of one account, per row that the surge has added."""
    repeated_id_ceiling: float = 0.002
    copy_ceilings: tuple[float, float, float] = (0.005, 0.025, 0.05)
    """The largest healthy share of copies: with end-to-end ids, with seconds, and with neither."""
    min_ordinary_share: float = 0.4
    """A bank with fewer ordinary rows has few accounts, and so no ceiling for copies."""

    # Pairs and accounts.
    min_cell_row_count: int = 50
    min_cell_mean: float = 0.1
    """The fewest rows from which a cell of the pair tests counts, and the floor of its mean."""
    min_internal_row_count: int = 10
    """The rows of each kind that the history needs for `internal_pairs`."""
    closing_error: float = 0.35
    """Their extra error beside closed hours, where payments have their own mix."""
    weekend_lookback_error: float = 0.25
    """The same while the lookback has only a weekend, and so lacks the pairs of businesses."""
    max_account_growth: float = 1.03
    """A larger growth of the accounts table, as by a merger, suspends the tests of new accounts."""
    max_faulty_lookback_share: float = 0.03
    max_swapped_lookback_share: float = 0.3
    """From these shares of faulty rows in the lookback, new and reversed pairs are discounted."""
    min_dense_partner_count: float = 1.5
    dense_partner_multiple: float = 3.0
    """An account of a dense block has that many partners, plus this multiple of its usual rows."""
    min_slice_row_count: int = 30
    min_slice_rows_per_slot: float = 0.02
    """The rows that a slice of the panel needs in the history."""
    max_reverse_share: float = 0.15
    """A one-way account has at most this share of rows in its opposite role."""
    overdue_row_count: float = 3.0
    """A slice is expected within a horizon in which it usually has this many rows."""
    lost_channel_row_count: float = 6.0
    """A channel is as likely lost as not once it lacks this many rows."""
    long_overdue_row_count: float = 7.0
    """The return of slices that lacked this many rows shows the end of a loss."""
    min_benign_share: float = 0.015
    """The share of slices that stop for reasons of their own at any bank."""
    max_tested_slice_count: int = 150
    """More slices add no evidence, because they do not stop independently."""
    amount_tail_share: float = 0.05
    dated_exposure_error: float = 0.25
    """The relative error of a slot's routine rows without any surge, if it has no time of day."""

    # Gaps.
    max_median_id_gap: int = 40
    """Ids with a larger median difference are no counter."""
    max_id_gap_multiple: int = 8
    max_id_gap_share: float = 0.03
    """A difference counts as at most that multiple of the median, or this share of its slot."""
    min_late_id_share: float = 0.01
    """Gaps are measured after the longest delay that this share of the ids has."""
    max_late_id_share: float = 0.04
    """More ids that fill measured gaps are a backfill, and widen the error no further."""
    batch_id_error: float = 0.2
    """The error per row of a batch, which may use ids in its own way."""
    late_row_penalty: float = 3.0
    """Rows that commit late fill a time gap at `exp(-late_row_penalty)` of the rate around it."""
    max_gap_rate_multiple: float = 3.0
    """A time gap lacks at most this multiple of the rows that are usual at its time of day."""
    inner_gap_penalty: float = 8.0
    """Subtracted from the log likelihood ratio of a gap inside a slot, the largest of many."""
    page_gap_deviation: float = 4.0
    """One gap with this deviation opens an incident if a full page precedes it."""
    max_time_gap: int = 900
    """A longer pause, in seconds, may be an outage whose rows are booked afterwards."""

    # Revisions.
    rate_error: float = 0.3
    """The relative error of an incident's rate, and of the calendar's rows in its period."""
    min_true_rate_share: float = 0.62
    """A drop's rate is at least this share of its incident's, the largest of several estimates."""
    max_remaining_share: float = 0.6
    """A period that keeps a larger share of its faulty rows counts as uncorrected."""
    min_reproducible_deviation: float = 3.0
    """A fault with this mean deviation is certain to show when its slots are scored again."""


STREAM_PARAMETERS = StreamParameters()
