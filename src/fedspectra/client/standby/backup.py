"""One ZIP file of the part of a bank's state that its input cannot rebuild.

bank-backup-1       the bank's name; the file name states the format
directives.json     the erasures that the other files have seen, and the pin
examples/, row-order/, spool/, gate/    as in the state directory
"""

import fcntl
import os
import shutil
import tempfile
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from fedspectra.client.config import ClientConfig
from fedspectra.client.examples import open_example_store
from fedspectra.client.standby import directives
from fedspectra.protocol.errors import ConfigurationError, StorageError
from fedspectra.protocol.kit import read_kit
from fedspectra.system.files import replace_atomically, sync_directory
from fedspectra.system.locks import try_lock_state

_FORMAT_NAME = "bank-backup-1"
_RESTORED_NAMES = ("examples", "row-order", "spool", "gate")
_DERIVED_NAMES = ("scores.json", "graphs", "epochs")


def write_bank_backup(config: ClientConfig, path: Path) -> int:
    """Write the backup to `path`, also beside a running client. Return its number of examples."""
    directory, name = config.state_directory, read_kit(config.kit_directory, "bank").name
    if not (directory / "examples").is_dir():
        raise ConfigurationError(f"{directory} has no state yet. Run `fedspectra client` first.")
    config.check_outside_input(path, "the backup")
    directives.update_directives(directory, lambda _: directives.Directives(is_shared=True))
    with replace_atomically(path) as temporary_path:
        temporary_path.touch()
        temporary_path.chmod(0o600)
        with zipfile.ZipFile(temporary_path, "w", strict_timestamps=False) as archive:
            archive.writestr(_FORMAT_NAME, name)
            # First, so that a restore repeats an erasure that comes during the backup.
            _add_files(archive, directory, directory / directives.FILE_NAME)
            _add_files(archive, directory, directory / "gate")
            with _lock_for_reading(directory / "examples"):
                _add_files(archive, directory, directory / "examples")
                examples = open_example_store(directory).load_examples()
            with _lock_for_reading(directory / "graphs" / "write.lock"):
                _add_files(archive, directory, directory / "row-order")
            for lock_path in directory.glob("spool/*/lock"):
                with _lock_for_reading(lock_path):
                    _add_files(archive, directory, lock_path.parent)
    return examples.count_examples() if examples else 0


def restore_bank_backup(config: ClientConfig, path: Path, *, replaces_examples: bool) -> int:
    """Replace the state with the backup at `path`, and return the number of its examples.

    The erasures and the pin that the state directory has recorded since then stay in force. If the
    process is killed, calling this again with `replaces_examples` completes the restore.
    """
    directory = config.state_directory
    with try_lock_state(directory) as is_owner:
        if not is_owner:
            raise ConfigurationError(f"{directory} is in use. Stop the client first.")
        if (directory / "examples").exists() and not replaces_examples:
            raise ConfigurationError(
                f"{directory} already has training examples. Pass --replace to discard them."
            )
        for leftover in directory.glob(".restore-*"):
            shutil.rmtree(leftover)
        with tempfile.TemporaryDirectory(prefix=".restore-", dir=directory) as name:
            staging = Path(name)
            _extract_backup(path, staging, read_kit(config.kit_directory, "bank").name)
            present, saved = map(directives.load_directives, (directory, staging))
            if erasures := {*present.erasures} - {*saved.erasures}:
                directives.apply_erasures(replace(config, state_directory=staging), erasures)
            os.sync()
            for each in (*_DERIVED_NAMES, *_RESTORED_NAMES):
                if each == "gate" and present.pin.changed_at > saved.pin.changed_at:
                    continue
                if (directory / each).exists():
                    (directory / each).rename(staging / f"replaced-{each}")
                if each in _RESTORED_NAMES and (staging / each).exists():
                    (staging / each).rename(directory / each)
            sync_directory(directory)
            if erasures:  # The source names the spools in the state directory.
                directives.apply_erasures(config, erasures)
            directives.update_directives(directory, lambda _: saved)
    examples = open_example_store(directory).load_examples()
    return examples.count_examples() if examples else 0


def _extract_backup(path: Path, directory: Path, bank_name: str) -> None:
    try:
        with zipfile.ZipFile(path) as archive:
            if (name := archive.read(_FORMAT_NAME).decode()) != bank_name:
                raise ConfigurationError(f"{path} is of the bank {name}, not of {bank_name}.")
            archive.extractall(directory)
    except (zipfile.BadZipFile, KeyError, zlib.error, EOFError, UnicodeError) as error:
        raise StorageError(f"{path} is damaged, or not from `backup-bank`: {error}") from error


def _add_files(archive: zipfile.ZipFile, state_directory: Path, root: Path) -> None:
    """Add the file `root`, or those below it. Each is read through one descriptor."""
    for path in (root, *sorted(root.rglob("*"))):
        if path.is_file() and not path.name.startswith("."):
            name = path.relative_to(state_directory).as_posix()
            with path.open("rb") as source, archive.open(name, "w", force_zip64=True) as target:
                shutil.copyfileobj(source, target, 1 << 20)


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
