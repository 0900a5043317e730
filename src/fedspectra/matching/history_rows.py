"""One bank's sampled history of one pair, and its encoding in about 19 bits per row."""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.matching.ledger import ROW, Records
from fedspectra.protocol.evidence import SLOTS_PER_DAY

HISTORY_SLOTS = 7 * SLOTS_PER_DAY
_FLAG_BITS = 4
_FLAG_MASK = (1 << _FLAG_BITS) - 1
_RAW_DEFLATE = -15


class HistoryRows(NamedTuple):
    """Rows in ascending order of their age. `Group` describes the fields of a cell."""

    cells: NDArray[np.uint16] = np.zeros(0, np.uint16)
    """age << 4 | key kind << 3 | direction << 2 | is bulk << 1 | is repeat."""
    hashes: NDArray[np.uint16] = np.zeros(0, np.uint16)

    @property
    def key_kinds(self) -> NDArray[np.integer]:
        return self.cells >> 3 & 1

    def build_records(self, peer: int, holder: int, slot: int) -> Records:
        """Return the ROW records, in which an age of 0 is `slot`."""
        rows, cells = np.zeros(len(self.cells), ROW), self.cells
        rows["slot"] = slot - (cells >> _FLAG_BITS).astype(np.int32)
        rows["peer"], rows["holder"], rows["hash"] = peer, holder, self.hashes
        for shift, name in enumerate(("is_repeat", "is_bulk", "direction")):
            rows[name] = cells >> shift & 1
        return rows


def encode_history(history: HistoryRows, key_kinds: tuple[int, ...]) -> bytes:
    """Return the rows of `key_kinds`: their cells under Deflate, followed by their hashes.

    Each age is replaced with its distance from the previous one, and all low bytes come first.
    The hashes are not compressed, so the size does not depend on their values.
    """
    cells, hashes = (each[np.isin(history.key_kinds, key_kinds)] for each in history)
    gaps = np.diff(cells >> _FLAG_BITS, prepend=0) << _FLAG_BITS | cells & _FLAG_MASK
    compressor = zlib.compressobj(wbits=_RAW_DEFLATE, strategy=zlib.Z_RLE)
    planes = gaps.astype("<u2").view(np.uint8).reshape(-1, 2).T.tobytes()
    return compressor.compress(planes) + compressor.flush() + hashes.astype("<u2").tobytes()


def decode_history(content: bytes) -> HistoryRows:
    """Return the rows that `encode_history` has encoded as `content`, or raise ValueError."""
    decompressor = zlib.decompressobj(_RAW_DEFLATE)
    try:
        planes = decompressor.decompress(content, len(content) + 1)
    except zlib.error as error:
        raise ValueError(f"the cells of a history are invalid: {error}") from None
    hashes = decompressor.unused_data
    if not decompressor.eof or len(planes) != len(hashes) or len(hashes) % 2:
        raise ValueError(
            f"a history has {len(planes)} bytes of cells and {len(hashes)} bytes of hashes; "
            "expected the same even number"
        )
    low, high = np.frombuffer(planes, np.uint8).reshape(2, -1).astype(np.int64)
    ages = ((high << 8 | low) >> _FLAG_BITS).cumsum()
    if len(ages) and ages[-1] >= HISTORY_SLOTS:
        raise ValueError(f"a history has the age {ages[-1]}; expected under {HISTORY_SLOTS}")
    cells = ages << _FLAG_BITS | low & _FLAG_MASK
    return HistoryRows(cells.astype(np.uint16), np.frombuffer(hashes, "<u2"))
