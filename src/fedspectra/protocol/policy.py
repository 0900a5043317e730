"""The consortium's policy, which every manifest records."""

from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.model import ModelProposal, ModelSpec, TrainingSpec

Aggregation = Literal["fidelity", "fedavg", "fedsdr"]
RETIRED_SETTINGS = ("flag_threshold", "release_threshold", "rebaseline_snapshots")
MIN_QUORUM_PERCENT = 60
MAX_POLICY_INTEGER = 2**63 - 1
_MAX_DURATION = 366 * 86_400
_MIN_TRUST = 1e-9
_SETTING_RANGES: dict[tuple[str, str], tuple[float, float]] = {
    ("rounds", "round_interval"): (0, _MAX_DURATION),
    ("rounds", "round_deadline"): (0, _MAX_DURATION),
    ("rounds", "quorum_percent"): (MIN_QUORUM_PERCENT, 100),
    ("rounds", "staleness_limit"): (0, MAX_POLICY_INTEGER),
    ("rounds", "payload_retention"): (0, MAX_POLICY_INTEGER),
    ("rounds", "min_contributors"): (1, MAX_POLICY_INTEGER),
    ("weighting", "flagged_trust"): (_MIN_TRUST, 1),
    ("weighting", "repaired_trust"): (_MIN_TRUST, 1),
}
"""For new policies. The decoder is more lenient, because stored versions can have other values."""


class RoundPolicy(Message, frozen=True, kw_only=True):
    """When a round seals, and which late updates it accepts. Durations are in seconds."""

    round_interval: float = 300.0
    round_deadline: float = 240.0
    quorum_percent: int = 60
    staleness_limit: int = 16
    """Versions by which an update's base may be behind the head when it is accepted."""
    wait_for_all_clients: bool = False
    """Seal only when every bank has reported or at the deadline. This makes the contributors
    reproducible; it is off because one straggler then delays every round (journal/sealing.md)."""
    payload_retention: int = 2
    """Rounds for which the replicas keep the payloads of a committed round."""
    min_contributors: Annotated[int, Meta(ge=1)] = 3
    """A round seals only with this many updates, or with all unrevoked banks' if they are fewer.
    A sole contributor's update could be read from the published model."""

    def __post_init__(self) -> None:
        if not 1 <= self.quorum_percent <= 100:
            raise ValueError(
                f"quorum_percent is {self.quorum_percent}; use {MIN_QUORUM_PERCENT} to 100"
            )
        for name in ("round_interval", "round_deadline", "staleness_limit", "payload_retention"):
            if not 0 <= getattr(self, name) < float("inf"):
                raise ValueError(f"{name} is {getattr(self, name)}; use a finite value from 0")


class WeightingPolicy(Message, frozen=True, kw_only=True):
    """How signatures become weights. docs/weighting.md has the formulas."""

    aggregation: Aggregation = "fidelity"
    # The `RETIRED_SETTINGS`, which stored versions of weighting rules 1 have.
    flag_threshold: float | UnsetType = UNSET
    release_threshold: float | UnsetType = UNSET
    rebaseline_snapshots: int | UnsetType = UNSET
    flagged_trust: Annotated[float, Meta(gt=0, le=1)] = 0.01
    repaired_trust: Annotated[float, Meta(gt=0, le=1)] = 0.5
    """Trust of a flagged bank whose repair has corrected the fault."""
    clip_multiple: Annotated[float, Meta(gt=0)] = 3.0
    """The clip bound over the median update norm."""
    max_size_share: Annotated[float, Meta(gt=0, le=1)] = 0.2
    """The cap on one bank's share of the enrolled banks' sizes, before trust and staleness."""
    false_incident_rate: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    """The tolerated false incidents per 400 bank-days. A higher rate finds faults sooner."""


class Policy(Message, frozen=True, kw_only=True):
    """Every setting that the coordinators and the banks must agree on."""

    model: ModelSpec
    training: TrainingSpec = TrainingSpec()
    rounds: RoundPolicy = RoundPolicy()
    weighting: WeightingPolicy = WeightingPolicy()
    proposal: ModelProposal | UnsetType = UNSET
    """The model that is to replace `model`. Only the coordinators set this."""


def is_quorum_share(reported_count: int, enrolled_count: int, quorum_percent: int) -> bool:
    """Return whether `reported_count` of `enrolled_count` accounts are a quorum.

    An earlier release may have stored a percentage below `MIN_QUORUM_PERCENT`, which then applies.
    """
    return 0 < max(quorum_percent, MIN_QUORUM_PERCENT) * enrolled_count <= 100 * reported_count


def validate_policy(policy: Policy) -> None:
    """Raise `InputError` unless `init` and `set-policy` accept the settings in `policy`."""
    for (section, name), (minimum, maximum) in _SETTING_RANGES.items():
        if not minimum <= (value := getattr(getattr(policy, section), name)) <= maximum:
            raise InputError(f"{section}.{name} is {value}; use {minimum} to {maximum}")


def list_policy_changes(current: Policy, new: Policy) -> list[str]:
    """Return a text such as "rounds.round_interval from 300.0 to 60.0" per changed setting."""
    current_sections = msgspec.to_builtins(current)
    return [
        f"{section}.{name} from {current_value} to {value}"
        for section, settings in msgspec.to_builtins(replace(new, proposal=UNSET)).items()
        for name, value in settings.items()
        if (current_value := current_sections[section].get(name)) != value
    ]


_LAST_BANK_SETTINGS = {"rounds": "payload_retention", "weighting": "clip_multiple"}
"""In each section, the later settings are for the coordinators alone."""


def encode_bank_policy(policy: Policy) -> bytes:
    """Return the bytes that `/policy` serves, and that a header's `policy_digest` names.

    They omit the settings that only the coordinators use. Stored headers depend on that omission.
    """
    sections = msgspec.to_builtins(policy)
    for section, last_name in _LAST_BANK_SETTINGS.items():
        names = list(sections[section])
        for name in names[names.index(last_name) + 1 :]:
            del sections[section][name]
    return msgspec.json.encode(sections)
