"""Adds to a bank's state what a backup has. Only `--replace` discards anything."""

import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

from fedspectra.client.config import ClientConfig
from fedspectra.client.erasures import apply_erasures, lock_erasures
from fedspectra.client.model_cache import load_model_version
from fedspectra.client.renewal import install_certificate
from fedspectra.client.standby import directives
from fedspectra.client.standby.backup import extract_backup
from fedspectra.client.standby.directive_keys import load_directive_keys, record_directive_keys
from fedspectra.client.standby.inventory import (
    ORDERED_TABLES,
    STATE_ENTRIES,
    Inventory,
    take_inventory,
)
from fedspectra.graph.ingest.part_order import merge_part_orders
from fedspectra.graph.order.files import HistoryFiles
from fedspectra.graph.store import GraphStore
from fedspectra.pki import layout
from fedspectra.protocol.configuration import CONFIGURATION_FILE
from fedspectra.protocol.errors import ConfigurationError, StorageError, VerificationError
from fedspectra.protocol.kit import read_kit
from fedspectra.system.files import create_directory, sync_directory
from fedspectra.system.locks import try_lock_state
from fedspectra.tables.sources.spool import Spool, lock_spool_directory
from fedspectra.tables.sources.spool_merge import merge_spools
from fedspectra.transport.configuration import ConfigurationStore

_PINNED_NAME = "pinned.bin"


def restore_bank_backup(config: ClientConfig, path: Path, *, replaces_examples: bool) -> Inventory:
    """Restore the backup at `path`, and return what the state directory then has.

    The erasures and the pin that it has recorded since then stay in force. If the process is
    killed, calling this again with `replaces_examples` completes the restore.
    """
    directory = config.state_directory
    with try_lock_state(directory) as is_owner:
        if not is_owner:
            raise ConfigurationError(f"{directory} is in use. Stop the client first.")
        for leftover in directory.glob(".restore-*"):
            shutil.rmtree(leftover)
        with (
            lock_erasures(directory),
            tempfile.TemporaryDirectory(prefix=".restore-", dir=directory) as name,
        ):
            extract_backup(path, staging := Path(name), read_kit(config.kit_directory, "bank").name)
            present, saved = take_inventory(directory), take_inventory(staging)
            _check_restore(directory, present, saved, replaces_examples=replaces_examples)
            os.sync()
            record_directive_keys(directory, load_directive_keys(staging))
            present_pin = directives.load_directives(directory).pin
            saved_directives = directives.load_directives(staging)
            pin = directives.update_directives(directory, lambda _: saved_directives).pin
            if pin != present_pin:
                (directory / "gate" / _PINNED_NAME).unlink(missing_ok=True)
            keeps_graph = _must_keep_graph(directory, present, staging, replaces_examples)
            for entry, kind in STATE_ENTRIES.items():
                is_kept = keeps_graph and entry in ("scores.json", "graphs")
                if kind == "derived" and not is_kept and (directory / entry).exists():
                    (directory / entry).rename(staging / f"replaced-{entry}")
            sync_directory(directory)
            _restore_examples(directory, present, staging, saved, replaces_examples)
            if not keeps_graph:  # Otherwise a lost history starts again from the latest snapshot.
                _restore_row_order(
                    directory / "row-order", present, staging, saved, replaces_examples
                )
            _restore_gate(directory / "gate", staging / "gate", pin == saved_directives.pin)
            if (staging / CONFIGURATION_FILE).exists():
                store = ConfigurationStore(config.kit_directory, directory)
                store.adopt_record(ConfigurationStore(config.kit_directory, staging).signed)
                store.write_file()
            if (staging / layout.CERTIFICATE).exists():
                with suppress(VerificationError):  # It is damaged, or of a replaced key.
                    install_certificate(config, (staging / layout.CERTIFICATE).read_bytes())
            for each in staging.glob("spool/*/"):
                create_directory(directory / "spool", 0o700)
                with lock_spool_directory(directory / "spool" / each.name) as spool:
                    merge_spools(spool, Spool(each))
            os.sync()
            errors = apply_erasures(config).errors
        inventory = take_inventory(directory)
    if errors:
        raise StorageError(f"{path} is restored, but an erasure is incomplete: {' '.join(errors)}")
    return inventory


def _check_restore(
    directory: Path, present: Inventory, saved: Inventory, *, replaces_examples: bool
) -> None:
    """Raise an error if the restore would discard data unasked, or would have nothing to do."""
    if replaces_examples:
        if present.example_count and not saved.example_count:
            raise StorageError(f"The backup has no usable training examples, unlike {directory}.")
        return
    for name in present.damaged_names:
        if name.endswith("/spool.json") and name.removesuffix("/spool.json") in saved.positions:
            raise ConfigurationError(
                f"{directory / name} is damaged. Pass --replace to discard the rows that were "
                "spooled and the examples that were captured since the backup."
            )
    missing_names = present.list_missing_stores(saved)
    missing_names = [
        name
        for name in missing_names
        if not name.startswith("row-order/") or name not in present.positions
    ]
    is_repair = (present.damaged_names or missing_names) and "examples" not in missing_names
    has_lost_index = any(name.startswith("examples/index") for name in present.damaged_names)
    has_segments = any(directory.glob("examples/[0-9a-f]*.npz"))
    if has_segments and (has_lost_index or not is_repair):
        raise ConfigurationError(
            f"{directory} already has training examples. Pass --replace to discard them."
        )


def _must_keep_graph(directory: Path, present: Inventory, staging: Path, is_replaced: bool) -> bool:
    """Return whether the graph store stays. It can have the last copy of a table or of a part."""
    if not (directory / "scores.json").exists() or not any(directory.glob("graphs/snapshots/*")):
        return False
    has_lost_part = any(
        name.startswith("spool/") and not (staging / name).exists()
        for name in present.damaged_names
    )
    if not is_replaced or has_lost_part:
        return True
    try:
        return GraphStore(directory / "graphs").has_held_rows()
    except StorageError:  # The client would rebuild it too.
        return False


def _restore_examples(
    directory: Path, present: Inventory, staging: Path, saved: Inventory, is_replaced: bool
) -> None:
    """Repair the store that is kept with the intact segments of the other."""
    is_replaced |= not (present.example_count or "examples" in present.positions)
    source, target = (directory, staging) if is_replaced else (staging, directory)
    kept, other = (saved, present) if is_replaced else (present, saved)
    for name in {*kept.damaged_names} - {*other.damaged_names}:
        if name.startswith("examples/") and (source / name).exists():
            (source / name).replace(target / name)
    if is_replaced and (staging / "examples").exists():
        if (directory / "examples").exists():
            (directory / "examples").rename(staging / "replaced-examples")
        (staging / "examples").rename(directory / "examples")


def _restore_row_order(
    directory: Path, present: Inventory, staging: Path, saved: Inventory, is_replaced: bool
) -> None:
    """Take from the backup each history that is lost or, if `is_replaced`, not continued."""
    create_directory(directory, 0o700)
    saved_directory, missing_names = staging / directory.name, present.list_missing_stores(saved)
    for table in ORDERED_TABLES:
        name = f"{directory.name}/{table}"
        if name in missing_names and (is_replaced or name not in present.positions):
            files = HistoryFiles(saved_directory, table).manifest.list_files()
            names = [*(each.name for each in files), f"{table}.json"]
            for each in names:
                (saved_directory / each).replace(directory / each)
            HistoryFiles(directory, table).delete_files(keep=names)
    merge_part_orders(directory, saved_directory)


def _restore_gate(directory: Path, saved_directory: Path, has_saved_pin: bool) -> None:
    """Take the gate's selection from the backup unless the state has one that is as late."""
    present, saved = (load_model_version(d, "accepted.bin") for d in (directory, saved_directory))
    create_directory(directory, 0o700)
    names = {path.name for path in saved_directory.glob("*")}
    present_names = {path.name for path in directory.iterdir()} - {_PINNED_NAME}
    if has_saved_pin and _PINNED_NAME in names and not load_model_version(directory, _PINNED_NAME):
        (saved_directory / _PINNED_NAME).replace(directory / _PINNED_NAME)
    if not present_names or (present and saved and saved.version > present.version):
        for name in sorted(names - {_PINNED_NAME}):
            (saved_directory / name).replace(directory / name)
        for name in present_names - names:
            (directory / name).unlink()
