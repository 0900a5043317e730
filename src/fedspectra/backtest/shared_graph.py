"""A graph in files, which the processes of a backtest map and modify privately."""

import pickle
from pathlib import Path
from typing import IO, Any

import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import Int64Array
from fedspectra.graph.storage.arrays import MemoryStorage
from fedspectra.graph.storage.layout import ArrayReference, TransfersLayout, iter_references
from fedspectra.graph.storage.segments import index_new_rows
from fedspectra.graph.storage.snapshot import LoadedSnapshot
from fedspectra.graph.version import Graph

_LAYOUT_NAME = "layout.pickle"
_CAPACITY_FACTOR = 2
"""Each column has room for injected rows, which takes no disk space."""


def write_shared_graph(graph: Graph, order: Int64Array, directory: Path) -> None:
    """Write `graph` to `directory`, with its transfers in `order`."""
    arrays, columns = dict(graph.storage.arrays), {}
    for name, values in graph.storage.columns.items():
        columns[name] = reference = ArrayReference(name, values.dtype.str, len(order))
        shape = (_CAPACITY_FACTOR * len(order),)
        file = np.lib.format.open_memmap(directory / f"{name}.npy", "w+", values.dtype, shape)
        arrays[reference] = values.take(order, out=np.asarray(file)[: len(order)], mode="clip")
    storage = MemoryStorage(arrays)
    transfers = index_new_rows(storage, TransfersLayout(columns, 0, ()), graph.node_count)
    layout = replace(graph.storage.layout, transfers=transfers)
    for reference in {*iter_references(layout)} - {*columns.values()}:
        np.save(directory / f"{reference.name}.npy", storage.load_array(reference))
    (directory / _LAYOUT_NAME).write_bytes(pickle.dumps(layout))


def open_shared_graph(directory: Path) -> Graph:
    """Return the graph in `directory`. Its columns are copy-on-write, and extend past its rows."""
    layout = pickle.loads((directory / _LAYOUT_NAME).read_bytes())
    arrays = {
        reference: np.asarray(np.load(directory / f"{reference.name}.npy", "c"))
        for reference in iter_references(layout)
    }
    snapshot = LoadedSnapshot(layout, MemoryStorage(arrays))
    snapshot.columns = {name: arrays[each] for name, each in layout.transfers.columns.items()}
    return Graph(snapshot)


class _Pickler(pickle.Pickler):
    def persistent_id(self, value: Any) -> str | None:
        return "graph" if type(value) is Graph else None


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], graph: Graph) -> None:
        super().__init__(file)
        self._graph = graph

    def persistent_load(self, _id: Any) -> Graph:
        return self._graph


def save_checkpoint(value: Any, path: Path) -> None:
    """Write `value` to `path`, without the shared graph that it refers to."""
    with path.open("wb") as file:
        _Pickler(file, pickle.HIGHEST_PROTOCOL).dump(value)


def load_checkpoint(path: Path, graph: Graph) -> Any:
    """Return the value that `save_checkpoint` has written to `path`, which refers to `graph`."""
    with path.open("rb") as file:
        return _Unpickler(file, graph).load()
