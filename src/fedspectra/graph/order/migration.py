"""Starts a missing history, so that each id keeps its value while its files are unchanged.

The source is format version 1 if its files exist, and otherwise the latest snapshot:

    TABLE.npz                       `_VERSION_1_COLUMNS` of each row, oldest first, with the
                                    `paths` and a `generation`
    TABLE-GENERATION-SNAPSHOT.npz   the same for the rows that a later snapshot appended
"""

import io
import logging
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import polars as pl

from fedspectra.arrays import UInt64Array
from fedspectra.graph.ingest.batches import LabelBatch
from fedspectra.graph.ingest.changes import IngestedPart
from fedspectra.graph.order.entries import (
    INHERITED_ARRIVAL,
    IS_PRESENT,
    create_empty_entries,
    describe_rows,
    hash_text,
    is_among,
)
from fedspectra.graph.order.files import Manifest, SavedPart
from fedspectra.graph.storage.labels import select_latest_rows
from fedspectra.tables.keys import mix_codes

logger = logging.getLogger(__name__)

_VERSION_1_COLUMNS = ("row_hash", "id_hash", "path_hash", "modified_ns", "vanished_at")
_MIN_REHASHING_READER_VERSION = 4
"""An earlier reader has matched the rows of format version 1 by their hashes alone."""


class StoredTable(NamedTuple):
    """A table of the latest snapshot."""

    parts: Sequence[IngestedPart]
    batches: Iterable[LabelBatch]
    """The row that each id has."""
    conflict_keys: UInt64Array
    undecided_keys: UInt64Array


def inherit_entries(
    current_rows: pl.DataFrame,
    entries: pl.DataFrame,
    parts: Sequence[SavedPart],
    directory: Path,
    table: str,
    stored: StoredTable | None,
) -> tuple[pl.DataFrame, set[int]]:
    """Return the entries that were read before, and the parts that may have copied unknown ones.

    `current_rows` are those of all `parts` of `table`, and `entries` is their `collapse_rows`.
    """
    revisions = {(part.key, part.revision) for part in stored.parts} if stored else set()
    unchanged_parts = {part.number for part in parts if (part.key, part.revision) in revisions}
    uncertain_parts: set[int] = set()
    is_known = is_among("part", unchanged_parts)
    is_conflict = is_undecided = pl.lit(False)
    if (rows := _read_version_1(directory, table, parts)) is not None:
        unmodified_parts = unchanged_parts | _find_unmodified_parts(rows, parts)
        saved_hashes = rows["row_hash"]
        rows = _rehash_rows(rows, current_rows.filter(is_among("part", unmodified_parts)))
        if not rows["row_hash"].equals(saved_hashes):
            uncertain_parts = {part.number for part in parts} - unmodified_parts
        stored_hashes = _select_version_1_rows(rows, entries, table)
        counts = rows.group_by("row_hash", "part").agg(old_count=pl.len())
        entries = entries.join(counts, ["row_hash", "part"], "left")
        is_known |= (pl.col("old_count") >= pl.col("row_count")).fill_null(False)
        known_hashes = rows["row_hash"]
    elif stored and stored.parts:
        batches = (entries.clear(), *map(describe_rows, stored.batches))
        values = pl.concat(batch.select("key", "value") for batch in batches)
        known_hashes = stored_hashes = entries.join(values, ["key", "value"], "semi")["row_hash"]
        is_conflict = is_among("key", pl.Series(stored.conflict_keys))
        is_undecided = is_among("key", pl.Series(stored.undecided_keys))
        if len(unchanged_parts) < sum(part.size > 0 for part in stored.parts):
            uncertain_parts = {part.number for part in parts} - unchanged_parts
    else:
        return create_empty_entries(), set()
    is_stored = is_among("row_hash", stored_hashes) & ~is_undecided
    earlier = entries.filter(is_known | is_among("row_hash", known_hashes)).with_columns(
        arrival=pl.lit(INHERITED_ARRIVAL, pl.UInt32),
        introduced=((is_stored & ~is_conflict) * INHERITED_ARRIVAL).cast(pl.UInt32),
        may_be_merged=is_conflict,
        is_restored=False,
        is_edited=False,
        is_selected=is_stored,
        is_stored=is_stored,
        vanished_at=(~is_known).cast(pl.UInt32),  # The value is known, but from another part.
    )
    return earlier.drop("old_count", strict=False), uncertain_parts


def contest_inherited_rows(
    entries: pl.DataFrame, manifest: Manifest, feature_names: Sequence[str]
) -> pl.DataFrame:
    """Return `entries`, with a conflict for each id whose latest row a migration may have missed.

    An earlier reader did not find a row of format version 1 whose category it encoded anew, and
    selected the row before it. Only the order of the parts' numbers remains of that history.
    """
    has_categories = any(name.endswith("#0") for name in feature_names)
    if manifest.reader_version >= _MIN_REHASHING_READER_VERSION or not has_categories:
        return entries
    inherited = entries.filter(IS_PRESENT, arrival=INHERITED_ARRIVAL)
    latest = inherited.sort("part", "row").unique("key", keep="last")
    is_contested = is_among("key", latest.filter(introduced=0)["key"])
    is_contested &= pl.col("introduced") == INHERITED_ARRIVAL
    return entries.with_columns(pl.col("introduced") * ~is_contested)


def _find_unmodified_parts(rows: pl.DataFrame, parts: Sequence[SavedPart]) -> set[int]:
    """Return the `parts` that still have the modification time of their latest saved `rows`."""
    times = dict(rows.group_by("part").agg(pl.max("modified_ns")).rows())
    # A file's revision is SIZE:MODIFIED_NS:CHANGED_NS.
    return {part.number for part in parts if f":{times.get(part.number)}:" in part.revision}


def _rehash_rows(rows: pl.DataFrame, current_rows: pl.DataFrame) -> pl.DataFrame:
    """Return the saved `rows`, with the `row_hash` that today's reader gives to each.

    `current_rows` are from unchanged files. Their part, id and order identify the saved rows,
    however the values are encoded.
    """
    rows, identity = rows.with_row_index(), ["part", "id_hash", "ordinal"]
    ordinal = pl.int_range(pl.len()).over("part", "id_hash")
    old = rows.join(current_rows, ["row_hash", "part"], "anti", maintain_order="left")
    new = current_rows.join(rows, ["row_hash", "part"], "anti", maintain_order="left")
    new = new.with_columns(id_hash=mix_codes(new["key"].to_numpy(writable=True)).astype(np.uint32))
    pairs = old.drop("row_hash").with_columns(ordinal=ordinal)
    pairs = pairs.join(new.with_columns(ordinal=ordinal), identity)
    return rows.update(pairs.select("index", "row_hash"), on="index").sort("index").drop("index")


def _select_version_1_rows(rows: pl.DataFrame, entries: pl.DataFrame, table: str) -> pl.Series:
    """Return the `row_hash` of each id of `entries` that the ordered `rows` select."""
    has_times = table == "labels" and "labelled_at" in entries.columns
    time = pl.col("labelled_at").fill_null(np.nan) if has_times else pl.lit(np.nan)
    values = entries.select("row_hash", "key", time=time).unique("row_hash")
    rows = rows.join(values, "row_hash", maintain_order="left")
    return rows["row_hash"][select_latest_rows(rows["key"].to_numpy(), rows["time"].to_numpy())]


def _read_version_1(directory: Path, table: str, parts: Sequence[SavedPart]) -> pl.DataFrame | None:
    """Return the saved rows, each with its `part`, or None if they are absent or damaged."""
    if not (path := directory / f"{table}.npz").exists():
        return None
    # An error of the file system may be transient, so it must not count as damage.
    contents = {each.name: each.read_bytes() for each in directory.glob(f"{table}*.npz")}
    try:
        archives = [np.load(io.BytesIO(contents[path.name]))]
        prefix = f"{table}-{archives[0]['generation']}-"
        names = sorted(name for name in contents if name.startswith(prefix))
        archives += (np.load(io.BytesIO(contents[name])) for name in names)
        rows = pl.concat(
            pl.DataFrame({name: each[name] for name in _VERSION_1_COLUMNS}) for each in archives
        )
        keys = {key for archive in archives for key in archive["paths"].tolist()}
    except MemoryError:
        raise
    except Exception as error:  # Damaged ZIP and NPY headers raise many types.
        logger.warning("%s is damaged, so it is created again: %s", path, error)
        return None
    numbers = {part.position.name: part.number for part in parts}
    numbers |= {part.key: part.number for part in parts}

    def find_number(key: str) -> int | None:
        """Return the part at the path `key`, or at its longest suffix if the table has moved."""
        suffixes = (key.split("/", count)[-1] for count in range(key.count("/") + 1))
        return next((numbers[suffix] for suffix in suffixes if suffix in numbers), None)

    part = pl.col("path_hash").replace_strict(
        pl.Series(map(hash_text, keys), dtype=pl.UInt64),
        pl.Series([*map(find_number, keys)], dtype=pl.UInt32),
    )
    return rows.filter(vanished_at=0).with_columns(part=part.cast(pl.UInt32))
