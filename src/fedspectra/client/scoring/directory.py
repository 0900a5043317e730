"""The directory of published scores.

A pass visits the accounts in the order of their shard, the leading bits of their node key. The
position is the number of shards that all passes have completed. A file is named SEQUENCE-POSITION,
so the names alone tell a restarted client where to continue, and which files a pass supersedes.
"""

import os
import re
import stat
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import polars as pl

from fedspectra.system.files import create_directory, replace_atomically
from fedspectra.tables.write_errors import translate_write_errors

SHARD_BIT_COUNT = 16
SHARD_COUNT = 1 << SHARD_BIT_COUNT
_DELETION_SHARD_COUNT = SHARD_COUNT // 4
"""Files are deleted at most four times per pass, so that a reader rarely has to start again."""
_MAX_LEAD_MICROSECONDS = 60_000_000
"""If the clock is set back by less, it soon catches up with the files' `scored_at`."""
_FILE_NAME = re.compile(r"scores-(\d{16})-(\d+)\.parquet")
_TEMPORARY_PREFIX = ".scores-"
_EPOCH = datetime.fromtimestamp(0, UTC)


class _ScoreFile(NamedTuple):
    sequence: int
    """The `scored_at` of its rows, in Unix microseconds."""
    position: int
    path: Path


class ScoreDirectory:
    """Publishes files under new names, and deletes those whose every row is superseded."""

    def __init__(self, path: Path) -> None:
        self._path = path
        create_directory(path)
        for temporary_path in path.glob(f"{_TEMPORARY_PREFIX}*.tmp"):
            temporary_path.unlink()
        self._files = sorted(
            _ScoreFile(int(match[1]), int(match[2]), each)
            for each in path.iterdir()
            if (match := _FILE_NAME.fullmatch(each.name))
        )

    @property
    def position(self) -> int:
        """The position as of the latest file."""
        return self._files[-1].position if self._files else 0

    def publish_scores(self, scores: pl.DataFrame, shard_count: int = 0) -> None:
        """Add a file of `scores`, which include the pass's next `shard_count` shards."""
        sequence = (datetime.now(UTC) - _EPOCH) // timedelta(microseconds=1)
        if self._files and self._files[-1].sequence > sequence + _MAX_LEAD_MICROSECONDS:
            self._restamp_future_files(sequence)
        # Readers order by `scored_at`, so it must increase even if the clock is set back.
        sequence = max(sequence, self._files[-1].sequence + 1 if self._files else 0)
        self._files.append(self._write_file(scores, sequence, self.position + shard_count))

    def _restamp_future_files(self, now: int) -> None:
        """Set back the files whose sequence exceeds `now`, as the clock has been set back.

        The oldest goes first, so that a reader finds them in the same order at every moment.
        """
        lead, previous_sequence = self._files[-1].sequence - now, 0
        for index, file in enumerate(self._files):
            if file.sequence > now:
                sequence = max(file.sequence - lead, previous_sequence + 1)
                with suppress(FileNotFoundError):
                    scores = pl.read_parquet(file.path.read_bytes())
                    self._write_file(scores, sequence, file.position)
                    file.path.unlink()
                path = self._get_path(sequence, file.position)
                self._files[index] = _ScoreFile(sequence, file.position, path)
            previous_sequence = self._files[index].sequence

    def _get_path(self, sequence: int, position: int) -> Path:
        return self._path / f"scores-{sequence:016}-{position}.parquet"

    def _write_file(self, scores: pl.DataFrame, sequence: int, position: int) -> _ScoreFile:
        scores = scores.with_columns(scored_at=pl.lit(_EPOCH + timedelta(microseconds=sequence)))
        path = self._get_path(sequence, position)
        if not self._path.exists():
            create_directory(self._path)
        with (
            translate_write_errors(path, "the scores"),
            replace_atomically(path, _TEMPORARY_PREFIX) as temporary_path,
            temporary_path.open("wb") as file,
        ):
            scores.write_parquet(file, metadata={"format_version": "1"})
            _share_with_directory(temporary_path)
        return _ScoreFile(sequence, position, path)

    def delete_superseded_files(self, *, is_forced: bool) -> None:
        """Delete the files that a whole pass has followed, if many are due or `is_forced`."""
        limit = self.position - SHARD_COUNT
        if is_forced or self._files[0].position <= limit - _DELETION_SHARD_COUNT:
            while self._files[0].position <= limit:
                self._files[0].path.unlink(missing_ok=True)
                del self._files[0]


def _share_with_directory(path: Path) -> None:
    """Let whoever may list the directory of `path` read it."""
    directory = path.parent.stat()
    mode = 0o600 | directory.st_mode & 0o044
    if mode & stat.S_IRGRP and path.stat().st_gid != directory.st_gid:
        try:
            os.chown(path, -1, directory.st_gid)
        except PermissionError:
            # The client is not in that group. A directory that others cannot enter guards the file.
            if not directory.st_mode & stat.S_IXOTH:
                mode |= stat.S_IROTH
            elif not mode & stat.S_IROTH:
                mode = 0o600
    path.chmod(mode)
