"""Three real coordinator replicas with one enrolled bank."""

import asyncio
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from msgspec.structs import replace

from benchmarks.bank_scale.dataset import FEATURE_NAMES, OTHER_BANK_CODES, OWN_BANK_CODE, Dataset
from fedspectra.client.participant import Participant
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy, RoundPolicy

POLICY = Policy(model=ModelSpec(feature_names=FEATURE_NAMES))


@contextmanager
def run_cluster(
    dataset: Dataset, client_settings: str = "repair = false", round_interval: float = 0
) -> Iterator[Path]:
    """Yield the path of the bank's TOML file, with `client_settings`, once the replicas answer.

    The consortium is in the dataset's directory `run`, and continues if that exists.
    """
    directory = dataset.directory / "run"
    if not directory.exists():
        _create_consortium(dataset, directory, round_interval)
    config_path = directory / "client.toml"
    config_path.write_text(
        f'kit_directory = "banks/bank"\n{client_settings}\n[input]\naccounts = "../accounts"\n'
        'transfers = "../transfers"\nlabels = "../labels"\n'
        + 'columns = {src_bank = "src_bank", dst_bank = "dst_bank"}\n'
        * dataset.has_bank_codes
    )
    with ExitStack() as stack:
        log = stack.enter_context((directory / "replicas.log").open("w"))
        for replica_directory in (directory / "replicas").iterdir():
            command = [sys.executable, "-m", "fedspectra", "coordinator", replica_directory]
            command += ["--etcd-binary", find_etcd_binary(allow_install=True)]
            process = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            stack.callback(process.terminate)
        asyncio.run(_wait_until_ready(directory))
        yield config_path


def _create_consortium(dataset: Dataset, directory: Path, round_interval: float) -> None:
    """Enroll the bank, and its counterparties as small members that never report."""
    rounds = RoundPolicy(round_interval=round_interval)
    if dataset.has_bank_codes:  # The first round waits for them until its deadline.
        rounds = replace(rounds, round_deadline=48, min_contributors=1)
    policy = replace(POLICY, rounds=rounds)
    sizes = dict.fromkeys(OTHER_BANK_CODES if dataset.has_bank_codes else (), 100)
    sizes[OWN_BANK_CODE] = dataset.account_count
    parameters = create_initial_parameters(policy.model, seed=0)
    create_consortium(directory, policy, parameters, allocate_local_addresses(3), sizes)


async def _wait_until_ready(directory: Path) -> None:
    async with Participant(directory / "banks" / "bank", directory / "probe") as participant:
        await participant.fetch_version()
