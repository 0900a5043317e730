"""Records an erasure, and applies the recorded ones to each store of customers' data separately.

Applying one again is harmless, so `erasures-applied.json`, which only saves that work, is
disposable. What is captured or spooled later is checked where that happens.
"""

import fcntl
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.client.config import ClientConfig
from fedspectra.client.examples import open_example_store
from fedspectra.client.known_header import read_version_time
from fedspectra.client.scoring.epochs import EpochStore
from fedspectra.client.serving.reply_log import erase_logged_accounts
from fedspectra.client.standby.directives import Directives, update_directives
from fedspectra.protocol.errors import FedspectraError, StorageError
from fedspectra.system.files import create_directory, write_atomically
from fedspectra.system.records import load_disposable_json
from fedspectra.tables.erasures import MAX_CLOCK_SKEW, Erasure, compact_erasure, load_erasures
from fedspectra.tables.listing import locate_spools, open_topics
from fedspectra.tables.sources.spool import lock_spool_directory, read_latest_record_time
from fedspectra.tables.sources.spool_erasure import erase_rows
from fedspectra.tables.sources.spooled_table import IdReader
from fedspectra.tables.urls import Url

APPLIED_FILE_NAME = "erasures-applied.json"


@dataclass
class ErasureResult:
    """What `apply_erasures` has deleted, and where it has failed."""

    example_count: int = 0
    row_counts: dict[str, int] = field(default_factory=dict)
    """By the URL of each spool."""
    errors: list[str] = field(default_factory=list)


@contextmanager
def lock_erasures(state_directory: Path) -> Iterator[None]:
    """Keep other processes from applying erasures. `apply_erasures` needs this lock."""
    create_directory(state_directory, 0o700)
    with (state_directory / "erasures.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def record_erasure(
    config: ClientConfig, keys: UInt64Array, loose_keys: UInt64Array, delivered_at: float = 0.0
) -> Erasure:
    """Record the erasure of these account keys durably, and return it.

    Even if the wall clock is behind, it follows all that the bank has: its latest version, its
    spooled records, and the transfers that were last `delivered_at`. In a topic that answers, it
    covers the present offsets, whatever any clock says.
    """
    state_directory, ends = config.state_directory, []
    with suppress(FedspectraError):  # `apply_erasures` reports an invalid URL.
        ends = [topic.read_end() for topic in open_topics(config.source).values()]
    earliest_at = read_version_time(state_directory) or 0.0
    spooled_at = read_latest_record_time(state_directory / "spool")
    erased_at = max(time.time(), earliest_at, spooled_at, delivered_at)
    if erased_at - earliest_at <= MAX_CLOCK_SKEW:
        earliest_at = 0.0
    erasure = Erasure(erased_at, keys.tobytes(), loose_keys.tobytes(), earliest_at)
    erasure = compact_erasure(replace(erasure, topic_ends=tuple(filter(None, ends))))
    update_directives(state_directory, lambda _: Directives(erasures=(erasure,)))
    return erasure


def apply_erasures(config: ClientConfig) -> ErasureResult:
    """Apply the recorded erasures to each store that lacks them. One's failure stops no other."""
    directory, result = config.state_directory, ErasureResult()
    if not (erasures := load_erasures(directory)):
        return result
    stored = load_disposable_json(directory / APPLIED_FILE_NAME, dict[str, set[str]]) or {}
    applied: dict[str, set[str]] = {}

    @contextmanager
    def record_error(store_name: str) -> Iterator[None]:
        try:
            yield
        except (FedspectraError, OSError) as error:
            result.errors.append(f"{store_name}: {error}")

    def apply_to_store(name: str, erase: Callable[[Sequence[Erasure]], object]) -> None:
        applied[name] = stored.get(name, set())
        with record_error(name):
            if pending := [each for each in erasures if each.erasure_id not in applied[name]]:
                erase(pending)
            applied[name] = {each.erasure_id for each in erasures}

    def erase_spool(path: Path, pending: Sequence[Erasure]) -> None:
        with lock_spool_directory(path) as spool:
            if spool.record_error:
                raise StorageError(f"{spool.record_error}. Restore or delete {path}.")
            if spool.record.topic.offsets:  # A database's spool follows its table.
                reader = IdReader(url := urls.get(path), config.source)
                if url and (topic := open_topics(config.source).get(url)):
                    topic.match_erasures(spool, pending)
                result.row_counts[str(url or path)], paths = erase_rows(spool, reader, pending)
                _reject_damaged_files(paths)
            elif path not in urls:  # No update would remove the rows, and it can be rebuilt.
                spool.clear_parts()
                spool.commit()

    # The spools go first, because examples are captured from their rows. Some have no URL now.
    urls: dict[Path, Url] = {}
    with record_error("spool"):
        urls = locate_spools(config.source)
        for path in sorted({*urls, *directory.glob("spool/*/")}):
            apply_to_store(f"spool/{path.name}", partial(erase_spool, path))
    with record_error("examples"):
        store = open_example_store(directory)
        result.example_count = store.apply_erasures()
        paths = map(store.get_path, store.load_content().damaged_files)
        _reject_damaged_files([path for path in paths if path.exists()])
    if result.example_count:
        stored.pop("epochs", None)
    apply_to_store("epochs", lambda _: EpochStore(directory).erase_epochs())
    if config.serving and (name := config.serving.log_file):
        apply_to_store(name, partial(erase_logged_accounts, Path(name), options=config.source))
    if applied != stored:
        with record_error(APPLIED_FILE_NAME):
            write_atomically(directory / APPLIED_FILE_NAME, msgspec.json.encode(applied))
    return result


def _reject_damaged_files(paths: Sequence[Path]) -> None:
    if paths:
        raise StorageError(
            f"nothing can be erased in the damaged {', '.join(map(str, paths))}. Run "
            "`fedspectra restore-bank`, or delete each such file of examples, or the whole spool."
        )
