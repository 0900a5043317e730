"""The plain data that the pages show."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor, VersionOrigin
from fedspectra.protocol.model import ValidationMetrics

BankState = Literal[
    "revoked",
    "flagged",
    "suspended",
    "not reported",
    "inactive",
    "absent",
    "stale feed",
    "low trust",
    "healthy",
]
LOW_TRUST = 0.75


class VersionSummary(NamedTuple):
    """One point of the consortium's history. The fields are those of its header."""

    version: int
    origin: VersionOrigin
    committed_at: float
    contributor_count: int
    flagged_count: int
    validation: ValidationMetrics


@dataclass(frozen=True)
class BankSummary:
    """One bank, and its latest known contribution, which `version` counted."""

    client_id: ClientId
    account_count: int
    version: int | None
    entry: Contributor | None
    """May be omitted for a healthy bank that the overview does not list."""
    state: BankState
    weight: float | None = None
    """Its weight in the latest version, or None if that version did not count it."""
    is_awaited: bool = False
    """Whether the round lacks its quorum and this bank's update, whatever its `state`."""
    is_suspended: bool = False

    @property
    def other_states(self) -> list[BankState]:
        """The states that apply besides `state`."""
        flags: dict[BankState, bool] = {
            "suspended": self.is_suspended,
            "not reported": self.is_awaited,
        }
        return [state for state, applies in flags.items() if applies and state != self.state]

    @property
    def warning(self) -> BankState | None:
        """The state under which the overview names the bank, apart from its incidents."""
        return next(iter(self.other_states), self.state if self.style == "warning" else None)

    @property
    def style(self) -> str:
        """The CSS class of the badge of `state`."""
        return self.state if self.state in ("revoked", "flagged", "healthy") else "warning"


def classify_entry(entry: Contributor) -> BankState:
    """Return the state of a bank that takes part in the rounds."""
    if entry.flagged:
        return "flagged"
    if entry.trust >= LOW_TRUST:
        return "healthy"
    return "stale feed" if entry.feed and entry.feed.is_silent else "low trust"
