"""A simulation: the real cluster on one machine, fed with a dataset."""

import asyncio
import logging
import os
import shutil
import time
from functools import partial
from pathlib import Path

from fedspectra.operator import OperatorClient
from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.errors import InputError, unwrap_exception_group
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.policy import Policy, RoundPolicy, WeightingPolicy
from fedspectra.protocol.wire import VersionHeader
from fedspectra.simulation.cluster.completion import CompletionTracker
from fedspectra.simulation.cluster.local import REPLICA_COUNT, LocalCluster, select_stragglers
from fedspectra.simulation.cluster.processes import ProcessSpec, ProcessSupervisor
from fedspectra.simulation.cluster.recorder import RunRecorder
from fedspectra.simulation.cluster.schema import infer_schema
from fedspectra.simulation.dataset import list_banks, write_digest
from fedspectra.simulation.prepare import compile_kernels
from fedspectra.simulation.settings import SimulationSettings
from fedspectra.system.files import write_atomically
from fedspectra.system.interrupts import ignore_stop_signals
from fedspectra.system.locks import try_lock_state

logger = logging.getLogger(__name__)

_LISTED_BANK_COUNT = 4
_MARKER_NAME = ".fedspectra-simulation"
"""Proves that a simulation, and not the user, created the outputs beside it."""
_OUTPUT_NAMES = (
    *(".nodes", "cluster.json", "logs", "initial", "manifests", "models", "states", "head.json"),
    *(
        "signing.pem",
        "decisions.parquet",
        "predictions",
        "repairs",
        "report.html",
        "audit.json",
        "dataset.digest",
    ),
)


def run_simulation(dataset: Path, output_directory: Path, settings: SimulationSettings) -> None:
    """Train on `dataset`, and write the versions, decisions and predictions.

    Progress goes to this module's logger. No process is left behind, whatever ends the call.
    """
    check_output_directory(output_directory)
    simulation = _Simulation(dataset.absolute(), RunLayout(output_directory.absolute()), settings)
    simulation.run()


def check_output_directory(directory: Path) -> None:
    """Raise `InputError` if a simulation would overwrite a run or another file in `directory`."""
    if RunLayout(directory).list_versions():
        raise InputError(f"{directory} already holds a run. Choose a new --output.")
    names = [name for name in _OUTPUT_NAMES if os.path.lexists(directory / name)]
    if names and not (directory / _MARKER_NAME).exists():
        raise InputError(
            f"{directory} has {', '.join(names)}, which a simulation would overwrite. "
            "Choose a new --output."
        )


class _Simulation:
    def __init__(self, dataset: Path, layout: RunLayout, settings: SimulationSettings) -> None:
        self._layout = layout
        self._settings = settings
        self._banks = list_banks(dataset)
        has_appends = any(each.is_append for files in self._banks.values() for each in files)
        snapshot_count = max(map(len, self._banks.values()))
        self._round_count = settings.count_rounds(snapshot_count, has_appends=has_appends)
        model, self._account_counts = infer_schema(self._banks)
        self._policy = Policy(
            model=model,
            rounds=RoundPolicy(
                round_interval=settings.round_interval,
                # One user owns all banks, and a dataset may have labels at only one of them.
                min_contributors=1,
                # Here the banks compete for cores; a real round has 5 minutes for one part.
                wait_for_all_clients=has_appends and not settings.straggler_share,
            ),
            weighting=WeightingPolicy(aggregation=settings.aggregation),
        )
        self._recorder = RunRecorder(layout, self._banks)
        layout.directory.mkdir(parents=True, exist_ok=True)
        (layout.directory / _MARKER_NAME).touch()
        (layout.directory / "predictions").mkdir(exist_ok=True)
        self._supervisor = ProcessSupervisor(
            layout.directory / "cluster.json", layout.directory / "logs"
        )

    def run(self) -> None:
        directory = self._layout.directory / ".nodes"
        with try_lock_state(directory) as is_owner:
            if not is_owner:
                raise InputError(f"another simulation writes to {self._layout.directory}.")
            try:
                # A simulation that was killed before its first version leaves its kits behind.
                shutil.rmtree(directory / "cluster", ignore_errors=True)
                cluster = LocalCluster(
                    directory / "cluster", self._policy, self._account_counts, self._settings.seed
                )
                with unwrap_exception_group():
                    asyncio.run(self._run_cluster(cluster))
            finally:
                with ignore_stop_signals():
                    self._supervisor.stop_processes()
                    shutil.rmtree(directory, ignore_errors=True)
        self._recorder.write_decisions()

    async def _run_cluster(self, cluster: LocalCluster) -> None:
        clients = cluster.plan_clients(self._banks, self._round_count, self._settings, self._layout)
        logger.info(
            "Starting %d replicas and %d banks in %d processes for %d rounds",
            REPLICA_COUNT,
            len(self._banks),
            len(clients),
            self._round_count,
        )
        if stragglers := select_stragglers(list(self._banks), self._settings):
            logger.info("Stragglers: %s", ", ".join(stragglers))
        self._supervisor.start_processes(cluster.plan_replicas())
        await self._supervisor.run_to_completion(
            ProcessSpec(name="kernel-compilation", role="client", target=compile_kernels)
        )
        self._supervisor.start_processes(clients)
        async with OperatorClient(cluster.operator_kit) as operator, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._supervisor.supervise_processes())
            tasks.create_task(self._write_dataset_digest())
            final_version = await self._record_versions(operator)
            await self._recorder.record_audit_log(operator)
            logger.info("Scoring every account under version %d", final_version)
            write_atomically(cluster.final_version_path, str(final_version).encode())

    async def _write_dataset_digest(self) -> None:
        """Hash the dataset beside the rounds, because that takes minutes with many parts."""
        target = partial(write_digest, self._banks, self._layout.dataset_digest_path)
        await self._supervisor.run_to_completion(
            ProcessSpec(name="dataset-digest", role="client", target=target)
        )

    async def _record_versions(self, operator: OperatorClient) -> int:
        """Record the versions of the run, and return the last one's number."""
        await self._recorder.record_version(operator, 0)
        completion = CompletionTracker(
            {bank_id: len(snapshots) for bank_id, snapshots in self._banks.items()},
            self._round_count,
            # An update that is not stale counts within this many rounds of the previous one.
            idle_round_limit=self._policy.rounds.staleness_limit + 1,
        )
        version, previous_commit_time = 0, time.time()
        while not completion.is_complete:
            version += 1
            if version == self._settings.kill_coordinator_in_round:
                await self._kill_aggregator(operator)
            header, manifest = await self._recorder.record_version(operator, version)
            self._log_version(header, manifest, header.committed_at - previous_commit_time)
            previous_commit_time = header.committed_at
            completion.observe_version(
                version, {entry.client_id: entry.snapshot for entry in manifest.contributors}
            )
        if banks := completion.unfinished_banks:
            logger.warning("No version counted the last snapshot of %s", ", ".join(banks))
        return version

    async def _kill_aggregator(self, operator: OperatorClient) -> None:
        """Kill the replica that would aggregate the open round, once that round has updates."""
        while not (status := await operator.get_status()).round.reported_clients:
            await asyncio.sleep(0.01)
        replica = max(status.replicas, key=lambda replica: replica.is_aggregator)
        self._supervisor.kill_process(replica.name)
        logger.info(
            "Sent SIGKILL to coordinator %s in round %d, with %d of %d updates accepted",
            replica.name,
            status.round.number,
            len(status.round.reported_clients),
            len(self._banks),
        )

    def _log_version(self, header: VersionHeader, manifest: Manifest, duration: float) -> None:
        if manifest.origin != "training":
            logger.info("version %d is a %s", manifest.version, manifest.origin)
            return
        flags = [
            f"{entry.client_id} ({entry.diagnosis.kind})"
            for entry in manifest.contributors
            if entry.diagnosis
        ]
        if len(flags) > _LISTED_BANK_COUNT:
            flags[_LISTED_BANK_COUNT:] = [f"{len(flags) - _LISTED_BANK_COUNT} more"]
        auprc = header.validation.auprc
        logger.info(
            "round %3d  %5.1f s  snapshot %d  %3d/%d banks  AUPRC %s  flagged: %s",
            manifest.round,
            duration,
            max(entry.snapshot for entry in manifest.contributors),
            len(manifest.contributors),
            len(self._banks),
            "  n/a" if auprc is None else f"{auprc:.3f}",
            ", ".join(flags) or "none",
        )
