"""Which models the bank can apply, and so which features it ingests, while the model changes."""

import logging
from dataclasses import replace
from pathlib import Path

import msgspec

from fedspectra.client.feature_checks import FeatureChecker
from fedspectra.client.model_cache import load_model_version
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.graph.version import Graph
from fedspectra.learning.architectures import find_architecture
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource

logger = logging.getLogger(__name__)


class ModelReadiness:
    """Ingests the features of the latest model, and of each that the gate still applies.

    A bank that cannot apply the latest model continues with the last one that it could.
    """

    def __init__(self, state_directory: Path) -> None:
        self._gate = VersionGate(state_directory)
        self._usable_version = load_model_version(state_directory)
        self._unusable_model: ModelSpec | None = None
        self._checker = FeatureChecker()
        self._accounts_problem: str | None = None
        """Why the accounts cannot be read again with other features."""
        self.ready_proposal: int | None = None
        """The `version` of the latest proposal, if the bank is ready for it."""
        self.problem: str | None = None
        """What the bank lacks for the latest model, or else for the proposed one."""

    def ingest_files(self, graphs: ScoredGraphs, source: BankSource, latest: ModelVersion) -> None:
        """Ingest `source` into `graphs`, under the `latest` version that the bank has received."""
        stored = graphs.current.graph.feature_names if graphs.current else ()
        self._accounts_problem = _find_accounts_problem(graphs) if stored else None
        versions = [latest, *self._gate.list_versions(), *filter(None, [self._usable_version])]
        models = dict.fromkeys(each.policy.model for each in versions)
        # With a single model, the ingest itself reports what is missing.
        problems = {
            each: self._find_problem(each, source, stored) if len(models) > 1 else None
            for each in models
        }
        if self._accounts_problem:
            problems |= self._find_abandoned_models(latest.policy.model, [*models], source, stored)
        usable = next((each for each in versions if not problems[each.policy.model]), latest)
        self._unusable_model = None if usable is latest else latest.policy.model
        if usable is not latest and not self._gate.list_versions():
            self._gate.accept_version(usable)
        self._usable_version = usable
        applied = (each.policy.model for each in (usable, *self._gate.list_versions()))
        names = {
            name: None for each in applied if not problems.get(each) for name in each.feature_names
        }
        if self._accounts_problem and names.keys() <= {*stored}:
            names = dict.fromkeys(stored)  # Under other features, no stored account could stay.
        try:
            graphs.ingest_snapshot(source, self.substitute_model(latest), tuple(names))
        finally:
            was_blocked = self._accounts_problem is not None and usable is not latest
            self._accounts_problem = _find_accounts_problem(graphs)
            self._check_proposal(latest, problems[latest.policy.model], source, tuple(names))
        if was_blocked and self._accounts_problem is None:
            self.ingest_files(graphs, source, latest)

    def substitute_model(self, latest: ModelVersion) -> ModelVersion:
        """Return `latest`, with the model of the last ingest if that is another one."""
        usable = self._usable_version
        if usable is None or usable.policy.model == latest.policy.model:
            return latest
        return replace(
            latest,
            policy=msgspec.structs.replace(latest.policy, model=usable.policy.model),
            parameters=usable.parameters,
            averaged_parameters=usable.averaged_parameters,
        )

    def can_train(self, latest: ModelVersion) -> bool:
        """Return False if the last ingest has found that the bank cannot apply `latest`."""
        return latest.policy.model != self._unusable_model

    def find_model_problem(self, model: ModelSpec, source: BankSource, graph: Graph) -> str | None:
        """Return why the bank of `graph` cannot apply `model`, even after an ingest of `source`."""
        return self._find_problem(model, source, graph.feature_names)

    def _check_proposal(
        self, latest: ModelVersion, problem: str | None, source: BankSource, stored: tuple[str, ...]
    ) -> None:
        """Set `ready_proposal` and `problem`, given the `problem` of the model of `latest`."""
        proposal, message = latest.policy.proposal, None
        proposal_problem = self._find_problem(proposal.model, source, stored) if proposal else None
        self.ready_proposal = proposal.version if proposal and not proposal_problem else None
        if problem:
            message = (
                "the consortium's model has changed. This bank keeps the scores of its earlier "
                f"one, and does not train, until this is corrected: {problem}"
            )
        elif proposal_problem:
            message = f"this bank is not ready for the consortium's next model: {proposal_problem}"
        if message and message != self.problem:
            logger.warning("%s", message)
        self.problem = message

    def _find_problem(
        self, model: ModelSpec, source: BankSource, stored: tuple[str, ...]
    ) -> str | None:
        """Return what keeps a bank whose graph has the `stored` features from applying `model`."""
        try:
            find_architecture(model.architecture)
        except ConfigurationError as error:
            return str(error)
        if not (added := {*model.feature_names} - {*stored}):
            return None
        problem = self._checker.find_problem(added, source, stored)
        return problem.message if problem else self._accounts_problem

    def _find_abandoned_models(
        self,
        latest: ModelSpec,
        models: list[ModelSpec],
        source: BankSource,
        stored: tuple[str, ...],
    ) -> dict[ModelSpec, str | None]:
        """Return the problems of `models` if the files have moved on from earlier ones to `latest`.

        Those would block every ingest, and with it the gate. A pinned model is never abandoned.
        """
        pinned, names = self._gate.load_pinned_version(), {*latest.feature_names}

        def find_missing_features(earlier_names: tuple[str, ...]) -> str | None:
            if not (removed := {*earlier_names} - names):
                return None
            # An outage, or a file that is replaced between the reads, shows nothing.
            problem = self._checker.find_problem(removed, source)
            if not problem or problem.is_transient or self._checker.find_problem(names, source):
                return None
            is_lasting = self._checker.find_problem(removed, source) == problem
            return problem.message if is_lasting else None

        problems = {each: find_missing_features(each.feature_names) for each in models}
        problems = {each: problem for each, problem in problems.items() if problem}
        # The snapshot can have the features of a model that is gone.
        if not (problems or find_missing_features(stored)) or (
            pinned and pinned.policy.model in problems
        ):
            return {}
        self._accounts_problem = None
        return problems | {latest: self._find_problem(latest, source, stored)}


def _find_accounts_problem(graphs: ScoredGraphs) -> str | None:
    """Return why the latest ingest held the accounts table, or set a part of it aside."""
    problems = (each for each in graphs.store.read_problems() if each.cause != "conflict")
    return next((each.message for each in problems if each.table == "accounts"), None)
