"""The states that one hop of inference reads."""

import threading
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryFile

import numpy as np
import torch
from torch import Tensor

from fedspectra.arrays import UInt32Array
from fedspectra.kernels.gather import allocate_records
from fedspectra.learning.inputs.label_evidence import LabelSets
from fedspectra.learning.node_set import NodeSet
from fedspectra.learning.record_file import RecordFile
from fedspectra.learning.states import allocate_state_records, decode_states, encode_states

_MAX_MEMORY_TARGET_COUNT = 1 << 21
_NO_TAGS = np.empty((0, 0), np.uint32)


class HopStates:
    """The states of a hop's `sources` and of its `targets`, a subset. Threads may share it.

    A source's record has its label sets and the `source_size` leading columns, and is read at
    random from memory. A target's has all columns and is read in order, so many of them go to a
    temporary file in `directory`, which `files` closes.
    """

    def __init__(
        self,
        source_size: int | None,
        files: ExitStack,
        directory: Path | None,
        sources: NodeSet,
        targets: NodeSet,
    ) -> None:
        self.sources, self._targets = sources, targets
        self.source_records = self._target_records = _NO_TAGS
        self._source_size, self._target_size, self._tag_count = source_size or 0, 0, 0
        self._lock = threading.Lock()
        self._file: RecordFile | None = None
        if len(targets) > _MAX_MEMORY_TARGET_COUNT:
            file = files.enter_context(TemporaryFile(dir=directory))  # noqa: SIM115
            self._file = RecordFile(file, len(targets))

    def write_states(
        self, start: int, nodes: UInt32Array, states: Tensor, label_sets: LabelSets
    ) -> None:
        """Store the [node, column] `states` of `nodes`, the sources from index `start`."""
        values = states.contiguous().numpy()
        self._allocate_records(values.shape[1], label_sets.shape[1])
        records = self.source_records[start : start + len(nodes)]
        encode_states(values, self._source_size, label_sets, records)

        bounds = np.array([nodes[0], nodes[-1] + 1], np.uint32)
        first, last = self._targets.find_indices(bounds).tolist()
        if last - first < len(nodes):
            values = values[nodes.searchsorted(self._targets.list_nodes(first, last))]
        records = allocate_state_records(last - first, self._target_size, 0)
        encode_states(values, self._target_size, _NO_TAGS, records)
        if self._file:
            self._file.write_records(first, records)
        else:
            self._target_records[first:last] = records

    def read_source_states(self, indices: UInt32Array) -> Tensor:
        """Return the leading columns of the sources at `indices`."""
        return _decode_records(self.source_records, indices, self._source_size, self._tag_count)

    def read_label_sets(self, nodes: UInt32Array) -> LabelSets:
        """Return the label sets of the source `nodes`."""
        return self.source_records[self.sources.find_indices(nodes), : self._tag_count]

    def read_target_states(self, start: int, stop: int) -> Tensor:
        """Return the states of the targets from index `start` to `stop`."""
        file = self._file
        records = file.read_records(start, stop) if file else self._target_records[start:stop]
        indices = np.arange(stop - start, dtype=np.uint32)
        return _decode_records(records, indices, self._target_size, 0)

    def _allocate_records(self, column_count: int, tag_count: int) -> None:
        """Allocate the tables on the first call: only a network's output tells its column count."""
        with self._lock:
            if self._target_size:
                return
            self._source_size = min(self._source_size or column_count, column_count)
            self._target_size, self._tag_count = column_count, tag_count
            word_count = allocate_state_records(0, self._source_size, tag_count).shape[1]
            self.source_records = allocate_records(len(self.sources), word_count)
            if self._file is None:
                self._target_records = allocate_state_records(len(self._targets), column_count, 0)


def _decode_records(
    records: UInt32Array, indices: UInt32Array, column_count: int, tag_count: int
) -> Tensor:
    states = np.empty((len(indices), column_count), np.float32)
    decode_states(records, indices, column_count, tag_count, states)
    return torch.from_numpy(states)
