"""Finds the files that are new exports of a table, although they repeat the rows of earlier files.

An export has each id about once, and so do the table's other exports, which have mostly the same
ids. A compaction or a part with corrections has no such peers. A file with peers is new, unless it
has the name of an earlier file and no row that this one lacked.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping
from functools import lru_cache
from pathlib import PurePath
from typing import NamedTuple

import numpy as np
import polars as pl

from fedspectra.arrays import UInt64Array
from fedspectra.tables.delta_rewrites import find_rewritten_files

_MAJORITY_SHARE = 0.75
_UNIQUE_SHARE = 0.95
"""The smallest ratio of ids to rows in an export."""
_SIZE_RATIO = 4
"""The largest ratio between the row counts of two exports' shards."""
_SAMPLE_SIZE = 256
_EXTENSION = re.compile(r"(?i)(\.(csv|tsv|txt|parquet|pq|gz|bz2|zst|zstd|snappy))+$")

_Directory = tuple[str, ...]


class _PeerNames(NamedTuple):
    stems: set[str]
    prefixes: set[_Directory]
    """The files' directories and their ancestors."""


class _Names:
    """The directory of each file and its name without the extension, by `path_hash`."""

    def __init__(self, paths: Mapping[int, str]) -> None:
        parts = {file: PurePath(_EXTENSION.sub("", path)).parts for file, path in paths.items()}
        self.stems = {file: each[-1] for file, each in parts.items()}
        self.directories = {file: each[:-1] for file, each in parts.items()}

    def describe_peers(self, files: Collection[int]) -> _PeerNames:
        directories = {self.directories[file] for file in files}
        prefixes = {prefix for each in directories for prefix in _list_prefixes(each)}
        return _PeerNames({self.stems[file] for file in files}, prefixes)


class _Overlap(NamedTuple):
    """What another file has of a file's sample."""

    id_hashes: list[int]
    equal_count: int


class _Files:
    """The rows of several files, by `path_hash`."""

    def __init__(self, rows: pl.DataFrame) -> None:
        self._rows = rows.select("path_hash", "id_hash", "row_hash")
        groups = self._rows.partition_by("path_hash", as_dict=True)
        self.rows: dict[int, pl.DataFrame] = {key[0]: each for key, each in groups.items()}

    def has_unique_ids(self, file: int) -> bool:
        return self.rows[file]["id_hash"].n_unique() >= _UNIQUE_SHARE * len(self.rows[file])

    def sort_hashes(self, files: frozenset[int]) -> UInt64Array:
        return pl.concat([self.rows[file]["row_hash"] for file in files]).sort().to_numpy()

    def sample_rows(self, files: Collection[int]) -> pl.DataFrame:
        """Return the rows of the ids with the lowest hashes in each of `files`."""
        samples = (self.rows[file].bottom_k(_SAMPLE_SIZE, by="id_hash") for file in files)
        return pl.concat([self._rows.clear(), *samples])

    def find_overlaps(self, samples: pl.DataFrame) -> defaultdict[int, dict[int, _Overlap]]:
        """Return, by the `path_hash` of `samples`, the files that have some of those ids."""
        pairs = samples.join(self._rows, "id_hash").group_by("path_hash", "path_hash_right")
        is_equal = pl.col("row_hash") == pl.col("row_hash_right")
        overlaps: defaultdict[int, dict[int, _Overlap]] = defaultdict(dict)
        for file, other, *values in pairs.agg(pl.col("id_hash").unique(), is_equal.sum()).rows():
            overlaps[file][other] = _Overlap(*values)
        return overlaps


def find_exports(
    rows: pl.DataFrame, earlier: pl.DataFrame, changed: Collection[int], paths: Mapping[int, str]
) -> list[int]:
    """Return the `path_hash` of each new export. `changed` are the files that have gained rows."""
    if not changed:
        return []
    comparison = _Comparison(rows, earlier, {*changed}, paths)
    rewritten = {*find_rewritten_files([paths[file] for file in changed])}
    exports = [
        file for file in changed if paths[file] not in rewritten and comparison.is_export(file)
    ]
    times = dict(rows.group_by("path_hash").agg(pl.col("modified_ns").first()).rows())
    first_ns = min((times[file] for file in exports), default=max(times.values()))
    later = [file for file in times.keys() - changed if times[file] > first_ns]
    return exports + comparison.select_repeated_exports(later, exports)


class _Comparison:
    """Compares the `changed` files with their peers, and with the sources that they replace."""

    def __init__(
        self, rows: pl.DataFrame, saved: pl.DataFrame, changed: set[int], paths: Mapping[int, str]
    ) -> None:
        present, earlier = _Files(rows), _Files(saved)
        previous = {*saved.filter(vanished_at=0)["path_hash"].unique()}
        self._present, self._earlier = present, earlier
        self._names = _Names(paths)
        self._unchanged = present.rows.keys() - changed
        self._replaced = frozenset(earlier.rows.keys() - self._unchanged)
        self._changed_count = sum(len(present.rows[file]) for file in changed)
        self._unique = {*filter(present.has_unique_ids, present.rows)}
        samples = present.sample_rows(changed)
        self._peers, self._sources = present.find_overlaps(samples), earlier.find_overlaps(samples)
        hashes = pl.Series([*changed], dtype=pl.UInt64).implode()
        changed_files = _Files(rows.filter(pl.col("path_hash").is_in(hashes)))
        self._peers_in_changed = changed_files.find_overlaps(
            present.sample_rows({peer for peers in self._peers.values() for peer in peers})
        )
        samples = earlier.sample_rows(self._replaced)
        self._successors = present.find_overlaps(samples)
        overlaps = earlier.find_overlaps(samples)
        self._earlier_peers = {
            source: self._names.describe_peers((overlaps[source].keys() & previous) - {source})
            for source in self._replaced
        }
        self._unchanged_peers = self._names.describe_peers(self._unchanged)
        self._sort_hashes = lru_cache(maxsize=8)(earlier.sort_hashes)

    def is_export(self, file: int) -> bool:
        sources = [each for each in self._sources[file] if each in self._replaced]
        if not sources or file not in self._unique:
            return False
        namesakes = self._find_namesakes(file, sources)
        if namesakes and not self._has_new_rows(file, namesakes):
            return False
        row_count, peers = len(self._present.rows[file]), self._select_peers(file)
        equal = [*peers.values()]
        if not _is_mostly_equal(equal):
            equal = [overlap for overlap in equal if _is_mostly_equal([overlap])]
        if _covers_sample(equal, row_count):
            return True
        if self._is_merged(file, sources):
            return False
        # An export can also differ from its peers in most values, or be the only one that is kept.
        if _covers_sample([peers[peer] for peer in peers if self._is_superseded(peer)], row_count):
            return True
        return not namesakes and (
            self._has_new_rows(file, self._replaced) or self._replaces_table(file, sources)
        )

    def select_repeated_exports(self, files: list[int], exports: list[int]) -> list[int]:
        """Return those of the unchanged `files`, written after the new `exports`, that are next.

        They have lost no row, unlike a rewrite for an erasure, and `exports` have their ids.
        """
        repeated = []
        all_overlaps = self._present.find_overlaps(self._present.sample_rows(files))
        for file in self._unique.intersection(files):
            row_count, overlaps = len(self._present.rows[file]), all_overlaps[file]
            peers = [
                overlaps[peer]
                for peer in overlaps.keys() & exports
                if len(self._present.rows[peer]) <= _SIZE_RATIO * row_count
            ]
            if row_count == len(self._earlier.rows[file]) and _covers_sample(peers, row_count):
                repeated.append(file)
        return repeated

    def _select_peers(self, file: int) -> dict[int, _Overlap]:
        """Return the other present files that can be shards of another export than `file`."""
        minimum = len(self._present.rows[file]) / _SIZE_RATIO
        return {
            peer: overlap
            for peer, overlap in self._peers[file].items()
            if peer != file
            and peer in self._unique
            and minimum <= len(self._present.rows[peer]) <= _SIZE_RATIO * self._changed_count
        }

    def _is_superseded(self, peer: int) -> bool:
        """Return whether other changed files have most of the ids of `peer`."""
        overlaps = self._peers_in_changed[peer]
        others = [overlaps[file] for file in overlaps if file != peer]
        return _covers_sample(others, len(self._present.rows[peer]))

    def _is_merged(self, file: int, sources: Collection[int]) -> bool:
        """Return whether `file` has most of the rows of a source that is only a part of it."""
        return any(
            (overlap := self._successors[source].get(file))
            and _is_majority(overlap.equal_count, len(self._earlier.rows[source]))
            and len(self._earlier.rows[source]) < _MAJORITY_SHARE * len(self._present.rows[file])
            for source in sources
        )

    def _replaces_table(self, file: int, sources: Collection[int]) -> bool:
        """Return whether `file` has most of the table's ids, and a source of its own size."""
        rows = self._present.rows[file]
        if not any(len(self._earlier.rows[source]) == len(rows) for source in sources):
            return False
        other_count = sum(map(len, self._present.rows.values())) - len(rows)
        return other_count < len(rows)

    def _has_new_rows(self, file: int, sources: frozenset[int]) -> bool:
        """Return whether `file` has a row that all of `sources` lacked."""
        hashes = self._present.rows[file]["row_hash"].to_numpy()
        earlier = self._sort_hashes(sources)
        if len(hashes) < len(earlier):  # The last row of a truncated file can be incomplete.
            hashes = hashes[:-1]
        hashes = np.sort(hashes)
        return bool((earlier.take(earlier.searchsorted(hashes), mode="clip") != hashes).any())

    def _find_namesakes(self, file: int, sources: Collection[int]) -> frozenset[int]:
        """Return the replaced files whose name `file` has, given some of its `sources`.

        A name is the part of a path that is unique among peers: the directories below their common
        one, or else the stem.
        """
        stems, directories = self._names.stems, self._names.directories
        peers = self._names.describe_peers(self._peers[file].keys() - self._replaced - {file})
        namesakes, named_directories = set(), set()
        for source in sources:
            directory, groups = directories[source], [peers, self._earlier_peers[source]]
            if not any(group.stems for group in groups):
                groups = [self._unchanged_peers]
            depth = sum(
                all(prefix not in group.prefixes for group in groups)
                for prefix in _list_prefixes(directory)
            )
            if depth and directories[file][-depth:] == directory[-depth:]:
                named_directories.add(directory)
            elif stems[file] == stems[source]:
                is_unique = not depth and all(stems[file] not in group.stems for group in groups)
                if is_unique or directories[file] == directory:
                    namesakes.add(source)
        if named_directories:
            namesakes |= {each for each in self._replaced if directories[each] in named_directories}
        return frozenset(namesakes)


def _list_prefixes(directory: _Directory) -> list[_Directory]:
    return [directory[: index + 1] for index in range(len(directory))]


def _covers_sample(overlaps: Collection[_Overlap], row_count: int) -> bool:
    """Return whether `overlaps` together have most of the sample of a file of `row_count` rows."""
    return _is_majority(len({key for each in overlaps for key in each.id_hashes}), row_count)


def _is_mostly_equal(overlaps: Collection[_Overlap]) -> bool:
    return sum(2 * each.equal_count - len(each.id_hashes) for each in overlaps) > 0


def _is_majority(sampled_count: int, row_count: int) -> bool:
    return sampled_count >= _MAJORITY_SHARE * min(row_count, _SAMPLE_SIZE)
