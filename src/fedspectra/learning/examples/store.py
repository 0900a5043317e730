"""The durable copy of a bank's examples, which the input files cannot rebuild.

A segment is durable before the index names it, and deleted only after a valid index has dropped it.
Damage to a file costs only its own content. The file is kept, and each read reports it.
"""

import fcntl
import logging
import os
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec
import numpy as np

from fedspectra.learning.examples.clock import RetentionClock
from fedspectra.learning.examples.files import (
    INDEX_NAMES,
    Arrays,
    DamagedFile,
    Header,
    read_arrays,
    write_arrays,
)
from fedspectra.learning.examples.history import Examples
from fedspectra.learning.examples.segment import Segment, convert_records
from fedspectra.learning.label_log import ENTRY_DTYPE, LabelLog
from fedspectra.protocol.model import ModelSpec
from fedspectra.system.files import create_directory, read_file_revision, sync_directory
from fedspectra.system.records import create_store_id
from fedspectra.tables.erasures import Erasure, join_erased_keys

logger = logging.getLogger(__name__)


@dataclass
class StoreContent:
    """What a directory has. It is new if it has neither `examples` nor `damaged_files`."""

    examples: Examples | None = None
    store_id: str = field(default_factory=create_store_id)
    erasure_ids: frozenset[str] | None = None
    damaged_files: dict[str, DamagedFile] = field(default_factory=dict)
    """By name. The files can also be missing."""


class ExampleStore:
    """A directory of examples. Any thread or process may call any method."""

    def __init__(
        self, directory: Path, load_erasures: Callable[[], Sequence[Erasure]] = tuple
    ) -> None:
        self.directory, self.load_erasures = directory, load_erasures
        self.clock = RetentionClock()
        self._segments: dict[str, tuple[Segment, object]] = {}
        """With the revision of the file that had each."""
        self._reported_paths: set[Path] = set()

    def load_examples(self) -> Examples | None:
        """Return the stored examples, or None if there are none. It writes nothing."""
        return self.load_content().examples

    def load_content(self) -> StoreContent:
        """Return the stored examples together with what is damaged. It writes nothing."""
        if not self.directory.is_dir():
            return StoreContent()
        with self._lock_directory(fcntl.LOCK_SH):
            return self._read_content()

    def has_segments(self, examples: Examples) -> bool:
        """Return whether all segments of `examples` are still stored, so that none was erased."""
        return all(self.get_path(segment.name).exists() for segment in examples.segments)

    def update_examples(
        self, update: Callable[[Examples | None], Examples], retention_seconds: float | None = None
    ) -> Examples:
        """Replace the stored examples durably with `update(load_examples())`, and return that.

        `update` must capture nothing that `load_erasures` covers. Damaged files are deleted
        `retention_seconds` after they were found.
        """
        if not self.directory.is_dir():
            create_directory(self.directory, 0o700)
        with self._lock_directory(fcntl.LOCK_EX):
            content = self._read_content()
            if content.erasure_ids is None:
                content = self._erase_pending(content)
            examples = update(content.examples)
            if content.examples and any(each.model for each in content.damaged_files.values()):
                examples = _keep_labels(content.examples, examples)
            now = examples.origin.recorded_at if examples.origin else 0.0
            damaged_files = {
                name: DamagedFile(each.found_at or now, each.model)
                for name, each in content.damaged_files.items()
                if retention_seconds is None or now - (each.found_at or now) <= retention_seconds
            }
            self._write_content(replace(content, damaged_files=damaged_files), examples)
            return examples

    def apply_erasures(self) -> int:
        """Apply those of `load_erasures` that are new here. Return how many examples they cost."""
        if not self.directory.is_dir():
            return 0
        with self._lock_directory(fcntl.LOCK_EX):
            content = self._read_content()
            updated = self._erase_pending(content)
            if not (content.examples and updated.examples) or updated is content:
                return 0
            self._write_content(updated, updated.examples)
            return content.examples.count_examples() - updated.examples.count_examples()

    def get_path(self, name: str) -> Path:
        """Return the file of the segment or the index `name`."""
        return self.directory / f"{name}.npz"

    def _erase_pending(self, content: StoreContent) -> StoreContent:
        """Return `content` after the erasures that it has not seen."""
        erasures, examples = (
            {each.erasure_id: each for each in self.load_erasures()},
            content.examples,
        )
        if content.erasure_ids is not None:
            if not (pending := [erasures[name] for name in erasures.keys() - content.erasure_ids]):
                return content
            examples = examples and examples.erase_accounts(*join_erased_keys(pending))
        elif examples:
            # Release 0.4 applied each once, but then captured from earlier snapshots.
            keys = np.concatenate(join_erased_keys(erasures.values()))
            stored_keys, stored_count = (
                keys[examples.find_stored_keys(keys)],
                examples.count_examples(),
            )
            for each in erasures.values():
                if np.isin(stored_keys, np.concatenate(own_keys := join_erased_keys([each]))).any():
                    examples = examples.erase_accounts(*own_keys, until=each.cutoff)
            if count := stored_count - examples.count_examples():
                logger.info("Deleting %d training examples that show erased accounts", count)
        return replace(content, examples=examples, erasure_ids=frozenset(erasures))

    def _write_content(self, content: StoreContent, examples: Examples) -> None:
        content = replace(content, store_id=content.store_id or create_store_id(is_upgrade=True))
        damaged_files = dict(content.damaged_files)
        for name in damaged_files.keys() & INDEX_NAMES:
            kept_name = f"{name}-damaged-{secrets.token_hex(4)}"
            self.get_path(name).rename(self.get_path(kept_name))
            damaged_files[kept_name] = damaged_files.pop(name)
        if content.examples is None:  # Segments without an index would count as damage.
            self._write_index(replace(content, damaged_files=damaged_files), Examples())
        segments, self._segments = self._segments, {}
        for segment in examples.segments:
            path = self.get_path(segment.name)
            revision = segments[segment.name][1] if segment.name in segments else None
            if revision is None or revision != read_file_revision(path):
                write_arrays(path, segment.export_arrays())
            self._segments[segment.name] = segment, read_file_revision(path)
        self._write_index(replace(content, damaged_files=damaged_files), examples)
        kept_names = {*INDEX_NAMES, *self._segments, *damaged_files}
        for path in self.directory.iterdir():
            if path.stem not in kept_names and path.is_file():
                path.unlink()
        sync_directory(self.directory)

    def _write_index(self, content: StoreContent, examples: Examples) -> None:
        log, earlier_models = examples.log, defaultdict(list)
        for segment in examples.segments:
            if segment.model != examples.model:
                earlier_models[segment.model].append(segment.name)
        header = Header(
            [segment.name for segment in examples.segments],
            log.window,
            log.label_delay,
            examples.cohort_time,
            examples.model,
            examples.origin,
            [*earlier_models.items()],
            content.store_id,
            content.erasure_ids,
            content.damaged_files,
        )
        index = {"header": header.encode_array(), "labels": log.entries}
        for name in INDEX_NAMES:
            write_arrays(self.get_path(name), index | {"aliases": examples.aliases})

    def _read_content(self) -> StoreContent:
        if (index := self._read_index()) is None:
            paths = sorted(self.directory.glob("*.npz"))
            for path in paths:
                self._report_damage(path, "the store has no valid index")
            return StoreContent(damaged_files={path.stem: DamagedFile(0.0) for path in paths})
        header = msgspec.json.decode(index["header"].tobytes(), type=Header)
        models = {name: model for model, names in header.earlier_models for name in names}
        content = StoreContent(None, header.store_id, header.erasure_ids)
        segments = []
        for name in header.segment_names:
            if segment := self._read_segment(name, model := models.get(name, header.model)):
                segments.append(segment)
            else:
                content.damaged_files[name] = DamagedFile(0.0, model)
        is_complete = not content.damaged_files
        segments[:0] = self._read_repaired_segments(header, content)
        self._segments = {
            each.name: self._segments[each.name] for each in segments if each.name in self._segments
        }
        is_outdated = int(index["format_version"]) == 1
        entries = convert_records(index["labels"], ENTRY_DTYPE)
        if is_outdated:
            entries["retracted_at"] = entries["time"]
        log = LabelLog(entries, header.window, header.label_delay)
        # Without a cohort time, the next snapshot refills the store from its whole window.
        cohort_time = header.cohort_time if is_complete else None
        examples = Examples(log, tuple(segments), cohort_time, header.model, origin=header.origin)
        examples = replace(examples, aliases=index.get("aliases", examples.aliases))
        if is_outdated or not is_complete:
            examples = examples.mark_uncaptured_labels()
        return replace(content, examples=examples)

    def _read_index(self) -> Arrays | None:
        """Return the first valid index. The copy is written second, and before any deletion."""
        for path in map(self.get_path, INDEX_NAMES):
            try:
                return read_arrays(path)
            except ValueError as error:
                if path.exists():
                    logger.warning("%s is damaged: %s", path, error)
        return None

    def _read_repaired_segments(self, header: Header, content: StoreContent) -> tuple[Segment, ...]:
        """Return the damaged segments that are intact again, and add the others to `content`."""
        segments = []
        for name, each in header.damaged_files.items():
            if not self.get_path(name).exists():
                content.damaged_files[name] = each
            elif segment := self._read_segment(name, each.model):
                segments.append(segment)
            else:
                content.damaged_files[name] = each
        if not segments:
            return ()
        repaired = Examples(segments=tuple(segments), origin=header.origin)
        return repaired.erase_accounts(*join_erased_keys(self.load_erasures())).segments

    def _read_segment(self, name: str, model: ModelSpec | None) -> Segment | None:
        """Return the segment `name`, or report it and return None if it is unusable."""
        if name not in self._segments:
            revision = read_file_revision(path := self.get_path(name))
            try:
                if model is None:
                    raise ValueError("its index was lost")
                self._segments[name] = Segment.from_arrays(read_arrays(path), model, name), revision
            except ValueError as error:
                self._report_damage(path, str(error))
                return None
        return self._segments[name][0]

    def _report_damage(self, path: Path, cause: str) -> None:
        if path not in self._reported_paths:
            self._reported_paths.add(path)
            logger.warning(
                "%s is damaged (%s), so its training examples are not used. "
                "`fedspectra restore-bank` takes them from a backup.",
                path,
                cause,
            )

    @contextmanager
    def _lock_directory(self, mode: int) -> Iterator[None]:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, mode)
            yield
        finally:
            os.close(descriptor)


def _keep_labels(stored: Examples, updated: Examples) -> Examples:
    """Return `updated` with all labels of `stored`, which a repaired segment may need."""
    entries = updated.log.entries
    dropped = stored.log.entries[~np.isin(stored.log.entries["key"], entries["key"])]
    dropped["is_listed"] = dropped["is_static"] = False
    entries = np.insert(entries, entries["key"].searchsorted(dropped["key"]), dropped)
    return replace(updated, log=replace(updated.log, entries=entries))
