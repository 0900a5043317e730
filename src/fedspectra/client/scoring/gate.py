"""Decides which model version scores the bank's accounts, for every process of the bank.

    gate/accepted.bin      the latest version that has passed
    gate/lowest-loss.bin   the two versions that a new one is compared with
    gate/most-alerts.bin
    gate/pinned.bin        the version that the bank has chosen, if any

These are the consortium's parameters, so an erasure need not delete them.
"""

import logging
from contextlib import suppress
from dataclasses import replace
from itertools import compress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.learning.architectures import is_installed
from fedspectra.learning.assessment import Verdict, assess_epochs, judge_candidate
from fedspectra.learning.examples import Examples
from fedspectra.protocol.errors import TrainingError
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import create_directory, read_file_revision, sync_directory
from fedspectra.system.locks import keep_state_owner

logger = logging.getLogger(__name__)

_ACCEPTED, _PINNED = "accepted.bin", "pinned.bin"
_REFERENCES = ("lowest-loss.bin", "most-alerts.bin")
_MIN_VALIDATION_FACTOR = 0.6
_FIRST_REFERENCE_VERSION = 15
"""The alerts of earlier versions halve and double in healthy training. That also applies to a new
network for as many versions."""


class Selection(NamedTuple):
    """The version that scores the bank's accounts."""

    model_version: ModelVersion
    is_pinned: bool = False
    hold_message: str | None = None
    """Why the latest version has not passed, if it has not."""


class Revision(NamedTuple):
    """The `read_file_revision` of two of the gate's files."""

    pinned: object
    accepted: object


class VersionGate:
    """The gate of the bank whose state is in `state_directory`. Each thread needs its own."""

    def __init__(self, state_directory: Path) -> None:
        self._state_directory, self._directory = state_directory, state_directory / "gate"
        self._epochs = EpochStore(state_directory)
        self._versions: dict[str, tuple[object, ModelVersion | None]] = {}

    def select_version(
        self, graph: Graph, examples: Examples | None, latest: ModelVersion
    ) -> Selection:
        """Return the pinned version, or else `latest` if it passes, or else the last that did.

        Versions are assessed on the bank's `graph` and its `examples`. Their epochs are stored.
        """
        pinned, accepted = (
            self._load_applicable_version(name, graph) for name in (_PINNED, _ACCEPTED)
        )
        if pinned or (accepted and _is_same_version(accepted, latest)):
            self._epochs.get_epoch(graph, examples, pinned or latest)
            return Selection(pinned or latest, is_pinned=pinned is not None)
        if accepted and (not _can_apply(latest, graph) or _is_network_untrained(latest, accepted)):
            return Selection(accepted)
        with use_background_pool():  # A new part's scores are more urgent.
            objection, *are_best = self._judge_version(graph, examples, latest, accepted)
        if accepted and objection:
            message = (
                f"version {latest.version} is held back, and scores stay at version "
                f"{accepted.version}: {objection}. Tell the consortium's operator. To use it "
                "anyway, run `fedspectra pin-version`, then `fedspectra unpin-version`."
            )
            return Selection(accepted, hold_message=message)
        if accepted and accepted.policy.model != latest.policy.model:
            are_best = [True, True]  # The earlier model's features can then leave the graph.
        try:
            self._save_version(latest, [*compress(_REFERENCES, are_best), _ACCEPTED])
        except OSError as error:  # A bank with a full disk still needs its scores.
            logger.warning("Cannot record that version %d has passed: %s", latest.version, error)
        return Selection(latest)

    def load_serving_version(self) -> ModelVersion | None:
        """Return the last result of `select_version`, or else the client's saved version."""
        selected = self._load_version(_PINNED) or self._load_version(_ACCEPTED)
        return selected or load_model_version(self._state_directory)

    def list_versions(self) -> list[ModelVersion]:
        """Return the accepted and the pinned version, if they exist."""
        return [*filter(None, map(self._load_version, (_ACCEPTED, _PINNED)))]

    def accept_version(self, model_version: ModelVersion) -> None:
        """Let `model_version` pass. Later versions are compared with it."""
        self._save_version(model_version, [*_REFERENCES, _ACCEPTED])

    def pin_version(self, model_version: ModelVersion) -> None:
        """Select `model_version` until `unpin_version`. Later versions are compared with it."""
        self._save_version(model_version, [_PINNED])

    def unpin_version(self) -> ModelVersion | None:
        """End the pin, and return its version, or None if there was none."""
        if pinned := self._load_version(_PINNED):
            self.accept_version(pinned)
        with suppress(FileNotFoundError):
            (self._directory / _PINNED).unlink()
            sync_directory(self._directory)
        return pinned

    def read_revision(self) -> Revision:
        """Return values that change with the pinned version and with the accepted one."""
        return Revision(
            *(read_file_revision(self._directory / name) for name in (_PINNED, _ACCEPTED))
        )

    def _judge_version(
        self,
        graph: Graph,
        examples: Examples | None,
        latest: ModelVersion,
        accepted: ModelVersion | None,
    ) -> Verdict:
        """Return the verdict on `latest`. An operator's rollback since `accepted` always passes."""
        try:
            epochs = [self._epochs.get_epoch(graph, examples, latest)]
        except TrainingError as error:
            if accepted is None:
                raise
            return Verdict(str(error).rstrip("."))
        if accepted is None or _is_unconditional(latest, accepted):
            return Verdict(None, has_lowest_loss=True, has_most_alerts=True)
        references = [
            self._load_applicable_version(name, graph) or accepted for name in _REFERENCES
        ]
        is_suspect = _is_suspect(latest, *references)
        references += [accepted] * is_suspect
        epochs += (self._epochs.get_epoch(graph, examples, each) for each in references)
        candidate, lowest_loss, most_alerts, *serving = assess_epochs(graph, examples, epochs)
        # With few alerts, the reference is chosen at a lower threshold, and may have none of them.
        for each in serving:
            if (verdict := judge_candidate(candidate, lowest_loss, each, is_suspect)).objection:
                return verdict
        return judge_candidate(candidate, lowest_loss, most_alerts, is_suspect)

    def _load_version(self, name: str) -> ModelVersion | None:
        revision = read_file_revision(self._directory / name)
        if name not in self._versions or self._versions[name][0] != revision:
            self._versions[name] = revision, load_model_version(self._directory, name)
        return self._versions[name][1]

    def _load_applicable_version(self, name: str, graph: Graph) -> ModelVersion | None:
        model_version = self._load_version(name)
        return model_version if model_version and _can_apply(model_version, graph) else None

    def _save_version(self, model_version: ModelVersion, names: list[str]) -> None:
        model_version = replace(model_version, entry=None)
        with keep_state_owner(self._directory, self._state_directory):
            create_directory(self._directory, 0o700)
            for name in names:
                save_model_version(self._directory, model_version, name)


def _can_apply(model_version: ModelVersion, graph: Graph) -> bool:
    model = model_version.policy.model
    return {*model.feature_names} <= {*graph.feature_names} and is_installed(model.architecture)


def _is_suspect(latest: ModelVersion, lowest_loss: ModelVersion, most_alerts: ModelVersion) -> bool:
    """Return whether the published validation has fallen, or no version with the training settings
    of `latest` has yet had as many alerts as those with the earlier settings."""
    usual = max(min(each.published_auprcs, default=0) for each in (lowest_loss, most_alerts))
    has_fallen = min(latest.published_auprcs, default=1) < _MIN_VALIDATION_FACTOR * usual
    return has_fallen or latest.policy.training != most_alerts.policy.training


def _is_unconditional(latest: ModelVersion, accepted: ModelVersion) -> bool:
    return accepted.version < max(_FIRST_REFERENCE_VERSION, latest.rollback_version)


def _is_network_untrained(latest: ModelVersion, accepted: ModelVersion) -> bool:
    """Return whether `latest` has another network, which is too recent to replace `accepted`."""
    is_new = not latest.policy.model.has_same_network(accepted.policy.model)
    is_recent = latest.version <= accepted.version + _FIRST_REFERENCE_VERSION
    return is_new and is_recent and not _is_unconditional(latest, accepted)


def _is_same_version(first: ModelVersion, second: ModelVersion) -> bool:
    return (first.version, first.policy) == (second.version, second.policy) and all(
        np.array_equal(values, second.parameters[name]) for name, values in first.parameters.items()
    )
