"""The model and the graph that a command uses, whether or not the bank's client is running."""

import logging
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.client.config import ClientConfig
from fedspectra.client.health import Health
from fedspectra.client.inspection import ingest_temporarily
from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.prediction import create_scorer, fetch_model
from fedspectra.client.readiness import ModelReadiness
from fedspectra.client.repairs import Repairer
from fedspectra.client.scored_graphs import ScoredGraph, ScoredGraphs
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.protocol.errors import ConfigurationError, UnavailableError
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.locks import lock_command_ingest, try_lock_state

logger = logging.getLogger(__name__)

INGEST_TIMEOUT = 20.0
_POLL_INTERVAL = 0.1


def load_scorer(
    config: ClientConfig, version: int | None, requested_at: float | None
) -> tuple[AccountScorer, Health]:
    """Return the scorer of `version`, and the health of its graph.

    The default is the pinned version, or else the latest that passes the gate.
    The graph has the files delivered before the Unix time `requested_at`. If that is None, a
    running client's present graph and model are used without waiting for any file or coordinator.
    """
    directory = config.state_directory
    with try_lock_state(directory) as is_owner:
        is_immediate = requested_at is None and not is_owner
    gate = VersionGate(directory, partial(fetch_model, config))
    model_version = gate.load_serving_version() if is_immediate else None
    if model_version and version in (None, model_version.version):
        version = model_version.version
    else:
        model_version = select_model(config, version)
    requested_at = 0 if is_immediate else requested_at or time.time()
    current, health = load_current_graph(config, model_version, requested_at)
    if version is None:
        selection = gate.select_version(current.graph, current.derived.examples, model_version)
        model_version = selection.model_version
        for message in filter(None, (selection.hold_message, selection.problem)):
            logger.warning("%s", message)
    elif {*(names := model_version.policy.model.feature_names)} - {*current.graph.feature_names}:
        logger.info("Reading the files again, for the features of version %d", version)
        source = msgspec.structs.replace(config.source, features=names)
        with ingest_temporarily(source, directory) as (_, graph):  # Its mappings outlive its files.
            return create_scorer(graph, model_version, directory)[0], health
    return AccountScorer(current.graph, model_version, current.derived.examples, directory), health


def select_model(config: ClientConfig, version: int | None = None) -> ModelVersion:
    """Return `version`, by default the latest. If no coordinator answers, use the bank's copy."""
    try:
        return fetch_model(config, version)
    except UnavailableError as error:
        saved = load_model_version(config.state_directory)
        if saved is None or version not in (None, saved.version):
            saved = VersionGate(config.state_directory).load_serving_version()
        if saved is None or version not in (None, saved.version):
            raise
        logger.warning("Using model version %d, saved at the bank: %s", saved.version, error)
        return saved


def pin_model(config: ClientConfig, version: int) -> None:
    """Pin `version`, or raise `ConfigurationError` if the bank cannot score with it."""
    directory, model_version = config.state_directory, select_model(config, version)
    if current := ScoredGraphs.open_current(directory):
        model, readiness = model_version.policy.model, ModelReadiness(directory)
        if problem := readiness.find_model_problem(model, config.source, current.graph):
            raise ConfigurationError(f"version {version} cannot be pinned: {problem}")
    VersionGate(directory).pin_version(model_version)


def load_current_graph(
    config: ClientConfig, model_version: ModelVersion, requested_at: float
) -> tuple[ScoredGraph, Health]:
    """Return the graph of the files delivered before the Unix time `requested_at`, and its health.

    A running client gets `INGEST_TIMEOUT` seconds to publish that graph; after that the result is
    its older one, and the health says why. Without a client, this ingests and repairs the files.
    """
    directory, deadline = config.state_directory, None
    while True:
        # So the owner of the state is no other command, whose ingest would not count as overdue.
        with lock_command_ingest(directory), try_lock_state(directory) as is_owner:
            if is_owner:
                graphs, health = _ingest_files(config, model_version, requested_at)
                break
        deadline = deadline or time.monotonic() + INGEST_TIMEOUT
        if finished := _check_client_ingest(directory, requested_at, deadline):
            graphs, health = ScoredGraphs(directory), finished
            break
        time.sleep(_POLL_INTERVAL)
    if graphs.current is None:
        raise UnavailableError(
            f"the client that uses {directory} has not finished its first "
            "ingest. Try again when it logs `Ingested snapshot 1`."
        )
    return graphs.current, health


def _ingest_files(
    config: ClientConfig, model_version: ModelVersion, requested_at: float
) -> tuple[ScoredGraphs, Health]:
    """Do the work of a stopped client. The caller owns the state directory."""
    directory = config.state_directory
    health, readiness = Health.load(directory).without_steps(), ModelReadiness(directory)
    # The state follows the latest version, also if an earlier one is to score it.
    latest = load_model_version(directory)
    if latest is None or latest.version < model_version.version:
        entry = model_version.entry or (latest.entry if latest else None)
        save_model_version(directory, latest := replace(model_version, entry=entry))
        health.version_received_at = time.time()
    graphs = ScoredGraphs.open_or_reset(directory, config.examples)
    readiness.ingest_files(graphs, config.source, latest)
    Repairer(graphs, config).update_repair(readiness.substitute_model(latest))
    health.model_problem = readiness.problem
    graphs.compact_store()
    health.record_ingest(graphs, requested_at)
    health.save(directory)
    return graphs, health


def _check_client_ingest(directory: Path, requested_at: float, deadline: float) -> Health | None:
    """Return the client's health, or None while its ingest is worth waiting for.

    `requested_at` is a Unix time, and `deadline` is on the clock of `time.monotonic`.
    """
    health = Health.load(directory)
    if max(health.checked_at, health.failed_at) >= requested_at or health.is_overdue("ingest"):
        return health
    if time.monotonic() <= deadline:
        return None
    logger.warning("The client has not read the latest files within %g s", INGEST_TIMEOUT)
    # A paused client has no running step, but its ingest is due since the last one.
    health.step_start_times.setdefault("ingest", health.checked_at or requested_at)
    return health
