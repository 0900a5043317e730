"""Writes small tables and reads them back."""

import polars as pl

from fedspectra.tables import TableOptions, iter_transfers
from fedspectra.tables.parquet_file import ParquetFile


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content.encode() if isinstance(content, str) else content)


def read_parts(directory, *contents, **options):
    """Return the transfers in `directory`, after adding one CSV part for each of `contents`."""
    write_files(directory, {f"{index}.csv": content for index, content in enumerate(contents)})
    frames = iter_transfers(directory, TableOptions(settle_seconds=0, **options))
    return pl.concat(frames, how="vertical_relaxed")


def read_column(directory, role, *parts, **options):
    """Return the converted values of `role`, given its cells in each of `parts`."""
    contents = [
        f"src,dst,{role}\n" + "".join(f'1,2,"{cell}"\n' for cell in cells) for cells in parts
    ]
    return read_parts(directory, *contents, **options)[role].to_list()


def read_visible_values(parts, column):
    """Return the values of `column` in the spooled `parts`, without their malformed rows."""
    return [
        value
        for part in parts
        for decode in ParquetFile(part, part.open()).iter_decoders([column])
        for value in decode(None)[column]
    ]
