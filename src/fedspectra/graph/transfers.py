"""Column batches of transfers, the unit in which a graph is read."""

from dataclasses import dataclass, fields
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

Direction = Literal["outgoing", "incoming"]
Column = Literal[
    "amount", "timestamp", "transfer_key", "end_to_end_key", "src_bank", "dst_bank", "channel"
]
ALL_COLUMNS: tuple[Column, ...] = ("amount", "timestamp", "transfer_key")
"""The optional columns that are read by default."""
ROUTING_COLUMNS: tuple[Column, ...] = ("end_to_end_key", "src_bank", "dst_bank", "channel")
"""The optional columns that are read only on request."""

TimeKind = Literal["instant", "date", "step"]


class TransferPart(NamedTuple):
    """The rows `start:stop` of a snapshot, which come from one file."""

    name: str
    """The file's absolute path. Empty for a graph that was built in memory."""
    digest: str
    """Depends only on the converted rows and their order, not on the file's name or format."""
    start: int
    stop: int


def find_appended_start(
    earlier: tuple[TransferPart, ...], parts: tuple[TransferPart, ...]
) -> int | None:
    """Return the first new row of `parts`, if only appends and expiries lead from `earlier`.

    A part without rows may come and go.
    """
    earlier = tuple(each for each in earlier if each.stop > each.start)
    parts = tuple(each for each in parts if each.stop > each.start)
    if earlier and parts[: len(earlier)] == earlier:
        return earlier[-1].stop
    old_ids, ids = ([(each.name, each.digest) for each in side] for side in (earlier, parts))
    if not ids or ids[0] not in old_ids:
        return None
    kept_ids = old_ids[old_ids.index(ids[0]) :]
    return parts[len(kept_ids) - 1].stop if ids[: len(kept_ids)] == kept_ids else None


class RowsInParts(NamedTuple):
    """Ascending `rows` of a snapshot that has `parts`."""

    parts: tuple[TransferPart, ...]
    rows: NDArray[np.uint32]

    def locate_rows(self, parts: tuple[TransferPart, ...]) -> NDArray[np.uint32]:
        """Return those of the rows that a snapshot with `parts` has too, as its own rows."""
        starts = {(each.name, each.digest): each.start for each in parts}
        old, new = np.array(
            [(each.start, starts.get((each.name, each.digest), -1)) for each in self.parts]
        ).T
        indices = old.searchsorted(self.rows, "right") - 1
        rows = (self.rows - old[indices] + new[indices])[new[indices] >= 0]
        return np.sort(rows.astype(np.uint32))


@dataclass(frozen=True)
class Transfers:
    """Equal-length columns. An optional column is None if it is absent or was not requested."""

    row: NDArray[np.uint32]
    """Position in the snapshot, in file order. An overlay's rows follow the snapshot's."""
    src: NDArray[np.uint32]
    dst: NDArray[np.uint32]
    amount: NDArray[np.float32] | None = None
    """NaN for an empty cell."""
    timestamp: NDArray[np.float64] | None = None
    """Unix seconds, or step numbers (`Graph.time_kind`). NaN for an empty cell."""
    transfer_key: NDArray[np.uint64] | None = None
    """An integer `transfer_id` itself, or a 64-bit hash of a text one. 0 for an empty cell."""
    end_to_end_key: NDArray[np.uint64] | None = None
    """The same for `end_to_end_id`."""
    src_bank: NDArray[np.uint16] | None = None
    """An index into `Graph.bank_codes`, like `dst_bank`. 0 for an empty cell."""
    dst_bank: NDArray[np.uint16] | None = None
    channel: NDArray[np.uint8] | None = None
    """An index into `CHANNELS`."""

    def __len__(self) -> int:
        return len(self.row)

    def select_rows(self, selector: NDArray[Any] | slice) -> "Transfers":
        """Return the rows that `selector` (indices, a mask or a slice) selects."""
        columns = {field.name: getattr(self, field.name) for field in fields(self)}
        return Transfers(
            **{name: column[selector] for name, column in columns.items() if column is not None}
        )


@dataclass(frozen=True)
class Neighborhoods:
    """Transfers grouped by node: those of the i-th node are `offsets[i]:offsets[i + 1]`."""

    offsets: NDArray[np.int64]
    transfers: Transfers


@dataclass(frozen=True)
class Overlay:
    """A repair: the snapshot's rows to hide, and rows to add."""

    removed_rows: NDArray[np.uint32]
    added: Transfers | None = None
    added_node_keys: NDArray[np.uint64] | None = None
    """New external nodes, numbered after the snapshot's nodes, that `added` may refer to."""
