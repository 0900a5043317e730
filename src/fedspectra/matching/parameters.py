"""The tuned numbers of the matcher. journal/matching.md has the measurements behind them."""

from typing import NamedTuple


class Parameters(NamedTuple):
    """A named tuple, so that kernels can take it. Levels and limits are log likelihood ratios."""

    watermark_quantile: float = 0.8
    """An export has reached this quantile of the slots of the rows that it matched."""
    pause_factor: float = 2.0
    """A gap between two exports is a pause if it exceeds this multiple of the median gap."""
    max_hold_slots: int = 36
    """After a pause, the watermark is held for two thirds of its length, up to this."""
    hold_row_count: float = 30.0
    """It is also held until this many further sampled rows have arrived."""
    backlog_factor: float = 10.0
    """Multiplies an unusual rate of late rows, so that a slowly draining backlog is covered."""
    backlog_share: float = 0.2
    """Late rows are a backlog if one export delivers this share of their slot."""
    bulk_factor: float = 1.8
    """An export with this multiple of the usual rate in one direction is a bulk posting."""
    bulk_delay_slots: int = 36
    """How long after the other bank's watermark the rows of a bulk posting are due."""
    bulk_tolerance: float = 5.0
    """Multiplies the baseline of bulk rows, because whole jobs are unmatched at once."""
    max_bulk_allowance: float = 0.35
    """The most that the baseline of a peer's other credits grows for unrecognized bulk rows."""
    pair_floor: float = 0.25
    """The baseline of single credits is at least this share of that of all the pair's credits."""
    leading_share: float = 0.6
    """Up to this share of the credits from batch clearing can precede their debits."""
    stalled_shares: tuple[float, float] = (0.85, 0.6)
    """By direction: a recent slot whose peer rows are unmatched above this may be merely late."""
    prior_row_count: float = 50.0
    """The weight of the bank's mean in the baseline of one pair."""
    tolerance_exponents: tuple[float, float] = (2.0, 1.6)
    """By direction: a healthy matched share can fall to this power of the expected one."""
    tolerance_floor: float = 0.002
    """An unmatched share that is always tolerated."""
    lasting_excess: float = 0.04
    """A row keeps an excess above this that its peer has once reported for its slot."""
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
    own_row_weight: float = 1.2
    """Multiplies the evidence of the bank's own rows, which its own lateness cannot cause."""
    alarm_level: float = 11.0
    single_peer_factor: float = 1.5
    """The evidence without the most discordant peer must reach `alarm_level` over this."""
    open_level_factor: float = 0.6
    """Multiplies `alarm_level` while there is an alarm, so that a weak one does not flap."""
    recovery_level: float = 8.0
    recovery_slots: int = 9
    """A fault has ended after this many slots with `recovery_level` of evidence against it."""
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
