"""The product's gate at each bank, in healthy training and after a wrong learning rate."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.model_safety.consortium import Consortium
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.protocol.manifest import summarize_validation

WRONG_LEARNING_RATE, SOUND_LEARNING_RATE = 0.2, 0.015
_WRONG_ROUND_COUNT = 20
_ALERT_THRESHOLD = 0.5


def _run_round(consortium: Consortium, directory: Path) -> list[tuple[bool, int]]:
    """Train one round. Return by bank whether it holds the version back, and its alerts."""
    consortium.run_rounds(1)
    results = []
    for index, graph in enumerate(consortium.graphs):
        examples = consortium.examples[index] if consortium.examples else None
        (state_directory := directory / str(index)).mkdir(parents=True, exist_ok=True)
        selection = VersionGate(state_directory).select_version(
            graph, examples, consortium.get_version()
        )
        scores = AccountScorer(
            graph, selection.model_version, examples, state_directory
        ).score_rows()["score"]
        results.append((selection.hold_message is not None, int((scores > _ALERT_THRESHOLD).sum())))
    return results


def measure_gate(
    consortium: Consortium, round_count: int, onsets: tuple[int, ...]
) -> dict[str, object]:
    """Return the healthy versions that banks hold back, and the alerts of each bank before the
    wrong rate from each of `onsets` with the fewest after it.

    The last onset also tries a sound rate.
    """
    sound_results: list[tuple[bool, int]] = []
    held_count, cases, auprcs, wrong_auprcs = 0, [], [], []
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for version in range(1, round_count + 1):
            results = _run_round(consortium, directory / "healthy")
            held_count += sum(is_held for is_held, _ in results)
            auprcs.append(summarize_validation(consortium.contributors).auprc)
            if version == onsets[-1]:
                shutil.copytree(directory / "healthy", directory / "sound")
                branch = consortium.create_branch(learning_rate=SOUND_LEARNING_RATE)
                for _ in range(_WRONG_ROUND_COUNT):
                    sound_results += _run_round(branch, directory / "sound")
            if version in onsets:
                shutil.copytree(directory / "healthy", branch_directory := directory / str(version))
                branch, later = consortium.create_branch(learning_rate=WRONG_LEARNING_RATE), []
                wrong_auprcs.append([])
                for _ in range(_WRONG_ROUND_COUNT):
                    later.append(_run_round(branch, branch_directory))
                    wrong_auprcs[-1].append(summarize_validation(branch.contributors).auprc)
                cases += zip(
                    (count for _, count in results),
                    np.min(later, axis=0)[:, 1].tolist(),
                    strict=True,
                )
    return {
        "healthy_versions": round_count * len(consortium.graphs),
        "held_versions": held_count,
        "versions_with_sound_rate": len(sound_results),
        "held_with_sound_rate": sum(is_held for is_held, _ in sound_results),
        "halved_cases": sum(2 * fewest <= before for before, fewest in cases if before),
        "alerts_before_and_fewest": cases,
        "validation_auprc": auprcs,
        "validation_auprc_with_wrong_rate": wrong_auprcs,
    }
