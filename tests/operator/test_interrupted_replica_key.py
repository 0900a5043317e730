"""A restart of every replica during `replace-replica-key` needs only a repetition of it."""

import asyncio
import shutil

import pytest

from fedspectra.operator import OperatorClient, keys
from fedspectra.operator.certificates import write_request
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import KIT_FILE
from tests.support.coordinator.restore.steps import launch_replicas
from tests.support.operator.keys import run_consortium
from tests.support.polling import TIMEOUT, wait_until


@pytest.mark.parametrize("is_published", [False, True])
async def test_kit_exists_only_once_its_key_is_published(tmp_path, monkeypatch, is_published):
    new_kit, publish_configuration = tmp_path / "new", OperatorClient.publish_configuration
    write_request(new_kit)

    async def replace_key(operator_kit):
        async with OperatorClient(operator_kit, TIMEOUT) as operator:
            request_path = new_kit / "request.pem"
            await keys.replace_replica_key(operator, "replica-3", request_path, new_kit, force=True)

    async def lose_message(*arguments):
        if is_published:
            await publish_configuration(*arguments)
        raise UnavailableError("the request or its reply was lost")

    async with run_consortium(tmp_path, 3) as (cluster, _):
        # This copy does not learn the configuration from the interrupted command.
        operator_kit = shutil.copytree(tmp_path / "operator", tmp_path / "copy")
        replica_kit = cluster.replicas[2].config.kit_directory
        with monkeypatch.context() as patch:
            patch.setattr(OperatorClient, "publish_configuration", lose_message)
            patch.setattr("fedspectra.coordinator.configuration._EXIT_DELAY", TIMEOUT)
            with pytest.raises(UnavailableError):
                await replace_key(tmp_path / "operator")
            store = cluster.replicas[0].config.configuration
            await wait_until(lambda: store.saved_sequence == is_published)
            await asyncio.gather(*map(cluster.stop_replicas, range(3)))
        assert not (new_kit / KIT_FILE).exists()
        # A replica whose key is revoked exits, and the other two cannot start without it.
        await launch_replicas(cluster, *range(2 if is_published else 3))
        monkeypatch.setattr("fedspectra.coordinator.configuration._EXIT_DELAY", TIMEOUT)

        await replace_key(operator_kit)

        await cluster.stop_replicas(*cluster.replicas.keys() & {2})
        shutil.rmtree(replica_kit)
        shutil.copytree(new_kit, replica_kit)
        await cluster.start_replicas(2)
        assert (await cluster.run_round(0, "a")).version == 1
