"""Decides which model version scores the bank's accounts, for every process of the bank.

`select_version` records what has passed, and `load_selection` derives the result from the records:
the pin, the accepted version and the latest rollback. A restore is a rollback for a bank that has
selected one of the versions that it has lost or discarded. If the bank has left out the restored
version, that must first pass against an earlier one.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from itertools import compress
from pathlib import Path
from typing import NamedTuple

from fedspectra.client.model_cache import load_model_version
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.scoring.gate_files import (
    ACCEPTED,
    PINNED,
    REFERENCES,
    GateFiles,
    Marker,
    Revision,
    SelectionError,
)
from fedspectra.client.scoring.held_ranges import add_held_range
from fedspectra.client.standby.directives import record_pin
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.learning.architectures import find_architecture
from fedspectra.learning.assessment import Verdict, assess_epochs, judge_candidate
from fedspectra.learning.examples import Examples
from fedspectra.protocol.errors import ConfigurationError, FedspectraError, TrainingError
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_MIN_VALIDATION_FACTOR = 0.6
_FIRST_REFERENCE_VERSION = 15
"""The alerts of earlier versions halve and double in healthy training. That also applies to a new
network for as many rounds."""


class Selection(NamedTuple):
    """The version that scores the bank's accounts."""

    model_version: ModelVersion
    is_pinned: bool = False
    hold_message: str | None = None
    """Why the latest version has not passed, if it has not."""
    problem: str | None = None
    """Why this is an earlier version than the selected one. No rollback has withdrawn it."""

    def allows_version(self, version: int) -> bool:
        """Return whether `version` may go on scoring until `model_version` is ready."""
        selected = self.model_version
        return version == selected.version if self.is_pinned else selected.is_successor_of(version)

    def is_followed_by(self, version: int) -> bool:
        """Return whether `version` is the selected one."""
        return version == self.model_version.version and self.problem is None

    def check_graph(self, graph: Graph) -> None:
        """Raise `SelectionError` if `model_version` cannot score `graph`."""
        if problem := _find_problem(self.model_version, graph):
            kind = "pinned" if self.is_pinned else "selected"
            raise SelectionError(
                f"the {kind} version {self.model_version.version} cannot score: {problem}"
            )


class VersionGate:
    """The gate of the bank whose state is in `state_directory`. Each thread needs its own.

    `fetch_version` downloads a version that the bank has missed, or whose copy is damaged.
    """

    def __init__(
        self, state_directory: Path, fetch_version: Callable[[int], ModelVersion] | None = None
    ) -> None:
        self._state_directory, self._fetch_version = state_directory, fetch_version
        self._files, self._epochs = GateFiles(state_directory), EpochStore(state_directory)
        self._predecessor_holds: dict[int, str | None] = {}
        self._restore_versions: dict[int, ModelVersion | None] = {}
        """The downloads of `_offer_restore`, until a version passes."""

    def select_version(
        self, graph: Graph, examples: Examples | None, latest: ModelVersion
    ) -> Selection:
        """Pass `latest` through the gate, and return `load_selection`.

        Versions are assessed on the bank's `graph` and its `examples`. Their epochs are stored.
        Raise `SelectionError` if the selected version is missing or cannot score `graph`.
        """
        hold_message, is_pinned = None, self._apply_pin(latest)
        with use_background_pool(), suppress(TrainingError):
            self._offer_restore(graph, examples, latest)
        latest = replace(latest, rollback_version=self._find_rollback_version(latest))
        accepted = self._files.load_accepted()
        # A rollback applies behind a pin, so that its end never brings back a withdrawn version.
        if not is_pinned or (accepted and accepted.version < latest.rollback_version):
            with use_background_pool():  # A new part's scores are more urgent.
                self._accept_missed_version(graph, examples, latest)
                hold_message = self._offer_version(graph, examples, latest)
        selection = self.load_selection() or Selection(latest)
        selection.check_graph(graph)
        self._epochs.get_epoch(graph, examples, selection.model_version)
        return selection if selection.is_pinned else selection._replace(hold_message=hold_message)

    def load_selection(self) -> Selection | None:
        """Return the pinned version, or else the accepted one. A new gate gives the client's saved
        version, if there is one.

        Raise `SelectionError` if the bank has no copy of a version that may score.
        """
        # Without the lock, a paused reader holds up no writer.
        with suppress(SelectionError):
            if (selection := self._derive_selection()) is None or selection.problem is None:
                return selection
        with self._files.lock_files(is_shared=True):  # A writer may have been between two files.
            return self._derive_selection()

    def load_serving_version(self) -> ModelVersion | None:
        """Return the version of `load_selection`, or None if that is not the selected one."""
        with suppress(SelectionError):
            if (selection := self.load_selection()) and not selection.problem:
                return selection.model_version
        return None

    def list_versions(self) -> list[ModelVersion]:
        """Return the accepted and the pinned version, if they exist."""
        return [*filter(None, (self._files.load_accepted(), self.load_pinned_version()))]

    def load_pinned_version(self) -> ModelVersion | None:
        """Return the bank's copy of the pinned version, if it has one."""
        return self._files.load_version(PINNED)

    def accept_version(self, model_version: ModelVersion) -> None:
        """Let `model_version` pass, unless a later one has. It becomes the gate's reference."""
        self._record_acceptance(model_version, REFERENCES)

    def note_rollback(self, latest: ModelVersion) -> None:
        """Apply the rollback in the history of `latest` in this instance, without writing."""
        # A new gate has only the client's saved version, which a marker would hide.
        stored = self._files.load_accepted() or load_model_version(self._state_directory)
        stored_version = stored.version if stored else 0
        if (version := self._find_rollback_version(latest, stored_version)) > stored_version:
            self._files.note_rollback(version)

    def pin_version(self, model_version: ModelVersion) -> None:
        """Select `model_version` until `unpin_version`. Later versions are compared with it."""
        with self._files.lock_files():
            record_pin(self._state_directory, model_version.version)
            self._files.save_version(model_version, [PINNED])

    def unpin_version(self) -> int | None:
        """End the pin, and return the number of its version, or None if there was none."""
        with self._files.lock_files():
            version = None
            with suppress(SelectionError):
                version = self._files.read_pin().version
            record_pin(self._state_directory, None)
            self._release_pinned_version()
        return version

    @property
    def has_pending_versions(self) -> bool:
        """Whether only this instance has a version, because it could not be stored."""
        return bool(self._files.pending)

    def save_pending_versions(self) -> None:
        """Store the selected versions that a full disk has refused, if that is possible now."""
        with self._files.lock_files(), suppress(OSError, SelectionError):
            self._files.save_pending()

    def read_revision(self) -> Revision:
        """Return values that change with the pinned version and with the accepted one."""
        return self._files.read_revision()

    def _derive_selection(self) -> Selection | None:
        files = self._files
        if (pinned_number := files.read_pin().version) is not None:
            if pinned := files.find_version(pinned_number):
                return Selection(pinned, is_pinned=True)
            raise SelectionError(
                f"{_describe_missing_copy(f'the pinned version {pinned_number}')} If a restore has "
                "dropped that version, run `fedspectra unpin-version`, or pin another."
            )
        marker, accepted = files.read_marker(), files.load_accepted()
        if not (marker or accepted or files.has_file(ACCEPTED)):
            saved = load_model_version(self._state_directory)
            return Selection(saved) if saved else None
        if accepted and (marker is None or marker.version <= accepted.version):
            return Selection(accepted)
        problem = _describe_missing_copy(
            f"the selected version {marker.version}" if marker else "the selected version"
        )
        if accepted and marker and marker.rollback_version <= accepted.version:
            return Selection(accepted, problem=problem)
        raise SelectionError(problem)

    def _apply_pin(self, latest: ModelVersion) -> bool:
        """Make the gate's files follow the recorded pin, and return whether there is one."""
        files = self._files
        pin, stored = files.read_pin(), files.load_version(PINNED)
        if pin.version is None and (stored or files.has_file(PINNED)):
            with files.lock_files():
                if files.read_pin() == pin:
                    self._release_pinned_version()
        elif pin.version is not None and (stored is None or stored.version != pin.version):
            pinned = self._get_version(pin.version, latest)
            with files.lock_files():
                if pinned and files.read_pin() == pin:
                    files.save_version(pinned, [PINNED])
        return pin.version is not None

    def _release_pinned_version(self) -> None:
        """Accept the version of an ended pin, unless it is withdrawn. The caller holds the lock."""
        pinned, rollback_version = self._files.load_version(PINNED), self._read_rollback_version()
        if pinned and pinned.version >= rollback_version:
            self._write_acceptance(pinned, REFERENCES)
        self._files.delete_pinned()

    def _accept_missed_version(
        self, graph: Graph, examples: Examples | None, latest: ModelVersion
    ) -> None:
        """Accept the last version that passes untested, if the bank has not stored it.

        That is a rollback, a version that was pinned, or the one that the marker names.
        """
        accepted, marker = self._files.load_accepted(), self._files.read_marker()
        versions = [marker.version] if marker else []
        if accepted or marker:
            versions += [latest.rollback_version, self._files.read_pin().accepted_version or 0]
        if versions and (accepted is None or accepted.version < max(versions)):
            missed = self._get_version(max(versions), latest)
            if missed and not _find_problem(missed, graph):
                with suppress(TrainingError):
                    self._epochs.get_epoch(graph, examples, missed)
                    self.accept_version(missed)

    def _offer_restore(self, graph: Graph, examples: Examples | None, latest: ModelVersion) -> None:
        """Accept the restore of a version that the bank has left out, or else `latest`, if it
        passes against an ancestor. The lost versions are no measure: they may leak the labels."""
        accepted, known = self._files.load_accepted(), self._restore_versions
        self._restore_versions = {}
        if accepted is None or (version := _find_reference_version(latest, accepted)) is None:
            return
        numbers = version, latest.find_skipping_restore(accepted.version)
        reference, restored = (known.get(i) or self._get_version(i, latest) for i in numbers)
        self._restore_versions = dict(zip(numbers, (reference, restored), strict=True))
        if reference is None or _find_problem(reference, graph):
            return
        for candidate in {each.version: each for each in (restored, latest) if each}.values():
            if not (
                _find_problem(candidate, graph)
                or _is_network_untrained(candidate, reference)
                or self._judge_version(graph, examples, candidate, reference).objection
            ):
                self.accept_version(candidate)
                return

    def _offer_version(
        self, graph: Graph, examples: Examples | None, candidate: ModelVersion
    ) -> str | None:
        """Accept `candidate` if it passes, or return why it is held back."""
        accepted = self._files.load_accepted()
        if accepted and (accepted.version >= candidate.version or _find_problem(candidate, graph)):
            return None
        if _is_network_untrained(candidate, accepted):
            hold_message = self._offer_predecessor(graph, examples, candidate)
            if accepted := self._files.load_accepted():
                if accepted.version < candidate.rollback_version:  # Neither of the two may score.
                    with self._files.lock_files():
                        marker = Marker(candidate.rollback_version, candidate.rollback_version)
                        self._files.write_marker(max(marker, self._files.read_marker() or marker))
                return hold_message
        if accepted and _find_problem(accepted, graph):
            accepted = None
        Selection(candidate).check_graph(graph)
        objection, *are_best = self._judge_version(graph, examples, candidate, accepted)
        if accepted and objection:
            return (
                f"version {candidate.version} is held back, and scores stay at version "
                f"{accepted.version}: {objection}. Tell the consortium's operator. To use it "
                "anyway, run `fedspectra pin-version`, then `fedspectra unpin-version`."
            )
        if accepted and (
            accepted.policy.model != candidate.policy.model
            or accepted.version < candidate.network_version
        ):
            are_best = [True, True]  # The earlier model's features can then leave the graph.
        self._record_acceptance(candidate, (*compress(REFERENCES, are_best),))
        return None

    def _offer_predecessor(
        self, graph: Graph, examples: Examples | None, untrained: ModelVersion
    ) -> str | None:
        """Offer the last version before the network of `untrained` once, if the bank has missed it.

        Return why that version is held back, if it is.
        """
        accepted, version = self._files.load_accepted(), untrained.network_version - 1
        if accepted and accepted.version >= version:
            return None
        holds = self._predecessor_holds
        if version not in holds and (predecessor := self._get_version(version, untrained)):
            is_usable = not _find_problem(predecessor, graph)
            holds[version] = (
                self._offer_version(graph, examples, predecessor) if is_usable else None
            )
        return holds.get(version)

    def _judge_version(
        self,
        graph: Graph,
        examples: Examples | None,
        latest: ModelVersion,
        accepted: ModelVersion | None,
    ) -> Verdict:
        """Return the verdict on `latest`. It is never compared with a withdrawn version."""
        try:
            epochs = [self._epochs.get_epoch(graph, examples, latest)]
        except TrainingError as error:
            if accepted is None:
                raise
            return Verdict(str(error).rstrip("."))
        if accepted is None or _is_unconditional(latest, accepted.version):
            return Verdict(None, has_lowest_loss=True, has_most_alerts=True)
        references = [
            each
            if each
            and latest.rollback_version <= each.version <= accepted.version
            and not _find_problem(each, graph)
            else accepted
            for each in map(self._files.load_version, REFERENCES)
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

    def _get_version(self, version: int, latest: ModelVersion) -> ModelVersion | None:
        """Return `version` from the bank's copies or from the replicas, or else None."""
        found = latest if latest.version == version else self._files.find_version(version)
        if found is None and self._fetch_version:
            try:
                return self._fetch_version(version)
            except FedspectraError as error:
                logger.warning("Cannot download version %d: %s", version, error)
        return found

    def _find_rollback_version(self, latest: ModelVersion, saved_version: int = 0) -> int:
        """Return the version before which the history of `latest` withdraws all at this bank.

        A restore that has skipped neither `saved_version` nor one of the gate's versions lets no
        version pass untested. Nor does the restore of a version that the gate has left out.
        """
        files, versions = self._files, [saved_version]
        if (
            not latest.skipped_ranges
            or _find_reference_version(latest, files.load_accepted()) is not None
        ):
            return latest.rollback_version
        with suppress(SelectionError):
            pin = files.read_pin()
            versions += filter(None, (pin.version, pin.accepted_version))
        records = files.read_marker(), *map(files.load_version, (ACCEPTED, *REFERENCES))
        versions += (each.version for each in records if each)
        return max([latest.rollback_version, *map(latest.find_skipping_restore, versions)])

    def _read_rollback_version(self) -> int:
        records = self._files.read_marker(), self._files.load_accepted()
        return max((each.rollback_version for each in records if each), default=0)

    def _record_acceptance(self, model_version: ModelVersion, references: tuple[str, ...]) -> None:
        """Store `model_version` as accepted, unless any process has accepted a later version."""
        with self._files.lock_files():
            records = self._files.read_marker(), self._files.load_accepted()
            if all(each.version <= model_version.version for each in records if each):
                self._write_acceptance(model_version, references)

    def _write_acceptance(self, model_version: ModelVersion, references: tuple[str, ...]) -> None:
        rollback_version = max(
            self._find_rollback_version(model_version), self._read_rollback_version()
        )
        if previous := self._files.load_accepted():
            ranges = add_held_range(
                previous.held_ranges, previous.version + 1, model_version.version
            )
            model_version = replace(model_version, held_ranges=ranges)
            restore_version = model_version.find_skipping_restore(previous.version)
            rollback_version = max(rollback_version, restore_version)
        self._files.save_version(model_version, (ACCEPTED, *references))
        self._files.write_marker(Marker(model_version.version, rollback_version))


def _describe_missing_copy(description: str) -> str:
    return (
        f"the state directory has no intact copy of {description}. The client stores one once a "
        "replica answers and the disk has space."
    )


def _find_problem(model_version: ModelVersion, graph: Graph) -> str | None:
    """Return why `model_version` cannot score `graph`, if it cannot."""
    model, stored_names = model_version.policy.model, {*graph.feature_names}
    try:
        find_architecture(model.architecture)
    except ConfigurationError as error:
        return str(error)
    if names := [name for name in model.feature_names if name not in stored_names]:
        return f"the client has not ingested its features {', '.join(names[:5])}."
    return None


def _find_reference_version(latest: ModelVersion, accepted: ModelVersion | None) -> int | None:
    """Return the ancestor that tests a restore which has skipped `accepted` and returned into its
    `held_ranges`, or None if `latest` has no such restore.

    It is the last version up to the restored one that the gate has passed, or passes untested.
    """
    for first, end in latest.skipped_ranges:
        if accepted and first <= accepted.version < end:
            for held_first, held_end in accepted.held_ranges:
                if held_first <= (source := first - 1) < held_end:
                    early_version = min(source, _FIRST_REFERENCE_VERSION)
                    return max(held_first - 1, latest.rollback_version, early_version)
    return None


def _is_suspect(latest: ModelVersion, lowest_loss: ModelVersion, most_alerts: ModelVersion) -> bool:
    """Return whether the published validation has fallen, or no version with the training settings
    of `latest` has yet had as many alerts as those with the earlier settings."""
    usual = max(min(each.published_auprcs, default=0) for each in (lowest_loss, most_alerts))
    has_fallen = min(latest.published_auprcs, default=1) < _MIN_VALIDATION_FACTOR * usual
    return has_fallen or latest.adaptation_training != most_alerts.adaptation_training


def _is_unconditional(latest: ModelVersion, reference_version: int) -> bool:
    """Return whether `reference_version` is too early, or withdrawn, to hold `latest` back."""
    return reference_version < max(_FIRST_REFERENCE_VERSION, latest.rollback_version)


def _is_network_untrained(candidate: ModelVersion, accepted: ModelVersion | None) -> bool:
    """Return whether `candidate` has a new network, which is too recent to replace a trained one.

    A rollback to such a network is the operator's choice.
    """
    first_version, round_count = candidate.network_version, candidate.trained_round_count
    if round_count is None:  # Release 0.4 has saved it, and the next download has its lineage.
        if accepted is None or candidate.policy.model.has_same_network(accepted.policy.model):
            return False
        first_version = accepted.version + 1
        round_count = candidate.version - first_version
    return (
        first_version > (accepted.version if accepted else 0)
        and not _is_unconditional(candidate, first_version - 1)
        and round_count < _FIRST_REFERENCE_VERSION
    )
