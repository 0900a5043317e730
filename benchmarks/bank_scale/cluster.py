"""Three real coordinator replicas with one enrolled bank."""

import asyncio
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.bank_scale.dataset import FEATURE_NAMES, Dataset
from fedspectra.client.participant import Participant
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy, RoundPolicy

POLICY = Policy(model=ModelSpec(feature_names=FEATURE_NAMES), rounds=RoundPolicy(round_interval=0))


@contextmanager
def run_cluster(dataset: Dataset) -> Iterator[Path]:
    """Yield the path of the bank's configuration file once the replicas answer."""
    directory = dataset.directory / "run"
    addresses = allocate_local_addresses(3)
    parameters = create_initial_parameters(POLICY.model, seed=0)
    create_consortium(directory, POLICY, parameters, addresses, {"bank": dataset.account_count})
    config_path = directory / "client.toml"
    config_path.write_text(
        'kit_directory = "banks/bank"\nrepair = false\n[input]\naccounts = "../accounts"\n'
        'transfers = "../transfers"\nlabels = "../labels"\n'
    )
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        log = stack.enter_context((directory / "replicas.log").open("w"))
        for address in addresses:
            command = [sys.executable, "-m", "fedspectra", "coordinator"]
            command += [directory / "replicas" / address.name]
            command += ["--etcd-binary", find_etcd_binary(allow_install=True)]
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.terminate)
        asyncio.run(_wait_until_ready(directory))
        yield config_path


async def _wait_until_ready(directory: Path) -> None:
    async with Participant(directory / "banks" / "bank", directory / "probe") as participant:
        await participant.fetch_version()
