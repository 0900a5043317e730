"""A repair overlay applied to a snapshot."""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.adjacency import Adjacency, Removal, Segment
from fedspectra.graph.row_index import build_row_index
from fedspectra.graph.snapshot import ENDPOINT_COLUMNS, Snapshot
from fedspectra.graph.transfers import Direction, Overlay
from fedspectra.protocol.errors import InputError


class AppliedOverlay:
    """An overlay in canonical form: distinct ascending removed rows, and every column added."""

    def __init__(self, snapshot: Snapshot, overlay: Overlay) -> None:
        self._snapshot = snapshot
        row_count = snapshot.layout.transfers.row_count
        _check_range("removed_rows", overlay.removed_rows, row_count)
        rows = np.sort(overlay.removed_rows).astype(np.uint32, copy=False)
        self.removed_rows = np.concatenate((rows[:1], rows[1:][rows[1:] != rows[:-1]]))
        self.added_count = 0 if overlay.added is None else len(overlay.added.src)
        self.added_columns: dict[str, NDArray[Any]] = {}
        for name, column in snapshot.columns.items():
            values = getattr(overlay.added, name, None)
            if values is None:
                values = np.full(self.added_count, np.nan if column.dtype.kind == "f" else 0)
            if name in ENDPOINT_COLUMNS.values():
                _check_range(f"added.{name}", values, len(snapshot.node_keys))
            self.added_columns[name] = np.array(values, column.dtype)

    def compute_version(self) -> str:
        header = np.array([len(self.removed_rows), self.added_count])
        arrays = (header, self.removed_rows, *self.added_columns.values())
        return self._snapshot.layout.compute_version(values.data for values in arrays)

    def build_adjacency(self, direction: Direction) -> Adjacency:
        adjacency = self._snapshot.get_adjacency(direction)
        node_count = len(self._snapshot.node_keys)
        if self.added_count:
            index = build_row_index(self.added_columns[ENDPOINT_COLUMNS[direction]], node_count)
            segment = Segment(len(adjacency.endpoints), index)
            adjacency = replace(adjacency, segments=(*adjacency.segments, segment))
        if len(self.removed_rows):
            index = build_row_index(adjacency.endpoints[self.removed_rows], node_count)
            adjacency = replace(adjacency, removal=Removal(self.removed_rows, index))
        return adjacency


def _check_range(name: str, values: NDArray[Any], limit: int) -> None:
    if len(values) and not 0 <= values.min() <= values.max() < limit:
        raise InputError(
            f"overlay: {name} ranges from {values.min()} to {values.max()}, outside "
            f"[0, {limit}). Apply the overlay to the snapshot that it was computed for."
        )
