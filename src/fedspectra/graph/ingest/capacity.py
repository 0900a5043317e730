"""Refusal of an ingest that cannot fit, before it writes anything."""

import shutil
import zlib
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from fedspectra.graph.compute import run_concurrently
from fedspectra.graph.tables import Part
from fedspectra.graph.tables.parquet_file import count_rows, is_parquet
from fedspectra.graph.tables.parts import open_part
from fedspectra.protocol.errors import InputError, StorageError

_SAMPLE_BYTES = 1 << 16
_GZIP_MAGIC = b"\x1f\x8b"


def estimate_row_count(parts: Iterable[Part]) -> int:
    """Return the rows in `parts`: exact for Parquet, and extrapolated from a sample for text."""
    return sum(run_concurrently(*(partial(_estimate_part_rows, part) for part in parts)))


def check_free_space(directory: Path, byte_count: int, purpose: str) -> None:
    free_bytes = shutil.disk_usage(directory).free
    if byte_count > free_bytes:
        raise StorageError(
            f"{directory}: {purpose} needs about {byte_count / 1e9:,.2f} GB, but the disk has "
            f"{free_bytes / 1e9:,.2f} GB free. Free some space or use a larger disk."
        )


def _estimate_part_rows(part: Part) -> int:
    try:
        if is_parquet(file := open_part(part)):
            return count_rows(part.path, file)
        sample = file.read_at(_SAMPLE_BYTES, 0)
        text = zlib.decompressobj(31).decompress(sample) if sample[:2] == _GZIP_MAGIC else sample
    except (OSError, zlib.error, InputError):
        # The table reader reports what is wrong with the file.
        return 0
    return text.count(b"\n") * part.size // max(len(sample), 1)
