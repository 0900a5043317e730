"""The tuned numbers of the matcher. journal/matching.md has the measurements behind them."""

from typing import NamedTuple


class Parameters(NamedTuple):
    """A named tuple, so that kernels can take it. Levels and limits are log likelihood ratios."""

    watermark_trim: float = 0.2
    """An export has reached the slots of the rows that it matched, but for this share of one."""
    pause_factor: int = 2
    """A gap between two exports is a pause if it exceeds this multiple of the median gap."""
    drain_factor: float = 3.0
    """A backlog may take this multiple of its length to drain."""
    max_grace_slots: int = 36
    """A backlog may stop draining for a quarter of its length, up to this."""
    bulk_factor: float = 1.8
    """An export with this multiple of the usual rate in one direction is a bulk posting."""
    leading_slots: int = 36
    leading_share: float = 0.6
    """Up to this share of a posting's credits can precede their debits, by `leading_slots`."""
    leading_tolerances: tuple[float, float] = (0.9, 3.0)
    """The factor on a peak day's credits of unknown collectors: in single rows, and in bulk."""
    leading_radius: int = 36
    """Those credits are compared with the others within so many slots."""
    batch_share: float = 0.25
    """A peer's credits of one slot are a batch if this share of their debits is older."""
    job_tolerance: float = 5.0
    """Multiplies the excess of the bulk rows' baseline, as whole jobs are unmatched at once."""
    late_slot_share: float = 0.2
    """A slot adds at most the logarithm of this over its usual late share. It can be all late."""
    stalled_shares: tuple[float, float] = (0.85, 0.8)
    """By direction: a recent slot whose peer rows are unmatched above this may be merely late."""
    prior_row_count: float = 50.0
    """The weight of the bank's mean in the baseline of one pair."""
    prior_failure_count: float = 0.3
    """Added to a pair's failed rows, because a small peer cannot report a weak fault."""
    baseline_tolerance: float = 1.35
    dispersion_tolerance: float = 1.0
    """The baseline of credits can rise by `baseline_tolerance`, plus so many deviations."""
    late_tolerance: float = 1.6
    """The factor by which a late share, or the rate of a peer's episode, can rise."""
    debit_tolerance: float = 2.0
    """The same for all that explains an unmatched debit."""
    tolerance_floor: float = 0.002
    """An unmatched share that is always tolerated."""
    episode_level: float = 5.0
    """The evidence from which the peers are told of a possible fault."""
    vendor_share: float = 0.3
    common_level: float = 2.5
    """An episode also needs this evidence against faults at that share of the peers."""
    unreported_slots: int = 4
    """The peers have not yet reported their own faults in so many of the latest slots."""
    faulty_peer_share: float = 0.1
    widespread_level: float = 3.0
    """Those slots count only with this evidence against faults at that share of the peers."""
    slot_limit: float = 3.0
    """Above this, the evidence of one slot grows only logarithmically, so that it cannot alarm."""
    debit_slot_limit: float = 1.5
    """The most that a slot adds to an alarm that rests on the peers' debits alone."""
    slow_slot_limit: float = 0.4
    """The most evidence of a slot whose rows a posting outage could explain."""
    support_share: float = 0.8
    """Debits, batches and missing rows can add this share of the evidence of prompt credits."""
    own_row_weight: float = 1.2
    """Multiplies the evidence of the bank's own rows, which its own lateness cannot cause."""
    alarm_level: float = 11.0
    single_peer_factor: float = 1.8
    """The evidence without the most discordant peer must reach `alarm_level` over this."""
    refuting_level: float = 5.0
    lost_pair_share: float = 0.5
    """No alarm opens with that evidence against it from all but the two most discordant peers,
    unless this share of their rows is unmatched, as after the loss of a partition."""
    open_level_factor: float = 0.6
    """Multiplies `alarm_level` while there is an alarm, so that a weak one does not flap."""
    return_slots: int = 36
    """That factor lasts for so many more slots."""
    recovery_level: float = 8.0
    recovery_slots: int = 7
    """A fault has ended after this many slots with `recovery_level` of evidence against it."""
    pause_slots: int = 14
    intermittent_recovery_slots: int = 24
    """That replaces `recovery_slots` if the fault has returned after at most `pause_slots`."""
    history_deviation: float = 3.5
    """A share in the history must exceed its limit by so many standard errors."""
    lasting_rates: tuple[float, float] = (0.01, 0.17)
    """By holder: the least rate of a fault that spans the history. Banks omit whole products."""
    direction_ratio: float = 4.0
    """The unmatched shares of its two directions differ by at most this factor."""
    history_factor: float = 2.0
    min_history_rises: tuple[float, float] = (0.01, 0.002)
    """A later share must exceed that factor on the earlier ones by this: on one day, or more."""
    weekend_rises: tuple[float, float] = (0.005, 0.15)
    """By holder: the further rise that is needed if no earlier day has a similar volume."""


PARAMETERS = Parameters()
