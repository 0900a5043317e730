"""Reads one of a snapshot's transfer files again, for the text ids that the store only hashes."""

from collections.abc import Iterator, Set
from contextlib import suppress
from functools import cached_property
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource, Part, TableOptions, list_parts, parse_url
from fedspectra.tables.chunks import iter_chunks
from fedspectra.tables.source import TRANSFER_ROLES
from fedspectra.tables.sources.locations import respell_location
from fedspectra.tables.table import PROBE_FORMATS, Table


class _IdTable(Table):
    """A table that is read for its ids, also after the part that decided a format has expired."""

    def find_formats(self, name: str) -> Set[str]:
        return super().find_formats(name) or PROBE_FORMATS.get(name, frozenset())


class PartReader:
    """Given a `BankSource`, it reads a file as a part of its table, whose formats it may need."""

    def __init__(self, options: TableOptions, graph: Graph) -> None:
        if isinstance(options, BankSource):
            names = [part.name for part in graph.transfer_parts]
            options = replace(options, transfers=respell_location(options.transfers, names))
        self._options = options
        self.may_skip_rows = bool(options.deletions or graph.options.deletions)
        """Whether a part can lack rows of its file, so that only the file gives `part_row`."""

    def iter_frames(self, name: str) -> Iterator[pl.DataFrame]:
        """Yield the transfers of the file at the absolute path `name`, or raise `InputError`.

        Only the ids are reliable: times and amounts can have an arbitrary one of several readings.
        The column `part_row` has each transfer's data row in the file, from 1.
        """
        parts, table = [self._parts[name]] if name in self._parts else [], self._table
        if not parts:
            parts = list_parts(parse_url(name) or Path(name), self._options)
            table = Table(parts, TRANSFER_ROLES, self._options)
        for part in parts:
            for read_chunk in iter_chunks(part, table):
                chunk = read_chunk()
                yield chunk.frame.with_columns(part_row=chunk.compute_file_rows())

    @cached_property
    def _parts(self) -> dict[str, Part]:
        parts = []
        if isinstance(self._options, BankSource):
            with suppress(InputError):  # The file may be readable by itself.
                parts = list_parts(self._options.transfers, self._options)
        return {part.key: part for part in parts}

    @cached_property
    def _table(self) -> Table:
        return _IdTable([*self._parts.values()], TRANSFER_ROLES, self._options)
