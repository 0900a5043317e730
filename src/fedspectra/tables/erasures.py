"""The erasures that a bank has recorded, which every store of its customers' data consults."""

from collections.abc import Iterable
from functools import lru_cache
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.protocol.errors import StorageError
from fedspectra.system.records import DamagedRecordError, read_record

FILE_NAME = "directives.json"
MAX_CLOCK_SKEW = 600.0

T = TypeVar("T")


class LastRecord(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The last record that was read from a partition, by which the partition is recognized."""

    offset: int
    time: int
    """In Unix milliseconds."""
    digest: str


class TopicEnd(msgspec.Struct, frozen=True, order=True, array_like=True):
    """Where a topic's partitions ended at an erasure."""

    identity: str
    """That of the topic's spool."""
    offsets: tuple[int, ...]
    """By partition, the offset of the next record."""
    last_records: tuple[tuple[int, LastRecord], ...]
    """With its partition. Under the same URL, a mirror or a new topic has others."""
    is_lower_bound: bool = False
    """Whether the brokers did not answer, so that this is only how far the spool had read."""


class EndBounds(msgspec.Struct, frozen=True, array_like=True):
    """By partition, the offsets between which a log ended at an erasure. Either can be unknown."""

    lower: dict[int, int]
    upper: dict[int, int]


class Erasure(msgspec.Struct, frozen=True, order=True, array_like=True, omit_defaults=True):
    """One `erase` command, at the Unix time `erased_at`."""

    erased_at: float
    keys: bytes
    """The uint64 keys of its ids."""
    loose_keys: bytes
    """Further keys, which those ids have under loose matching."""
    earliest_at: float = 0.0
    """If `erased_at` is long after the time of the bank's latest version, that time."""
    corrected_at: float = 0.0
    """If `erased_at` has proved to be in the future, the time at which it did."""
    topic_ends: tuple[TopicEnd, ...] = ()
    """In these topics, offsets take the place of `cutoff` as far as they are known."""

    @property
    def cutoff(self) -> float:
        """The erasure covers what was delivered up to this Unix time."""
        return self.corrected_at or self.erased_at

    @property
    def erasure_id(self) -> str:
        """The name under which a store records that it has applied the erasure."""
        compact = compact_erasure(self)
        content = msgspec.msgpack.encode((self.erased_at, compact.keys, compact.loose_keys))
        return xxhash.xxh3_64_hexdigest(content)


class _RecordedErasures(msgspec.Struct):
    erasures: tuple[Erasure, ...]


@lru_cache(maxsize=4096)
def compact_erasure(erasure: Erasure) -> Erasure:
    """Return `erasure` with each key once. Release 0.4 recorded each four times."""
    keys, loose_keys = join_erased_keys([erasure])
    unique_keys = np.unique(keys)
    further_keys = np.setdiff1d(loose_keys, unique_keys)
    return replace(erasure, keys=unique_keys.tobytes(), loose_keys=further_keys.tobytes())


def join_erased_keys(erasures: Iterable[Erasure]) -> tuple[UInt64Array, UInt64Array]:
    """Return the `keys` and the `loose_keys` of all `erasures`."""
    keys, loose_keys = bytearray(), bytearray()
    for each in erasures:
        keys += each.keys
        loose_keys += each.loose_keys
    return np.frombuffer(keys, np.uint64), np.frombuffer(loose_keys, np.uint64)


def list_erasure_times(
    erasures: Iterable[Erasure], *, is_loose: bool
) -> tuple[UInt64Array, np.typing.NDArray[np.float64]]:
    """Return the ascending keys of `erasures` under a matching, and the latest cutoff of each."""
    ordered = sorted(erasures, key=lambda each: -each.cutoff)
    contents = [each.keys + each.loose_keys * is_loose for each in ordered]
    keys, indices = np.unique(np.frombuffer(b"".join(contents), np.uint64), return_index=True)
    counts = np.array([len(each) // 8 for each in contents], np.int64)
    return keys, np.array([each.cutoff for each in ordered]).repeat(counts)[indices]


def load_erasures(state_directory: Path) -> tuple[Erasure, ...]:
    """Return the erasures that `state_directory` has recorded, oldest first."""
    recorded = read_directives_file(state_directory, _RecordedErasures)
    return recorded.erasures if recorded else ()


def read_directives_file(state_directory: Path, record_type: type[T]) -> T | None:
    """Return the fields of the directives that `record_type` has, or None without a file."""
    try:
        return read_record(state_directory / FILE_NAME, record_type)
    except DamagedRecordError as error:
        raise StorageError(
            f"{error}. Delete {FILE_NAME}*, and repeat the pin and the last year's erasures. "
            "The replicas have them if the bank has a standby or a backup."
        ) from error
