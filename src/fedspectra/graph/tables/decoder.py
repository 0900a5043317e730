"""What a file format provides for each of its batches."""

from collections.abc import Callable
from typing import NamedTuple

import polars as pl

from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.plain.arrow_batch import ArrowBatch


class RawBatch(NamedTuple):
    read_frame: Callable[[FileContext], pl.DataFrame]
    typed_columns: ArrowBatch | None = None
    """The same rows, if their types allow the plain conversion."""


Decoder = Callable[[], RawBatch]
"""Reads one batch of a file's columns. Any thread may call it."""
