"""`fedspectra client CONFIG`, with its traffic in the history. It also runs on release 0.1."""

import logging
import sys
from pathlib import Path

from fedspectra.client.bank import run_client
from fedspectra.client.config import load_client_config
from tests.faults.client_network import CURRENT_CLIENT, ClientNetwork
from tests.faults.failpoints import replace_function
from tests.faults.history import HistoryWriter
from tests.faults.load import record_training


def main(config_path: str, history_directory: str) -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    config, history = load_client_config(config_path), HistoryWriter(Path(history_directory))

    def wrap_training(produce_update):
        async def record_and_produce_update(client, model_version):
            record_training(history, client.client_id, model_version)
            return await produce_update(client, model_version)

        return record_and_produce_update

    replace_function("fedspectra.client.bank:Client.produce_update", wrap_training)
    ClientNetwork(history)
    CURRENT_CLIENT.set(config.kit_directory.name)
    run_client(config)


if __name__ == "__main__":
    main(*sys.argv[1:])
