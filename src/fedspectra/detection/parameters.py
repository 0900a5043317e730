"""The detector's tuned numbers. Those of each test are in its own declaration."""

import msgspec

from fedspectra.detection.stream_parameters import STREAM_PARAMETERS, StreamParameters


class WindowMargins(msgspec.Struct, frozen=True, kw_only=True):
    """A multiple per term of `window.scoring.compute_terms`.

    The products' root sum of squares is the size of a fault that raises an alarm.
    `python -m benchmarks.detection.tuning` fits them.
    """

    floor: float = 0.014
    routine_size: float = 1.0
    error: float = 4.0
    consortium_error: float = 4.3
    few_banks: float = 24.0
    skewness: float = 53.0
    unreported_event: float = 11.0
    merger: float = 1.5
    own_variation: float = 1.8


class UpdateLimits(msgspec.Struct, frozen=True, kw_only=True):
    """Of the tests of an update's direction. Each round adds -1 to 2, less `drift`, to a total."""

    threshold: float = 4.0
    drift: float = 0.3
    smoothing_rate: float = 0.25
    min_bank_count: int = 3
    decay_weight: float = 2.0
    min_alignment: float = 0.08
    conclusive_decay: float = -0.03
    min_overlap: float = 0.15
    max_overlap_factor: float = 0.3
    max_random_decay: float = 0.05
    min_size: float = 0.12
    """The optimizer cannot exceed 1/6, and stays far below that after its first step."""
    size_factor: float = 3.0


class Parameters(msgspec.Struct, frozen=True, kw_only=True):
    """A level is a test's evidence over the amount that raises an alarm. Times are in seconds."""

    stream: StreamParameters = STREAM_PARAMETERS

    max_level: float = 4.0
    """The level at which a total stops growing. A supporting one stops at 1."""
    max_fault_deviation: float = 4.0
    """A deviation above half of this is never evidence that a fault has ended."""
    pause_multiple: float = 3.0
    """An intermittent fault ends after this multiple of its longest pause, in healthy slots."""
    max_pause_slot_count: float = 12.0
    """A longer pause counts as this one."""
    max_return_slot_count: float = 36.0
    """A longer time between two incidents is no pause of one fault."""
    unscored_weight: float = 0.1
    """Scales an interval's weight for a statistic without a score, unless it is supporting."""
    support_limit: float = 0.5
    """The lowest factor by which supporting statistics scale trust, and the other thresholds."""
    side_effect_share: float = 0.4
    """A finding with less than this share of the largest rate is a side effect of the fault."""

    min_dip_trust: float = 0.25
    """The lowest trust that a finding leaves without an incident."""
    distrusted_share: float = 0.1
    """A window with this share of faulty rows has the trust of an open incident."""
    max_dated_slot_length: float = 4.0
    """With dates only, a faulty slot counts for at most this many slots of observed time."""

    min_common_mode_bank_count: int = 3
    common_mode_error: float = 0.5
    """The chance variation of the banks' median deviation, times the root of their number."""
    min_common_mode: float = 0.1
    common_mode_width: float = 0.4
    """Beyond that, a median from the minimum to the minimum plus the width discounts 0 to 100%."""

    max_agreement_deviation: float = 2.0
    agreement_seconds: int = 1800
    """How long agreeing counts explain a fall in volume. They are a few slots behind the stream."""

    half_trust_silence: int = 1200
    """The time after which an overdue delivery has lowered trust to 0.5."""
    min_clock_shift: int = 2700
    """A smaller change of a feed's clock offset is jitter of its export job."""

    window_margins: WindowMargins = WindowMargins()
    window_release_level: float = 0.7
    """A window below this level ends an alarm, and enters the bank's history."""
    stream_window_level: float = 1.5
    """The level that raises a window's alarm, unless the bank is known to export full windows."""
    main_fault_share: float = 0.75
    """Wrong rows name a window's fault if they explain this share of the strongest test's size."""
    fix_level: float = -0.5
    """A history test for wrong rows at or below this level shows that some have been removed."""
    fix_multiple: float = 2.0
    """Such a fix explains a drop of up to this multiple of its estimated size."""

    updates: UpdateLimits = UpdateLimits()

    account_spread_multiple: float = 4.0
    """The multiple of the banks' spread that is tolerated in labels and features."""
    account_release_level: float = 0.5
    """A value of theirs below this level ends an alarm, and becomes the bank's baseline."""
    rare_class_odds: float = -2.0
    """Labels are compared among banks only if the median log odds are at most this."""


PARAMETERS = Parameters()
