"""Describing the current round for operators."""

from collections.abc import Container, Sequence
from itertools import groupby

from fedspectra.coordinator.rounds.sealing import SealDecision, find_overdue_clients
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.upgrade import UPGRADE_REASON
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.policy import MIN_QUORUM_PERCENT, RoundPolicy
from fedspectra.protocol.status import RoundStatus

LOST_SEGMENT_ADVICE = (
    "Put an intact copy of that file into a replica's data directory, or else stop the replicas "
    "and run `fedspectra restore`, which drops the updates of this round."
)
_NAMED_CLIENT_COUNT = _NAMED_RUN_COUNT = 10
_UNTRAINED_TEXTS = {
    "failed": "Training has failed, and counts toward no quorum, at",
    "unlabelled": "There are no labels to train on, or none outside the periods of incidents, at",
}


def describe_round(
    state: RoundState,
    policy: RoundPolicy,
    decision: SealDecision,
    elapsed: float,
    has_majority: bool,
    unwritable_replicas: Sequence[str] = (),
    halt_reason: str | None = None,
    lost_digests: Container[str] = (),
    lost_segment: str | None = None,
    lost_versions: Sequence[int] = (),
) -> RoundStatus:
    """Return the status of the round in `state`, `elapsed` seconds after its start.

    `halt_reason` says why nothing can commit until a restore, if that is so.
    `unwritable_replicas` are those whose failing disks leave too few replicas to store a file.
    `lost_digests` are the blobs that no replica has, and `lost_segment` is such a file of updates.
    `lost_versions` are the versions that have such a blob, in increasing order.
    """
    counts, enrolled = state.account_counts, max(state.enrolled_account_count, 1)
    missing = sorted(counts.keys() - state.updates.keys(), key=lambda key: (-counts[key], key))
    quorum_percent = max(policy.quorum_percent, MIN_QUORUM_PERCENT)
    contributor_count = min(policy.min_contributors, len(counts))
    missing_share = max(quorum_percent * enrolled - 100 * state.reported_account_count, 0) / (
        100 * enrolled
    )

    def name_clients(client_ids: list[ClientId]) -> str:
        named = client_ids[:_NAMED_CLIENT_COUNT]
        text = ", ".join(f"{key} ({counts[key] / enrolled:.2%})" for key in named)
        other_count = len(client_ids) - len(named)
        return f"{text} and {other_count} more" if other_count else text

    phase = "pacing" if elapsed < 0 and decision.phase != "aggregating" else decision.phase
    remaining = max(decision.due - elapsed, 0.0)
    header = state.head.header
    inputs = {"detector": header.detector_state_digest, "optimizer": header.optimizer_state_digest}
    lost_inputs = [name for name, digest in inputs.items() if digest in lost_digests]
    lost_clients = sorted(
        key for key, (batch, _) in state.updates.items() if batch.segment == lost_segment
    )
    if halt_reason:
        reason = halt_reason
    elif not has_majority:
        reason = "The round waits for a majority of the replicas."
    elif unwritable_replicas:
        reason = (
            "The round waits for a majority of the replicas that can write. Writes fail on the "
            f"disk of {', '.join(unwritable_replicas)}, which may be full or read-only."
        )
    elif phase == "pacing":
        reason = f"The round starts in {-elapsed:.0f} s."
    elif phase == "aggregating" and lost_inputs:
        reason = (
            f"The round cannot be aggregated, because no replica has the {lost_inputs[0]} state of "
            f"version {header.version}. Stop the replicas, and run `fedspectra restore` on each, "
            "with --backup if a backup has that file. Then start all, and follow their logs."
        )
    elif phase == "aggregating" and lost_clients:
        reason = (
            "The round cannot be aggregated, because no replica has an intact copy of "
            f"segments/{lost_segment}, with the accepted update of {name_clients(lost_clients)}. "
            f"{LOST_SEGMENT_ADVICE}"
        )
    elif phase == "aggregating":
        reason = f"The round is sealed, and its {len(state.updates)} updates are being aggregated."
    elif not counts:
        reason = "No bank is enrolled."
    elif phase == "quorum" and not missing_share:
        needed = f"{state.quorum_client_count} of the {contributor_count} contributors"
        if state.quorum_client_count >= contributor_count:
            needed = "1 of the 2 trained updates"
        awaited = name_clients(missing) or "another bank with labels"
        if state.reader_count > len(counts):
            awaited += ". Suspended banks also get each version, so `resume` one with labels"
        reason = f"The round has {needed} that it needs. Waiting for {awaited}."
    elif phase == "quorum":
        reason = (
            f"The {quorum_percent}% quorum lacks {max(missing_share, 1e-4):.2%} of the "
            f"enrolled accounts. Waiting for {name_clients(missing)}."
        )
    elif phase == "overdue_client":
        overdue = find_overdue_clients(state, policy.staleness_limit)
        reason = (
            f"Waiting up to {remaining:.0f} s for "
            f"{name_clients([key for key in missing if key in overdue])}, whose last updates "
            "arrived too late."
        )
    elif missing:
        reason = f"The quorum holds. Waiting up to {remaining:.0f} s for {name_clients(missing)}."
    else:
        reason = "Every bank has reported, and the round is being sealed."
    untrained_reasons = {
        key: state.untrained_reasons.get(key) if key in state.updates else state.deferrals.get(key)
        for key in sorted(counts)
    }
    for untrained_reason, text in _UNTRAINED_TEXTS.items():
        if client_ids := [
            key for key, each in untrained_reasons.items() if each == untrained_reason
        ]:
            reason += f" {text} {name_clients(client_ids)}."
    if lost_versions and not halt_reason:
        reason += (
            f" The replicas have lost a file of version {_format_versions(lost_versions)}. Copy a "
            "backup's blobs/ and packs/ into a stopped replica's data directory."
        )
    return RoundStatus(
        number=state.round,
        phase=phase,
        reason=reason if state.is_upgraded else f"{reason} {UPGRADE_REASON}",
        elapsed_seconds=elapsed,
        enrolled_account_count=state.enrolled_account_count,
        reported_account_count=state.reported_account_count,
        missing_quorum_share=missing_share,
        reported_clients=tuple(sorted(state.updates)),
        missing_clients=tuple(missing),
    )


def _format_versions(versions: Sequence[int]) -> str:
    """Return the first runs of the increasing `versions`, such as "1-3, 7"."""
    groups = groupby(enumerate(versions), lambda each: each[1] - each[0])
    runs = [[version for _, version in group] for _, group in groups]
    text = ", ".join(f"{i[0]}-{i[-1]}" if i[1:] else str(i[0]) for i in runs[:_NAMED_RUN_COUNT])
    other_count = sum(map(len, runs[_NAMED_RUN_COUNT:]))
    return f"{text} and {other_count} more" if other_count else text
