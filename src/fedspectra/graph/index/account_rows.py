"""The map from nodes to account rows."""

from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_in_parallel


class AccountRows:
    """Each node's account row, or -1. Its buffer has room for the nodes of later snapshots."""

    def __init__(self, buffer: NDArray[np.int32], node_count: int) -> None:
        self._buffer = buffer
        self._node_count = self._shared_count = node_count

    @classmethod
    def from_nodes(cls, account_nodes: NDArray[np.uint32], node_count: int) -> Self:
        rows = cls(np.empty(0, np.int32), 0)
        rows.add_nodes(node_count)
        run_in_parallel(
            _write_rows, len(account_nodes), account_nodes, 0, rows.values, chunk_size=1 << 19
        )
        return rows

    @property
    def values(self) -> NDArray[np.int32]:
        return self._buffer[: self._node_count]

    def create_successor(self) -> "AccountRows":
        """Return a copy that shares the buffer until it changes a value. Only one may be in use."""
        return AccountRows(self._buffer, self._node_count)

    def add_nodes(self, node_count: int) -> None:
        """Grow to `node_count` nodes. The new ones are external."""
        if node_count > len(self._buffer):
            self._copy_buffer(node_count)
        self._buffer[self._node_count : node_count] = -1
        self._node_count = node_count

    def add_accounts(self, nodes: NDArray[np.uint32], first_row: int) -> bool:
        """Give `nodes` consecutive rows, and return whether all were external and distinct."""
        if self._shared_count and nodes.min(initial=self._shared_count) < self._shared_count:
            self._copy_buffer(self._node_count)
        return _write_rows(0, len(nodes), nodes, first_row, self.values)

    def _copy_buffer(self, node_count: int) -> None:
        buffer = np.empty(node_count + node_count // 2, np.int32)
        buffer[: self._node_count] = self.values
        self._buffer, self._shared_count = buffer, 0


@compile_kernel
def _write_rows(
    start: int, stop: int, nodes: NDArray[np.uint32], first_row: int, rows: NDArray[np.int32]
) -> bool:
    """A node that has a row keeps it, and makes the result false."""
    are_new = True
    for index in range(start, stop):
        if rows[nodes[index]] < 0:
            rows[nodes[index]] = first_row + index
        else:
            are_new = False
    return are_new
