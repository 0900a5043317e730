"""One ZIP file of the part of a bank's state that its input cannot rebuild.

bank-backup-1       the bank's name; the file name states the format
inventory.json      what the stores had when they were opened; release 0.4 wrote none
others              the irreplaceable `STATE_ENTRIES`, as in the state directory
"""

import fcntl
import logging
import os
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from fedspectra.client.config import ClientConfig
from fedspectra.client.standby import directives
from fedspectra.client.standby.directive_keys import derive_directive_key, record_directive_keys
from fedspectra.client.standby.inventory import STATE_ENTRIES, Inventory
from fedspectra.protocol.errors import ConfigurationError, StorageError
from fedspectra.protocol.kit import read_kit
from fedspectra.system.files import replace_atomically
from fedspectra.system.records import read_stored_file
from fedspectra.tables.sources.spool import Spool

logger = logging.getLogger(__name__)

_FORMAT_NAME = "bank-backup-1"
_INVENTORY_NAME = "inventory.json"
_LOCKED_NAMES = ("examples", "row-order", "spool")
_ARCHIVE_ERRORS = (zipfile.BadZipFile, KeyError, zlib.error, EOFError, ValueError, RuntimeError)


def write_bank_backup(config: ClientConfig, path: Path) -> Inventory:
    """Write the intact files to `path`, also beside a running client. Return what the state has.

    Data that only the earlier backup at `path` has is never lost.
    """
    directory, name = config.state_directory, read_kit(config.kit_directory, "bank").name
    if not (directory / "examples").is_dir():
        raise ConfigurationError(f"{directory} has no state yet. Run `fedspectra client` first.")
    config.check_outside_input(path, "the backup")
    directives.update_directives(directory, lambda _: directives.Directives(is_shared=True))
    record_directive_keys(directory, [derive_directive_key(config.kit_directory)])
    with replace_atomically(path) as temporary_path:
        with zipfile.ZipFile(temporary_path, "w") as archive:
            archive.writestr(_FORMAT_NAME, name)
            inventory = _add_stores(archive, directory)
            archive.writestr(_INVENTORY_NAME, msgspec.json.encode(inventory))
        with zipfile.ZipFile(temporary_path) as archive:
            if damaged_name := archive.testzip():
                raise StorageError(f"{path}: {damaged_name} differs from what was written.")
        _protect_earlier_backup(path, inventory, directory)
    return inventory


def extract_backup(path: Path, directory: Path, bank_name: str) -> None:
    """Write the files of the backup at `path` to `directory`, readable only by their owner."""
    try:
        with zipfile.ZipFile(path) as archive:
            if (name := archive.read(_FORMAT_NAME).decode()) != bank_name:
                raise ConfigurationError(f"{path} is of the bank {name}, not of {bank_name}.")
            archive.extractall(directory)
    except _ARCHIVE_ERRORS as error:
        raise StorageError(f"{path} is damaged, or not from `backup-bank`: {error}") from error
    for each in directory.rglob("*"):
        each.chmod(0o700 if each.is_dir() else 0o600)


def _add_stores(archive: zipfile.ZipFile, directory: Path) -> Inventory:
    """Open each store in `directory` under its lock, and add its intact files."""
    inventory = Inventory()

    def add_files(*roots: Path) -> None:
        for path in (each for root in roots for each in (root, *sorted(root.rglob("*")))):
            name = path.relative_to(directory).as_posix()
            if (
                path.is_file()
                and not path.name.startswith(".")
                and name not in inventory.damaged_names
            ):
                with suppress(ValueError):  # The store has opened without this file.
                    archive.writestr(name, read_stored_file(path) or b"")

    # The directives go first, so that a restore repeats an erasure that comes during the backup.
    for pattern, kind in STATE_ENTRIES.items():
        if kind == "irreplaceable" and pattern not in _LOCKED_NAMES:
            add_files(*sorted(directory.glob(pattern)))
    with _lock_for_reading(directory / "examples"):
        inventory.add_examples(directory)
        add_files(directory / "examples")
    with _lock_for_reading(directory / "graphs" / "write.lock"):
        inventory.add_row_order(directory)
        add_files(directory / "row-order")
    for spool_directory in sorted(directory.glob("spool/*/")):
        with _lock_for_reading(spool_directory / "lock"):
            inventory.add_spool(Spool(spool_directory))
            add_files(spool_directory)
    return inventory


def _protect_earlier_backup(path: Path, inventory: Inventory, directory: Path) -> None:
    """Refuse to replace the backup at `path`, or keep it, if it has what `inventory` lacks."""
    names, earlier = [], Inventory()
    with suppress(FileNotFoundError, *_ARCHIVE_ERRORS), zipfile.ZipFile(path) as archive:
        names = archive.namelist()
        earlier = msgspec.json.decode(archive.read(_INVENTORY_NAME), type=Inventory)
    if lost_names := sorted({*names} & {*inventory.damaged_names}):
        raise StorageError(
            f"{directory / lost_names[0]} is damaged or missing, so {path}, which has it, is not "
            "replaced. Run `fedspectra restore-bank` with it, or back up to another file."
        )
    store_names = inventory.list_missing_stores(earlier)
    if _FORMAT_NAME in names and _INVENTORY_NAME not in names:
        store_names = [""]  # It is of release 0.4, which could lose data unnoticed.
    if store_names:
        kept_path = path.with_stem(f"{path.stem}-before-{datetime.now(UTC):%Y%m%dT%H%M%S%f}")
        path.rename(kept_path)
        logger.warning(
            "The earlier backup is kept as %s, because it may have data that %s lacks.",
            kept_path,
            directory / store_names[0],
        )


@contextmanager
def _lock_for_reading(path: Path) -> Iterator[None]:
    """Keep out the writers that lock `path`. If it is absent, there are none."""
    if not path.exists():
        yield
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield
    finally:
        os.close(descriptor)
