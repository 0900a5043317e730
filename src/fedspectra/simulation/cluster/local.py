"""The processes of a local cluster: three replicas and the banks."""

import math
import os
import random
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from fedspectra.coordinator.config import load_replica_config
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.server import serve_replica
from fedspectra.kernels.threads import get_thread_count
from fedspectra.learning import create_initial_parameters
from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.policy import Policy
from fedspectra.simulation.cluster.feed import Feed
from fedspectra.simulation.cluster.processes import ProcessSpec
from fedspectra.simulation.cluster.worker import BankPlan, run_banks
from fedspectra.simulation.dataset import SnapshotFiles, count_banks
from fedspectra.simulation.settings import SimulationSettings
from fedspectra.transport.proxy import exclude_loopback_from_proxy

REPLICA_COUNT = 3
_MEMORY_PER_PROCESS = 500 << 20
"""About twice what a client process with a small graph needs."""


class LocalCluster:
    """The kits and data directories of a throwaway consortium on loopback."""

    def __init__(
        self, directory: Path, policy: Policy, account_counts: Mapping[str, int], seed: int
    ) -> None:
        self.directory = directory
        self.operator_kit = directory / "operator"
        self.final_version_path = directory / "final_version"
        self._etcd_binary = find_etcd_binary(allow_install=True)
        self._addresses = allocate_local_addresses(REPLICA_COUNT)
        exclude_loopback_from_proxy()
        parameters = create_initial_parameters(policy.model, seed)
        create_consortium(directory, policy, parameters, self._addresses, account_counts)

    def plan_replicas(self) -> list[ProcessSpec]:
        """Return the replicas' processes."""
        return [
            ProcessSpec(
                name=address.name,
                role="coordinator",
                target=partial(
                    serve_replica,
                    load_replica_config(
                        self.directory / "replicas" / address.name, etcd_binary=self._etcd_binary
                    ),
                ),
                url=address.url,
            )
            for address in self._addresses
        ]

    def plan_clients(
        self,
        banks: Mapping[str, list[SnapshotFiles]],
        round_count: int,
        settings: SimulationSettings,
        layout: RunLayout,
    ) -> list[ProcessSpec]:
        """Return the banks' processes: one for each bank if the memory allows it."""
        stragglers = select_stragglers(list(banks), settings)
        plans = {
            bank_id: BankPlan(
                kit_directory=self.directory / "banks" / bank_id,
                feed=Feed(
                    snapshots, settings.window_days, self.directory / "banks" / bank_id / "parts"
                ),
                round_count=round_count,
                repair=settings.repair,
                slowdown=settings.straggler_slowdown if bank_id in stragglers else 1.0,
                extra_round_slowdown=settings.straggler_slowdown if stragglers else 1.0,
            )
            for bank_id, snapshots in banks.items()
        }
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        group_size = settings.clients_per_process or math.ceil(
            len(banks) * _MEMORY_PER_PROCESS / memory
        )
        process_count = math.ceil(len(banks) / group_size)
        thread_count = math.ceil(get_thread_count() / process_count)
        groups = [tuple(plans)[index::process_count] for index in range(process_count)]
        return [
            ProcessSpec(
                name=group[0] if len(group) == 1 else f"group-{index}",
                role="client",
                target=partial(
                    run_banks,
                    [plans[bank_id] for bank_id in group],
                    layout,
                    self.final_version_path,
                    thread_count,
                ),
                bank_ids=group,
            )
            for index, group in enumerate(groups)
        ]


def select_stragglers(bank_ids: list[str], settings: SimulationSettings) -> list[str]:
    """Return the banks that `settings` slows down."""
    count = count_banks(settings.straggler_share, len(bank_ids))
    return sorted(random.Random(settings.seed).sample(bank_ids, count))
