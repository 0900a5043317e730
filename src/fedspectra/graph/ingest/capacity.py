"""Refusal of an ingest that cannot fit, before it writes anything."""

import shutil
import zlib
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter
from pathlib import Path

from fedspectra.graph.ingest.builder import MAX_NODE_COUNT, MAX_TRANSFER_COUNT, check_limit
from fedspectra.graph.ingest.changes import SourceChange, TableName, count_rows
from fedspectra.graph.memory import check_memory, estimate_client_bytes
from fedspectra.kernels.threads import run_concurrently
from fedspectra.protocol.errors import InputError, StorageError
from fedspectra.tables import Part
from fedspectra.tables.parquet_file import is_parquet, read_row_count
from fedspectra.tables.table import OpenPart, Table

_SAMPLE_BYTES = 1 << 16
_GZIP_MAGIC = b"\x1f\x8b"
_MAX_SAMPLED_PART_COUNT = 256
_ACCOUNT_BYTES = 30
"""An account's id, label, node, node key and two index offsets."""
_TRANSFER_BYTES = {"src": 8, "dst": 8, "amount": 4, "timestamp": 8, "transfer_id": 8}
"""By role. An endpoint has a node and an index entry."""
_ROUTING_BYTES = {"end_to_end_id": 8, "src_bank": 2, "dst_bank": 2, "channel": 1}
"""The roles that need not stay in the page cache."""
_MIN_CHECKED_ROW_COUNT = 1 << 20
"""A smaller ingest fails quickly enough by itself."""


def check_capacity(
    tables: Mapping[TableName, Table],
    change: SourceChange,
    added_counts: Mapping[TableName, int],
    directory: Path,
) -> None:
    """Raise if the rows that `change` adds would exceed a limit or the disk of `directory`."""
    account_count, transfer_count = added_counts["accounts"], added_counts["transfers"]
    if account_count + transfer_count < _MIN_CHECKED_ROW_COUNT:
        return
    byte_count = routing_bytes = 0
    if change["accounts"].added_files:
        part = max(change["accounts"].added_files, key=attrgetter("size"))
        check_limit(part.name, "accounts", account_count, MAX_NODE_COUNT)
        with suppress(InputError):  # The table reader reports what is wrong with the file.
            columns = OpenPart(tables["accounts"], part).converter.number_columns
            feature_count = len(tables["accounts"].options.features or columns)
            byte_count += account_count * (_ACCOUNT_BYTES + 4 * feature_count)
    if change["transfers"].added_files:
        part = max(change["transfers"].added_files, key=attrgetter("size"))
        total_count = count_rows(change["transfers"].kept) + transfer_count
        check_limit(part.name, "transfers", total_count, MAX_TRANSFER_COUNT)
        with suppress(InputError):
            roles = OpenPart(tables["transfers"], part).converter.roles
            byte_count += transfer_count * sum(_TRANSFER_BYTES.get(role, 0) for role in roles)
            routing_bytes = transfer_count * sum(_ROUTING_BYTES.get(role, 0) for role in roles)
    check_free_space(directory, byte_count + routing_bytes, "the next snapshot")
    check_memory(estimate_client_bytes(byte_count, account_count, account_count))


def estimate_row_count(parts: Sequence[Part]) -> int:
    """Return the rows in `parts`, extrapolated from the largest ones' footers or first lines."""
    sample = sorted(parts, key=attrgetter("size"))[-_MAX_SAMPLED_PART_COUNT:]
    row_count = sum(run_concurrently(*(partial(_estimate_part_rows, part) for part in sample)))
    sample_size, total_size = (
        sum(max(part.size, 1) for part in group) for group in (sample, parts)
    )
    return row_count * total_size // max(sample_size, 1)


def check_free_space(directory: Path, byte_count: int, purpose: str) -> None:
    free_bytes = shutil.disk_usage(directory).free
    if byte_count > free_bytes:
        raise StorageError(
            f"{directory}: {purpose} needs about {byte_count / 1e9:,.2f} GB, but the disk has "
            f"{free_bytes / 1e9:,.2f} GB free. Free some space or use a larger disk."
        )


def _estimate_part_rows(part: Part) -> int:
    try:
        if is_parquet(file := part.open()):
            return read_row_count(part, file)
        sample = file.read_at(_SAMPLE_BYTES, 0)
        text = zlib.decompressobj(31).decompress(sample) if sample[:2] == _GZIP_MAGIC else sample
    except (OSError, zlib.error, InputError):
        # The table reader reports what is wrong with the file.
        return 0
    return text.count(b"\n") * part.size // max(len(sample), 1)
