"""How soon a faulty update is flagged, what it costs the others, and whether healthy ones are."""

from benchmarks.model_safety.consortium import UPDATE_FAULTS, Consortium
from fedspectra.detection.encoding import decode_state


def measure_faults(consortium: Consortium, onset: int, round_count: int) -> dict[str, object]:
    """Return by fault, which begins after `onset` rounds: the rounds until it is flagged, and the
    others' AUPRC after `round_count` rounds, as also for a clean run
    and for one without the bank."""
    consortium.run_rounds(onset)
    figures: dict[str, object] = {}
    branch = consortium.create_branch()
    branch.fault = "absent"
    branch.run_rounds(round_count)
    figures["absent"] = {"auprc": round(branch.measure_auprc(branch.faulty_index), 4)}
    for fault in (None, *UPDATE_FAULTS):
        branch, delay, false_alarms = consortium.create_branch(), None, set()
        branch.fault = fault
        for index in range(round_count):
            branch.run_rounds(1)
            alarms = set(branch.list_update_alarms())
            if fault and branch.faulty_index in alarms:
                delay = delay or index + 1
            false_alarms |= alarms - {branch.faulty_index} if fault else alarms
        figures[fault or "clean"] = {
            "rounds_to_flag": delay,
            "is_flagged_at_end": branch.faulty_index in alarms,
            "false_alarms": len(false_alarms),
            "auprc": round(branch.measure_auprc(branch.faulty_index), 4),
        }
    return figures


def measure_healthy(
    consortium: Consortium, round_count: int, has_pattern: bool
) -> dict[str, float]:
    """Return the alarms and the highest total of evidence in `round_count` healthy rounds.

    With `has_pattern`, the largest bank alone gets a new fraud pattern 30 rounds before the end.
    """
    max_total, alarmed = 0.0, set()
    for index in range(round_count):
        if has_pattern and index == round_count - 30:
            consortium.deliver_new_pattern()
        consortium.run_rounds(1)
        alarmed.update(consortium.list_update_alarms())
        banks = decode_state(consortium._detector_state).banks.values()
        max_total = max(
            max_total, *(max(each.updates.totals.values(), default=0) for each in banks)
        )
    return {
        "updates": round_count * len(consortium.graphs),
        "false_alarms": len(alarmed),
        "max_total": max_total,
    }
