"""The declaration of a statistic."""

from dataclasses import dataclass

from fedspectra.protocol.evidence import STREAM_SOURCE
from fedspectra.protocol.signature import FaultKind


@dataclass(frozen=True, kw_only=True)
class Statistic:
    """What a statistic means, and how its deviations accumulate.

    Each slot adds `min(deviation, max_deviation) - drift` to a total that never falls below 0.
    """

    name: str
    meaning: str
    """What a positive deviation shows, in plain language."""
    kind: FaultKind
    advice: str
    """What the bank's engineers should check."""
    source: str = STREAM_SOURCE
    """The key of the `Evidence` that carries it."""
    threshold: float = 9.0
    """The total that opens an incident, at 1 false incident per 400 bank-days."""
    drift: float = 1.0
    max_deviation: float = 6.0
    closing_slots: float = 6.0
    """Number of clearly healthy slots that end its alarm."""
    half_trust_level: float = 0.8
    """Share of `threshold` at which trust has dipped to 0.5."""
    min_error: float = 0.0
    """The smallest standard error of its rate. Without it, a bank with many rows would be flagged
    for changes that are too small to matter."""
    has_common_mode: bool = False
    """Whether an event such as a payday moves it at all banks, so that their median is removed."""
    has_baseline: bool = True
    """Whether the bank fits its usual rate and variation, or only its backtest."""
    backtest_margin: float = 1.0
    """The history's deviations are multiplied by this before the backtest, where a week is likely
    to show only the smaller ones."""
    is_verdict: bool = False
    """Whether a positive total means that a verdict is pending, for which the open incident waits.
    Its rate is always 1."""
    is_supporting: bool = False
    """Whether business alone can move it. It then opens no incident: it lowers trust to 0.5 at
    most, and the threshold of the other statistics of its kind by half at most."""
