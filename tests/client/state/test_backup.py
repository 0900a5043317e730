import os
import shutil
import zipfile

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.operator.client import OperatorClient
from fedspectra.protocol.errors import ConfigurationError, StorageError
from fedspectra.tables.sources.spool import Spool
from fedspectra.transport.configuration import ConfigurationStore
from tests.support.client.state_bank import ACCOUNT_COUNT
from tests.support.file_damage import DAMAGES


@pytest.fixture
def backup_path(machine):
    machine.run_command("backup-bank", path := machine.directory / "backup.zip")
    return path


def ingest_week(machine):
    machine.bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[machine.bank.day])
    return machine.ingest()


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("pattern", ["spool/*/part-*", "examples/[0-9a-f]*"])
def test_damage_replaces_no_backup_and_is_repaired_from_it(machine, backup_path, pattern, damage):
    rows, count = machine.read_spooled_rows(), machine.load_examples().count_examples()
    content = backup_path.read_bytes()
    with damage(path := min(machine.state.glob(pattern))):
        with pytest.raises(StorageError, match=f"{path} is damaged"):
            machine.run_command("backup-bank", backup_path)
        assert backup_path.read_bytes() == content
        machine.run_command("restore-bank", backup_path)
        assert machine.read_spooled_rows() == rows
        assert machine.load_examples().count_examples() == count


def test_restore_keeps_a_newer_spool_and_row_order(machine, backup_path):
    ingest_week(machine)
    rows, order = machine.read_spooled_rows(), (machine.state / "row-order/labels.json").read_text()
    with pytest.raises(ConfigurationError, match="--replace"):
        machine.run_command("restore-bank", backup_path)
    machine.run_command("restore-bank", backup_path, "--replace")
    assert machine.read_spooled_rows() == rows
    assert (machine.state / "row-order/labels.json").read_text() == order


@pytest.mark.parametrize("first_offset", [ACCOUNT_COUNT, 4 * ACCOUNT_COUNT])
def test_restore_joins_the_backup_with_a_spool_that_began_again(machine, backup_path, first_offset):
    ingest_week(machine)
    rows = machine.read_spooled_rows()
    restart_spool(machine, first_offset)
    assert machine.ingest().current.graph.transfer_count == len(rows) - first_offset
    machine.run_command("restore-bank", backup_path, "--replace")
    assert machine.ingest().current.graph.transfer_count == len(rows)
    assert machine.read_spooled_rows() == rows


def test_backup_of_a_refilled_state_keeps_the_earlier_one(machine, backup_path):
    ingest_week(machine)
    machine.run_command("backup-bank", backup_path)
    assert [*machine.directory.glob("*.zip")] == [backup_path]
    content = backup_path.read_bytes()
    shutil.rmtree(machine.state / "examples")
    machine.ingest()
    machine.run_command("backup-bank", backup_path)
    (kept_path,) = machine.directory.glob("backup-before-*.zip")
    assert kept_path.read_bytes() == content


async def test_restore_brings_back_moved_replicas_without_a_writable_kit(machine):
    kit_directory = machine.config.kit_directory
    store = ConfigurationStore(kit_directory, machine.state)
    replicas = tuple(replace(each, host="127.0.0.2") for each in store.current.replicas)
    async with OperatorClient(machine.bank.directory / "operator") as operator:
        moved = replace(store.current, sequence=1, replicas=replicas)
        store.adopt_record(operator.sign_configuration(moved))
    store.write_file()
    (kit_directory / "configuration.json").unlink()
    machine.run_command("backup-bank", path := machine.directory / "backup.zip")
    shutil.rmtree(machine.state)
    machine.run_command("restore-bank", path)
    assert ConfigurationStore(kit_directory, machine.state).current.replicas == replicas


def test_restored_files_are_private(machine, backup_path):
    shutil.rmtree(machine.state)
    machine.state.mkdir(0o755)
    previous_mask = os.umask(0o022)
    try:
        machine.run_command("restore-bank", backup_path)
    finally:
        os.umask(previous_mask)
    paths = [path for path in machine.state.rglob("*") if not path.name.endswith("lock")]
    assert machine.load_examples().count_examples()
    assert not [path for path in paths if path.stat().st_mode & 0o077]


def restart_spool(machine, first_offset):
    """Lose the state, while the topic deletes its records before `first_offset`."""
    (directory,) = machine.state.glob("spool/*")
    shutil.rmtree(machine.state)
    directory.mkdir(parents=True)
    spool = Spool(directory)
    spool.record.topic.offsets = {0: first_offset}
    spool.commit()


def test_later_backup_adds_its_rows_after_an_earlier_one(machine, backup_path):
    ingest_week(machine)
    machine.run_command("backup-bank", later_path := machine.directory / "later.zip")
    ingest_week(machine)
    rows = machine.read_spooled_rows()
    restart_spool(machine, 6 * ACCOUNT_COUNT)
    machine.ingest()
    for path in (backup_path, later_path):
        machine.run_command("restore-bank", path, "--replace")
    assert machine.read_spooled_rows() == rows


def test_replace_takes_the_row_order_in_place_of_one_that_began_again(machine, backup_path):
    order = (path := machine.state / "row-order/labels.json").read_text()
    shutil.rmtree(machine.state)
    for _ in range(3):
        ingest_week(machine)
    machine.run_command("restore-bank", backup_path, "--replace")
    assert path.read_text() == order


def test_repair_keeps_the_graph_store(machine, backup_path):
    paths = {*machine.state.glob("graphs/snapshots/*")}
    min(machine.state.glob("examples/[0-9a-f]*")).unlink()
    machine.run_command("restore-bank", backup_path)
    assert paths == {*machine.state.glob("graphs/snapshots/*")} != set()


@pytest.mark.parametrize("has_stored_rows", [False, True])
def test_replace_keeps_the_stored_rows_of_a_set_aside_part(machine, backup_path, has_stored_rows):
    expected = ingest_week(machine).current.graph.labels.tolist()
    directory = machine.bank.directory / "labels"
    path = max(directory.iterdir()) if has_stored_rows else directory / "new.parquet"
    pl.DataFrame({"other": [1]}).write_parquet(path)
    assert machine.ingest().store.read_problems()[0].path.endswith(path.name)
    machine.run_command("restore-bank", backup_path, "--replace")
    assert (machine.state / "graphs").exists() == has_stored_rows
    assert machine.ingest().current.graph.labels.tolist() == expected


@pytest.mark.xfail(
    reason="restore-deleted-set-aside-rows: no ingest has set the part aside yet",
    raises=AssertionError,
    strict=True,
)
def test_replace_keeps_the_rows_of_a_part_that_became_invalid_after_the_last_ingest(
    machine, backup_path
):
    expected = ingest_week(machine).current.graph.labels.tolist()
    pl.DataFrame({"other": [1]}).write_parquet(max((machine.bank.directory / "labels").iterdir()))
    machine.run_command("restore-bank", backup_path, "--replace")
    assert machine.ingest().current.graph.labels.tolist() == expected


def test_backup_of_release_0_4_is_kept(machine):
    with zipfile.ZipFile(path := machine.directory / "backup.zip", "w") as archive:
        archive.writestr("bank-backup-1", "bank")
    for _ in range(2):
        machine.run_command("backup-bank", path)
    assert len([*machine.directory.glob("backup-before-*.zip")]) == 1
