"""Why the members elect no leader, and the operator's next step. Pure functions."""

from collections.abc import Mapping

from fedspectra.coordinator.etcd.restore_rule import select_latest_member
from fedspectra.coordinator.etcd.start_rule import BOOTSTRAP_TERM, list_demoted_names
from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.protocol.configuration import Configuration
from fedspectra.protocol.status import NEXT_STEP_LABEL


def describe_halt(statuses: Mapping[str, MemberStatus], configuration: Configuration) -> str:
    """Return the cause of the halt in `statuses`, which has the replicas that answered.

    Replicas that have the same `statuses` name the same step.
    """
    epoch = select_latest_member(statuses).epoch
    members = {name: status for name, status in statuses.items() if status.epoch == epoch}
    demoted_names, majority = list_demoted_names(members), len(configuration.replicas) // 2 + 1
    silent_names = [name for name in configuration.names if name not in statuses]
    awaited_names = ", ".join(name for name in silent_names if name not in demoted_names)
    log_names = sorted(n for n in members.keys() - demoted_names if members[n].has_log)
    latest_name = max(log_names, key=lambda name: members[name].position, default=None)
    restore = f"stop every replica, run `fedspectra restore` on {latest_name}, and start them"

    cause = "waiting for the replicas with the latest data to form a quorum"
    if silent_names:
        cause = f"no quorum, and no answer from {', '.join(silent_names)}"
    if demoted_names:
        cause += f"; {', '.join(sorted(demoted_names))} is demoted"
    if damaged_names := ", ".join(sorted(n for n in statuses if statuses[n].is_damaged)):
        cause += f"; the data of {damaged_names} is damaged"

    if awaited_names:
        step = f"start {awaited_names}"
        if any(status.position.term > BOOTSTRAP_TERM for status in statuses.values()):
            step += " (one that is lost, with an empty data directory)"
            if latest_name and len(statuses) >= majority:
                step += f". If no machine is available, {restore}"
    elif len(log_names) >= majority:
        step = f"if this lasts, remove the cause that the logs name, first that of {latest_name}"
    elif latest_name:
        step = f"if this lasts, {restore}"
    elif damaged_names or epoch:
        step = "if this lasts, stop every replica, and run `fedspectra restore` on one"
    elif any(status.has_served for status in statuses.values()):
        cause = "the consortium has run before, but every replica's data directory is empty"
        step = (
            "start them on their data (check --data-directory and the mounts), or run `fedspectra "
            "restore --backup`. A new consortium needs new kits from `fedspectra init`"
        )
    else:
        return cause
    return f"{cause}. {NEXT_STEP_LABEL} {step}"
