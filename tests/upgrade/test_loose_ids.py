"""Examples that release 0.2 stored under loose matching stay reachable under exact matching."""

import shutil

import numpy as np
import pytest

from tests.support.client.id_matching import ACCOUNT_COUNT, FRAUD_COUNT, Bank
from tests.support.upgrade.stored_data import (
    INGEST_FILES,
    create_program_recorder,
    load_stored_data,
)


@pytest.mark.parametrize("has_graph_store", [True, False])
async def test_corrections_apply_if_the_upgrade_ends_loose_matching(
    tmp_path, monkeypatch, has_graph_store
):
    with monkeypatch.context() as patch:
        patch.setattr(Bank, "ingest_files", lambda _: None)
        bank = Bank(tmp_path, is_qualified=False)
    exact_config = bank.config_path.read_text()

    async def record(tree):
        bank.set_loose_matching()
        for first in (0, 6):
            bank.write_accounts(range(first, ACCOUNT_COUNT))
            bank.write_labels("0", range(first, FRAUD_COUNT), 1)
            await create_program_recorder(INGEST_FILES, bank.config_path)(tree)

    await load_stored_data("loose-ids", "0.2.0", tmp_path, record)
    if not has_graph_store:
        shutil.rmtree(tmp_path / "state/graphs")
    bank.config_path.write_text(exact_config)
    bank.write_labels("1", range(3, 9), 0)
    bank.ingest_files()

    assert np.count_nonzero(bank.load_examples().log.entries["label"]) == FRAUD_COUNT - 6
