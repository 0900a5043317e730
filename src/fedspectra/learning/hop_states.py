"""The states that one hop of inference reads."""

import sys
import threading
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryFile

import numpy as np
from torch import Tensor

from fedspectra.arrays import UInt32Array
from fedspectra.graph.index.node_set import NodeSet
from fedspectra.kernels.gather import allocate_records
from fedspectra.learning.inputs.label_evidence import LabelSets
from fedspectra.learning.record_file import RecordFile
from fedspectra.learning.states import compress_states, read_states

_MAX_MEMORY_TARGET_COUNT = 1 << 21


class _RecordArray:
    """A `RecordFile` in memory. The first write sets the length of a record."""

    def __init__(self, record_count: int) -> None:
        self._records, self._lock = np.empty((record_count, 0), np.uint32), threading.Lock()

    def write_records(self, start: int, records: UInt32Array) -> None:
        with self._lock:
            if self._records.shape[1] == 0:
                self._records = allocate_records(len(self._records), records.shape[1])
        self._records[start : start + len(records), : records.shape[1]] = records

    def read_records(self, start: int, stop: int) -> UInt32Array:
        return self._records[start:stop]

    def load_records(self) -> UInt32Array:
        return self._records


class HopStates:
    """The states of a hop's `sources` and of its `targets`, a subset. Threads may share it.

    A source's record has its label sets and the `source_size` leading columns, and is read at
    random. A target's has all columns and is read in order. With millions of targets, both are
    written to temporary files in `directory`, which `files` closes.
    """

    def __init__(
        self,
        source_size: int | None,
        files: ExitStack,
        directory: Path | None,
        sources: NodeSet,
        targets: NodeSet,
    ) -> None:
        def create_storage(nodes: NodeSet) -> RecordFile | _RecordArray:
            if len(targets) <= _MAX_MEMORY_TARGET_COUNT:
                return _RecordArray(len(nodes))
            return RecordFile(files.enter_context(TemporaryFile(dir=directory)), len(nodes))

        self.sources, self._targets = sources, targets
        self._source_storage, self._target_storage = map(create_storage, (sources, targets))
        self._source_size, self._target_size, self._tag_count = source_size or sys.maxsize, 0, 0

    def load_sources(self) -> None:
        """Load the sources' records, after the last write and before the first read."""
        self.source_records = self._source_storage.load_records()

    def write_states(
        self, start: int, nodes: UInt32Array, states: Tensor, label_sets: LabelSets
    ) -> None:
        """Store the [node, column] `states` of `nodes`, the sources from index `start`."""
        values = states.contiguous().numpy()
        self._target_size, self._tag_count = values.shape[1], label_sets.shape[1]
        self._source_size = min(self._source_size, self._target_size)
        records = compress_states(values, self._source_size, label_sets)
        self._source_storage.write_records(start, records)

        bounds = np.array([nodes[0], nodes[-1] + 1], np.uint32)
        first, last = self._targets.find_indices(bounds).tolist()
        if last - first < len(nodes):
            values = values[nodes.searchsorted(self._targets.list_nodes(first, last))]
        records = compress_states(values, self._target_size)
        self._target_storage.write_records(first, records)

    def read_source_states(self, indices: UInt32Array) -> Tensor:
        """Return the leading columns of the sources at `indices`."""
        return read_states(self.source_records, indices, self._source_size, self._tag_count)

    def read_label_sets(self, nodes: UInt32Array) -> LabelSets:
        """Return the label sets of the source `nodes`."""
        return self.source_records[self.sources.find_indices(nodes), : self._tag_count]

    def read_target_states(self, start: int, stop: int) -> Tensor:
        """Return the states of the targets from index `start` to `stop`."""
        records = self._target_storage.read_records(start, stop)
        indices = np.arange(stop - start, dtype=np.uint32)
        return read_states(records, indices, self._target_size, 0)
