"""Finds the files that are new exports of a table, although they repeat the rows of earlier files.

An export has each id about once, and so do the table's other exports, which have mostly the same
ids. A compaction or a part with corrections has no such peers. A file with peers is new, unless it
has the name of an earlier file and no row that this one lacked.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping
from pathlib import PurePath
from typing import NamedTuple

import polars as pl

from fedspectra.tables.delta_rewrites import find_rewritten_files

_MAJORITY_SHARE = 0.75
_UNIQUE_SHARE = 0.95
"""The smallest ratio of ids to rows in an export."""
_SIZE_RATIO = 4
"""The largest ratio between the row counts of two exports' shards."""
_SAMPLE_SIZE = 256
_EXTENSION = re.compile(r"(?i)(\.(csv|tsv|txt|parquet|pq|gz|bz2|zst|zstd|snappy))+$")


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
        self._previous = {*saved.filter(vanished_at=0)["path_hash"].unique()}
        self._present, self._earlier, self._changed = present, earlier, changed
        self._paths = {file: PurePath(_EXTENSION.sub("", path)) for file, path in paths.items()}
        self._unchanged = present.rows.keys() - changed
        self._changed_count = sum(len(present.rows[file]) for file in changed)
        self._unique = {*filter(present.has_unique_ids, present.rows)}
        samples = present.sample_rows(changed)
        self._peers, self._sources = present.find_overlaps(samples), earlier.find_overlaps(samples)
        self._peers_in_changed = present.find_overlaps(
            present.sample_rows({peer for peers in self._peers.values() for peer in peers})
        )
        samples = earlier.sample_rows(earlier.rows.keys() - self._unchanged)
        self._earlier_peers = earlier.find_overlaps(samples)
        self._successors = present.find_overlaps(samples)

    def is_export(self, file: int) -> bool:
        sources = [each for each in self._sources[file] if each not in self._unchanged]
        if not sources or file not in self._unique:
            return False
        namesakes = [source for source in sources if self._has_name_of(file, source)]
        if namesakes and not self._has_new_rows(file, namesakes):
            return False
        row_count, peers = len(self._present.rows[file]), self._select_peers(file)
        equal = [each for each in peers.values() if 2 * each.equal_count > len(each.id_hashes)]
        if _covers_sample(equal, row_count):
            return True
        if self._is_merged(file, sources):
            return False
        # An export can also differ from its peers in most values, or be the only one that is kept.
        if _covers_sample([peers[peer] for peer in peers if self._is_superseded(peer)], row_count):
            return True
        return not namesakes and (
            self._has_new_rows(file, sources) or self._replaces_table(file, sources)
        )

    def select_repeated_exports(self, files: list[int], exports: list[int]) -> list[int]:
        """Return those of the unchanged `files`, written after the new `exports`, that are next.

        They have lost no row, unlike a rewrite for an erasure, and `exports` have their ids.
        """
        overlaps = self._present.find_overlaps(self._present.sample_rows(files))
        return [
            file
            for file in self._unique.intersection(files)
            if (row_count := len(self._present.rows[file])) == len(self._earlier.rows[file])
            and _covers_sample(
                [overlaps[file][key] for key in overlaps[file].keys() & exports], row_count
            )
        ]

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
        others = [overlaps[file] for file in overlaps if file != peer and file in self._changed]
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

    def _has_new_rows(self, file: int, sources: Collection[int]) -> bool:
        """Return whether `file` has a row that all of `sources` lacked."""
        hashes = self._present.rows[file]["row_hash"]
        earlier = pl.concat([self._earlier.rows[source]["row_hash"] for source in sources])
        if len(hashes) < len(earlier):  # The last row of a truncated file can be incomplete.
            hashes = hashes[:-1]
        return not hashes.is_in(earlier.implode()).all()

    def _has_name_of(self, file: int, source: int) -> bool:
        """Return whether `file` has the part of the path of `source` that is unique among peers.

        That is its directory below their common one, or else its name without the extension.
        """
        path, source_path = self._paths[file], self._paths[source]
        if path == source_path:
            return True
        peers = {*(self._earlier_peers[source].keys() & self._previous), *self._peers[file]}
        peers -= {file, source}
        peer_paths = [self._paths[peer] for peer in peers or self._unchanged]
        shared = {directory for peer in peer_paths for directory in peer.parents}
        if depth := sum(directory not in shared for directory in source_path.parents):
            return path.parent.parts[-depth:] == source_path.parent.parts[-depth:]
        return path.name == source_path.name and all(path.name != peer.name for peer in peer_paths)


def _covers_sample(overlaps: Collection[_Overlap], row_count: int) -> bool:
    """Return whether `overlaps` together have most of the sample of a file of `row_count` rows."""
    return _is_majority(len({key for each in overlaps for key in each.id_hashes}), row_count)


def _is_majority(sampled_count: int, row_count: int) -> bool:
    return sampled_count >= _MAJORITY_SHARE * min(row_count, _SAMPLE_SIZE)
