"""Finds the files that are new exports of a table, although they repeat the rows of earlier files.

An export has each id about once, and so do the table's other exports, which have mostly the same
ids. A compaction or a part with corrections has no such peers. A file with peers is new, unless it
has the name of an earlier file and no row that this one lacked. Undecided are a merge of
an earlier export's shards, and an edited file whose peers have changed most of its values.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Mapping
from functools import cached_property, lru_cache
from pathlib import PurePath
from typing import Literal, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.ingest.file_series import classify_series, compute_series_name
from fedspectra.graph.ingest.order_checks import reject_undecided_rows
from fedspectra.graph.ingest.replacements import (
    COMPLETE_SHARE,
    MAJORITY_SHARE,
    UNIQUE_SHARE,
    classify_replacement,
    exclude_delta_rows,
)
from fedspectra.tables.delta_rewrites import find_rewritten_files

_SIZE_RATIO = 4
"""The largest ratio between the row counts of two exports' shards."""
_SAMPLE_SIZE = 256
EXTENSION = re.compile(r"(?i)(\.(csv|tsv|txt|parquet|pq|gz|bz2|zst|zstd|snappy))+$")

_Directory = tuple[str, ...]
_Kind = Literal["export", "copy", "undecided", "superseded"]
"""Only the changed rows of a copy are new. An `undecided` file is an export beside a new one or an
undecided peer, and otherwise a copy, which is refused if it contradicts a later file. `superseded`
is a merge of rows that later files have mostly changed: a copy, unless it complements a new export.
"""


class _PeerNames(NamedTuple):
    stems: set[str]
    prefixes: set[_Directory]
    """The files' directories and their ancestors."""


class _Names:
    """The directory of each file and its name without the extension, by `path_hash`."""

    def __init__(self, paths: Mapping[int, str]) -> None:
        parts = {file: PurePath(EXTENSION.sub("", path)).parts for file, path in paths.items()}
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
        return self.rows[file]["id_hash"].n_unique() >= UNIQUE_SHARE * len(self.rows[file])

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
    rows: pl.DataFrame,
    earlier: pl.DataFrame,
    changed: Collection[int],
    appended: Collection[int],
    paths: Mapping[int, str],
) -> list[int]:
    """Return the `path_hash` of each new export.

    `changed` are the files that have gained rows, and `appended` those that have only grown.

    Raises:
        InputError: An id's newest row depends on a file that can be an export or a copy.
    """
    if not changed:
        return []
    comparison = _Comparison(rows, earlier, {*changed}, paths)
    rewritten = {*find_rewritten_files([paths[file] for file in changed])}
    files: defaultdict[_Kind, list[int]] = defaultdict(list)
    candidates = [file for file in changed if file not in appended and paths[file] not in rewritten]
    if kinds := comparison.classify_files(candidates):
        names = {file: EXTENSION.sub("", path) for file, path in paths.items()}
        exports = [file for file, kind in kinds.items() if kind == "export"]
        by_series = classify_series(rows, earlier, changed, exports, names)
        kinds |= {file: by_series[file] for file in kinds.keys() & by_series}
    for file, kind in kinds.items():
        files[kind].append(file)
    exports = files["export"] + files["undecided"]
    if has_export := bool(files["export"]) or comparison.has_common_ids(files["undecided"]):
        exports += comparison.select_further_shards(files["superseded"], exports)
    elif files["undecided"]:
        reject_undecided_rows(comparison.find_conflicts(files["undecided"]), paths)
    times = dict(rows.group_by("path_hash").agg(pl.col("modified_ns").first()).rows())
    first_ns = min((times[file] for file in exports), default=max(times.values()))
    later = [file for file in times.keys() - changed if times[file] > first_ns]
    repeated = comparison.select_repeated_exports(later, exports)
    return exports + repeated if has_export else repeated


class _Comparison:
    """Compares the `changed` files with their peers, and with the sources that they replace."""

    def __init__(
        self, rows: pl.DataFrame, saved: pl.DataFrame, changed: set[int], paths: Mapping[int, str]
    ) -> None:
        present, earlier = _Files(rows), _Files(saved)
        previous = {*saved.filter(vanished_at=0)["path_hash"].unique()}
        self._present, self._earlier = present, earlier
        self._paths, self._names = paths, _Names(paths)
        self._unchanged = present.rows.keys() - changed
        self._replaced = frozenset(earlier.rows.keys() - self._unchanged)
        self._changed_count = sum(len(present.rows[file]) for file in changed)
        self._unique = {*filter(present.has_unique_ids, present.rows)}
        samples = present.sample_rows(changed)
        self._peers, self._sources = present.find_overlaps(samples), earlier.find_overlaps(samples)
        self._rows, self._saved = rows, saved
        self._changed_rows = rows.filter(_is_in("path_hash", changed))
        self._last_positions = dict(saved.group_by("path_hash").agg(pl.max("position")).rows())
        self._peers_in_changed = _Files(self._changed_rows).find_overlaps(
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

    def classify_files(self, files: list[int]) -> dict[int, _Kind]:
        """Return the kind of each of `files` that has unique ids, and some of a replaced file."""
        kinds: dict[int, _Kind] = {}
        renamed, replaced = [], set()
        for file in files:
            sources = [each for each in self._sources[file] if each in self._replaced]
            if sources and file in self._unique:
                namesakes = self._find_namesakes(file, sources)
                kinds[file] = self._classify_file(file, sources, namesakes)
                if not namesakes:
                    renamed.append(file)
                    replaced.update(sources)
        if not renamed:
            return kinds
        replaced |= self._find_emptied_shards(renamed, replaced)
        exports = [file for file in renamed if kinds[file] == "export"]
        overrides = classify_replacement(
            self._changed_rows.filter(_is_in("path_hash", renamed)),
            self._changed_rows.filter(_is_in("path_hash", exports)),
            self._changed_rows.filter(_is_in("path_hash", kinds.keys() - renamed)),
            self._saved.filter(_is_in("path_hash", replaced)),
            self._rows,
            self._saved,
        )
        for file, kind in overrides.items():
            if kind == "copy" or kinds[file] != "undecided":
                kinds[file] = kind
        return kinds

    def _find_emptied_shards(self, files: list[int], sources: set[int]) -> set[int]:
        """Return the deleted shards that the samples of `files` missed, if an erasure emptied them.

        They are in the series of `sources`, which has lost at least as many ids as they had.
        """
        deleted = self._replaced - self._present.rows.keys()
        series = {file: compute_series_name(self._paths[file]) for file in deleted}
        source_series = {series[file] for file in deleted & sources}
        missed = [file for file in deleted - sources if series[file] in source_series]
        if not missed:
            return set()
        saved = self._saved.filter(vanished_at=0)
        source_rows = saved.filter(_is_in("path_hash", deleted & sources))
        if source_rows.is_empty():
            return set()
        added = self._changed_rows.filter(_is_in("path_hash", files))
        rows = saved.filter(_is_in("path_hash", missed)).join(source_rows, "id_hash", "anti")
        rows = exclude_delta_rows(rows, source_rows).join(added, "row_hash", "semi")
        erased_count = source_rows.join(self._rows, "id_hash", "anti")["id_hash"].n_unique()
        return {*rows["path_hash"]} if len(rows) <= erased_count else set()

    def _classify_file(self, file: int, sources: list[int], namesakes: frozenset[int]) -> _Kind:
        if namesakes and not self._has_new_rows(file, namesakes):
            return "copy"
        ids = _collect_ids([self._sources[file][source] for source in sources])
        later_peers = self._select_later_peers(file, sources, has_name=bool(namesakes))
        has_complete_peers = _covers_ids(_select_equal(later_peers), ids)
        if self._is_merged(file, sources):
            if not _covers_ids(later_peers.values(), ids):
                return "copy"
            if self._has_changed_values(file):
                return "export" if has_complete_peers else "undecided"
            return "undecided" if has_complete_peers else "superseded"
        row_count, peers = len(self._present.rows[file]), self._select_peers(file)
        if has_complete_peers or _covers_sample(_select_equal(peers), row_count):
            return "export"
        # An export can also differ from its peers in most values, or be the only one that is kept.
        if _covers_sample([peers[peer] for peer in peers if self._is_superseded(peer)], row_count):
            changed_count = sum(len(each.id_hashes) - each.equal_count for each in peers.values())
            if not namesakes or not _is_majority(changed_count, row_count):
                return "export"
            is_edited = self._compute_repeated_share(file, namesakes) >= COMPLETE_SHARE
            return "undecided" if is_edited else "export"
        return "export" if not namesakes and self._replaces_table(file, sources) else "copy"

    def has_common_ids(self, files: list[int]) -> bool:
        """Return whether two of the changed `files` share an id, as successive exports do."""
        return any((self._peers[file].keys() & files) - {file} for file in files)

    def select_further_shards(self, files: list[int], exports: list[int]) -> list[int]:
        """Return those of `files` that complement the new `exports`: they share no id."""
        return [file for file in files if self._peers[file].keys().isdisjoint(exports)]

    def find_conflicts(self, files: Collection[int]) -> pl.DataFrame:
        """Return the rows of `files` that apply only if they are new, and their `rival` files."""
        rows = self._rows.unique("key", keep="last", maintain_order=True)
        rows = rows.filter(_is_in("path_hash", files), ~pl.col("is_dated"))
        rows = rows.join(
            self._saved.filter(_is_in("path_hash", self._replaced)), "row_hash", "semi"
        )
        rivals = self._rows.select("key", latest_hash="row_hash", rival="path_hash")
        latest = self._saved.filter(vanished_at=0).unique("id_hash", keep="last")
        latest = latest.select("id_hash", latest_hash="row_hash")
        rows = rows.join(latest, "id_hash").join(rivals, ["key", "latest_hash"])
        rows = rows.filter(pl.col("row_hash") != pl.col("latest_hash"))
        return rows.filter(pl.col("rival") != pl.col("path_hash")).sort("row", "rival")

    def select_repeated_exports(self, files: list[int], exports: list[int]) -> list[int]:
        """Return those of the unchanged `files`, written after the new `exports`, that are next.

        They have lost no row, unlike a rewrite for an erasure. `exports` have their ids, and reuse
        paths too.
        """
        repeated, exports = [], [file for file in exports if file in self._earlier.rows]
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

    def _select_peers(
        self, file: int, minimum_share: float = 1 / _SIZE_RATIO
    ) -> dict[int, _Overlap]:
        """Return the other present files that can be shards of another export than `file`."""
        minimum = minimum_share * len(self._present.rows[file])
        return {
            peer: overlap
            for peer, overlap in self._peers[file].items()
            if peer != file
            and peer in self._unique
            and minimum <= len(self._present.rows[peer]) <= _SIZE_RATIO * self._changed_count
        }

    def _select_later_peers(
        self, file: int, sources: Collection[int], *, has_name: bool
    ) -> dict[int, _Overlap]:
        """Return the peers of `file` that can belong to an export after that of `sources`.

        Small files count only if they follow all of several sources, whose name `file` lacks.
        Otherwise they are rather reviews or updates. If `file` has the name of `sources`, a much
        larger file that preceded the deleted ones is the export that they correct.
        """
        positions = [self._last_positions[source] for source in sources]
        large_peers, is_resharded = self._select_peers(file), len(sources) > 1 and not has_name
        deleted = [self._last_positions[each] for each in {*sources} - self._present.rows.keys()]
        corrected_exports = {
            peer
            for peer in large_peers.keys() & self._last_positions.keys()
            if has_name
            and self._last_positions[peer] < min(deleted, default=0)
            and len(self._present.rows[peer]) > _SIZE_RATIO * len(self._present.rows[file])
        }
        return {
            peer: overlap
            for peer, overlap in self._select_peers(file, minimum_share=0).items()
            if (peer in large_peers or is_resharded)
            and peer not in corrected_exports
            and (
                peer not in self._unchanged
                or self._last_positions[peer] > (min if peer in large_peers else max)(positions)
            )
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
            and len(self._earlier.rows[source]) < MAJORITY_SHARE * len(self._present.rows[file])
            for source in sources
        )

    def _has_changed_values(self, file: int) -> bool:
        """Return whether `file` has a row that the replaced files lacked, for a known id."""
        rows = self._present.rows[file].sort("row_hash")
        rows = rows.filter(
            ~_contains(self._sort_hashes(self._replaced), rows["row_hash"].to_numpy())
        )
        return bool(_contains(self._earlier_ids, rows["id_hash"].to_numpy()).any())

    @cached_property
    def _earlier_ids(self) -> UInt64Array:
        return self._saved["id_hash"].unique().sort().to_numpy()

    def _replaces_table(self, file: int, sources: Collection[int]) -> bool:
        """Return whether `file` changes values, or helps to replace most of the table's ids."""
        if self._has_new_rows(file, self._replaced):
            return self._changed_id_share >= MAJORITY_SHARE or self._has_changed_values(file)
        rows = self._present.rows[file]
        if not any(len(self._earlier.rows[source]) == len(rows) for source in sources):
            return False
        other_count = sum(map(len, self._present.rows.values())) - len(rows)
        return other_count < len(rows)

    def _compute_repeated_share(self, file: int, sources: frozenset[int]) -> float:
        """Return the share of the rows of `file` that `sources` had."""
        hashes = self._present.rows[file]["row_hash"].sort().to_numpy()
        return float(_contains(self._sort_hashes(sources), hashes).mean())

    @cached_property
    def _changed_id_share(self) -> float:
        return self._changed_rows["key"].n_unique() / self._rows["key"].n_unique()

    def _has_new_rows(self, file: int, sources: frozenset[int]) -> bool:
        """Return whether `file` has a row that all of `sources` lacked."""
        hashes = self._present.rows[file]["row_hash"].to_numpy()
        earlier = self._sort_hashes(sources)
        if len(hashes) < len(earlier) and not self._repeats_whole_source(file, sources):
            hashes = hashes[:-1]  # The last row of a truncated file can be incomplete.
        return not _contains(earlier, np.sort(hashes)).all()

    def _repeats_whole_source(self, file: int, sources: frozenset[int]) -> bool:
        """Return whether `file` equals one of `sources`, except for a new or changed last row."""
        hashes = np.sort(self._present.rows[file]["row_hash"].to_numpy()[:-1])
        return any(
            len(self._earlier.rows[source]) - len(hashes) in (0, 1)
            and _contains(self._earlier.sort_hashes(frozenset([source])), hashes).all()
            for source in sources.intersection(self._sources[file])
        )

    def _find_namesakes(self, file: int, sources: Collection[int]) -> frozenset[int]:
        """Return the replaced files whose name `file` has, given some of its `sources`.

        A name is the part of a path that is unique among peers: the directories below their common
        one, or else the stem.
        """
        stems, directories = self._names.stems, self._names.directories
        peer_files = {*self._peers[file]}
        if not self._unchanged:  # The sample of a large file can miss a small one.
            peer_files.update(other for other, each in self._peers.items() if file in each)
        peers = self._names.describe_peers(peer_files - self._replaced - {file})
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
    return _is_majority(len(_collect_ids(overlaps)), row_count)


def _covers_ids(overlaps: Collection[_Overlap], ids: set[int]) -> bool:
    return len(ids & _collect_ids(overlaps)) >= COMPLETE_SHARE * len(ids)


def _collect_ids(overlaps: Collection[_Overlap]) -> set[int]:
    return {key for each in overlaps for key in each.id_hashes}


def _select_equal(peers: Mapping[int, _Overlap]) -> list[_Overlap]:
    """Return all overlaps if they are mostly equal together, or else those that are so alone."""
    if _is_mostly_equal(overlaps := [*peers.values()]):
        return overlaps
    return [overlap for overlap in overlaps if _is_mostly_equal([overlap])]


def _contains(sorted_hashes: UInt64Array, hashes: UInt64Array) -> NDArray[np.bool_]:
    return np.equal(sorted_hashes.take(sorted_hashes.searchsorted(hashes), mode="clip"), hashes)


def _is_in(name: str, hashes: Collection[int]) -> pl.Expr:
    return pl.col(name).is_in(pl.Series([*hashes], dtype=pl.UInt64).implode())


def _is_mostly_equal(overlaps: Collection[_Overlap]) -> bool:
    return sum(2 * each.equal_count - len(each.id_hashes) for each in overlaps) > 0


def _is_majority(sampled_count: int, row_count: int) -> bool:
    return sampled_count >= MAJORITY_SHARE * min(row_count, _SAMPLE_SIZE)
