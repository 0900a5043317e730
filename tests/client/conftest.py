import contextlib

import pytest

from fedspectra.client import bank
from fedspectra.client.bank import Client
from fedspectra.client.config import ClientConfig
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from tests.support.client.bank_files import BankFiles


@pytest.fixture
def files(tmp_path):
    return BankFiles(tmp_path / "input")


@pytest.fixture
def client(tmp_path, files):
    create_consortium(tmp_path, files.policy, {}, allocate_local_addresses(1), {"bank": 400})
    client = Client(
        ClientConfig(
            kit_directory=tmp_path / "banks" / "bank",
            state_directory=tmp_path / "state",
            source=files.source,
        )
    )
    client.poll_interval = None
    return client


@pytest.fixture
def run_rounds(client, monkeypatch):
    """Run `client` with the coroutine function `script` in place of the round protocol."""

    class ScriptFinishedError(Exception):
        pass

    async def run(script, client=client):
        async def run_script(self, produce_update, observe_version, prepare_round):
            async def run_round(model_version):
                observe_version(model_version)
                return await produce_update(model_version)

            async with self:
                await script(run_round)
            raise ScriptFinishedError

        monkeypatch.setattr(bank.Participant, "run", run_script)
        with contextlib.suppress(ScriptFinishedError):
            await client.run()

    return run
