"""What a file format provides for each of its batches."""

from collections.abc import Callable
from typing import NamedTuple

import polars as pl

from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.plain.conversion import PlainBatch


class RawBatch(NamedTuple):
    """Two readings of the same rows. Each advances the `record_offset` of its context."""

    read_frame: Callable[[FileContext], pl.DataFrame]
    read_plain: Callable[[FileContext], PlainBatch] | None = None


Decoder = Callable[[], RawBatch]
"""Reads one batch of a file's columns. Any thread may call it."""
