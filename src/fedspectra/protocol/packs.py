"""A directory of packs. Every method blocks, and may be called from any thread."""

import functools
import logging
import threading
from collections import deque
from itertools import chain, starmap
from pathlib import Path
from typing import IO

import numpy as np

from fedspectra.protocol import pack_format
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.pack_format import DIGEST_BYTES, DamagedPackError, PackIndex, VersionRange

logger = logging.getLogger(__name__)

_CACHED_FRAME_COUNT = 6
"""Enough to read consecutive versions, whose five kinds of blob are in separate frames."""
_PREFIX_BYTES = 8


class PackDirectory:
    """The files in `path`, each named by the digest of its last header.

    Memory holds 12 bytes per blob: a prefix of its digest and the position of its frame.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self.intact_names: set[Digest] = set()
        """The packs in which no read has found damage."""
        self.damaged_names: set[Digest] = set()
        self.damage_count = 0
        """How often a pack was added to `damaged_names`."""
        self._ranges: dict[Digest, VersionRange] = {}
        self._lock = threading.Lock()
        self._frames: list[tuple[Digest, int]] = []
        self._prefixes = np.empty(0, np.uint64)
        self._frame_positions = np.empty(0, np.uint32)
        self._cache: deque[dict[Digest, memoryview]] = deque(maxlen=_CACHED_FRAME_COUNT)
        self.index_packs(*(file.name for file in path.iterdir()))

    def index_packs(self, *names: Digest) -> None:
        """Make the blobs of the files `names`, which are new or replaced, readable."""
        frames, ranges = {}, {}
        for name in names:
            if index := self.read_index(name):
                frames[name] = index.frames
                ranges[name] = VersionRange(index.links[0].version, index.links[-1].version)
        with self._lock:
            prefixes, positions = [self._prefixes], [self._frame_positions]
            for name in frames:
                for number, frame in enumerate(frames[name]):
                    words = np.frombuffer(frame.digests, "<u8")
                    prefixes.append(words[:: DIGEST_BYTES // _PREFIX_BYTES])
                    positions.append(np.full(len(frame.lengths), len(self._frames), np.uint32))
                    self._frames.append((name, number))
            order = np.argsort(all_prefixes := np.concatenate(prefixes), kind="stable")
            self._prefixes = all_prefixes[order]
            self._frame_positions = np.concatenate(positions)[order]
            self._ranges |= ranges
            self.intact_names.update(frames)
            self.damaged_names.difference_update(frames)

    def list_intact_packs(self) -> dict[Digest, VersionRange]:
        """Return the versions that the index of each of `intact_names` lists."""
        with self._lock:
            return {name: self._ranges[name] for name in self.intact_names}

    def read_index(self, name: Digest) -> PackIndex | None:
        """Return the index of the pack `name`, or None if it is missing or damaged."""
        try:
            with self._open_pack(name) as file:
                return pack_format.read_named_index(file, name)
        except DamagedPackError as error:
            self._record_damage(name, error)
            return None

    def is_damaged(self, name: Digest) -> bool:
        """Return whether the file `name` is missing, fails a checksum, or is another pack."""
        try:
            with self._open_pack(name) as file:
                pack_format.verify_checksums(file, name)
        except DamagedPackError as error:
            self._record_damage(name, error)
            return True
        return False

    def read_blob(
        self, digest: Digest, cached_frame_count: int = _CACHED_FRAME_COUNT
    ) -> bytes | None:
        """Return the blob, or None if no pack has an intact copy."""
        with self._lock:
            cached_frames = list(self._cache)
        for frame in chain(cached_frames, starmap(self._read_frame, self._find_frames(digest))):
            if (content := frame.get(digest)) is not None and compute_digest(content) == digest:
                with self._lock:
                    others = [each for each in self._cache if each is not frame]
                    self._cache = deque([*others, frame], cached_frame_count)
                return bytes(content)
        return None

    def clear_cache(self) -> None:
        """Make the next read of every blob go to the disk."""
        with self._lock:
            self._cache.clear()

    def _find_frames(self, digest: Digest) -> list[tuple[Digest, int]]:
        """Return the pack and number of each frame that may have the blob, latest first."""
        prefix = np.frombuffer(bytes.fromhex(digest), "<u8")[0]
        with self._lock:
            search = functools.partial(self._prefixes.searchsorted, prefix)
            positions = self._frame_positions[search("left") : search("right")]
            return [self._frames[position] for position in positions[::-1]]

    def _read_frame(self, name: Digest, number: int) -> dict[Digest, memoryview]:
        try:
            with self._open_pack(name) as file:
                index = pack_format.read_named_index(file, name)
                # The file may have been replaced by one with fewer frames.
                if number < len(index.frames):
                    return pack_format.read_frame(file, index, number)
        except DamagedPackError as error:
            self._record_damage(name, error)
        return {}

    def _open_pack(self, name: Digest) -> IO[bytes]:
        try:
            return (self.path / name).open("rb")
        except FileNotFoundError as error:
            raise DamagedPackError("the file is missing") from error
        except OSError as error:
            raise StorageError(f"{self.path / name}: cannot read: {error}") from error

    def _record_damage(self, name: Digest, error: DamagedPackError) -> None:
        logger.warning("%s is damaged: %s", self.path / name, error)
        with self._lock:
            self.intact_names.discard(name)
            self.damage_count += name not in self.damaged_names
            self.damaged_names.add(name)
