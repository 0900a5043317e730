"""The format of a pack: all blobs of consecutive versions in one compressed file.

A pack is a ZIP archive. Its member `index` is a `PackIndex` as MessagePack. The members `0.zst`,
`1.zst` and so on are frames: concatenations of blobs, compressed together with Zstandard.
"""

import contextlib
import io
import lzma
import zipfile
import zlib
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate
from typing import IO, Literal, NamedTuple

import msgspec
import zstandard

from fedspectra.protocol.base import Digest, Message, compute_digest
from fedspectra.protocol.wire import VersionHeader, decode_message

DIGEST_BYTES = 32
FRAME_BYTES = 8 << 20
"""A frame ends once it has this many uncompressed bytes. Reading a blob decompresses its frame."""
_COMPRESSION_LEVEL = 9


class DamagedPackError(Exception):
    """A pack, or one of its members, cannot be decoded or fails its checksum."""


class Link(NamedTuple):
    """One version's position in the chain."""

    version: int
    round: int
    header_digest: Digest


class VersionRange(NamedTuple):
    """A pack has the version `last`, and each of its ancestors from the version `first` on."""

    first: int
    last: int


class FrameIndex(Message, frozen=True):
    """The blobs of one frame, in order."""

    digests: bytes
    """Their binary digests, concatenated."""
    lengths: list[int]

    def list_digests(self) -> list[Digest]:
        return self.digests.hex(" ", DIGEST_BYTES).split()


class PackIndex(Message, frozen=True, kw_only=True):
    """The versions and frames of a pack."""

    format_version: Literal[1] = 1
    parent_header_digest: Digest | None
    links: list[Link]
    """Oldest first."""
    frames: list[FrameIndex]

    def list_digests(self) -> list[Digest]:
        """Return the blobs in the order of their frames."""
        return [digest for frame in self.frames for digest in frame.list_digests()]


def encode_frame(blobs: Mapping[Digest, bytes]) -> tuple[FrameIndex, bytes]:
    """Return the index and the compressed content of a frame with `blobs`."""
    index = FrameIndex(bytes.fromhex("".join(blobs)), [len(blob) for blob in blobs.values()])
    return index, zstandard.compress(b"".join(blobs.values()), _COMPRESSION_LEVEL)


class PackWriter:
    """Builds one pack in memory, with one copy of its frames."""

    def __init__(self) -> None:
        self._buffer = io.BytesIO()
        self._archive = zipfile.ZipFile(self._buffer, "w")
        self._frames: list[FrameIndex] = []

    def add_frame(self, index: FrameIndex, content: bytes) -> None:
        """Append a result of `encode_frame`."""
        self._archive.writestr(f"{len(self._frames)}.zst", content)
        self._frames.append(index)

    def finish_pack(self, headers: Mapping[Digest, VersionHeader]) -> bytes:
        """Return the pack of the versions with `headers`, oldest first."""
        with self._archive as archive:
            archive.writestr("index", msgspec.msgpack.encode(_create_index(headers, self._frames)))
        return self._buffer.getvalue()


def encode_pack(
    headers: Mapping[Digest, VersionHeader], frames: Iterable[tuple[FrameIndex, bytes]]
) -> bytes:
    """Return the pack of the versions with `headers`, oldest first, whose blobs are in `frames`."""
    writer = PackWriter()
    for frame in frames:
        writer.add_frame(*frame)
    return writer.finish_pack(headers)


def read_index(file: IO[bytes]) -> PackIndex:
    """Return the index of the pack in `file`, or raise `DamagedPackError`."""
    with _open_archive(file) as archive:
        return msgspec.msgpack.decode(archive.read("index"), type=PackIndex)


def read_named_index(file: IO[bytes], name: Digest) -> PackIndex:
    """Like `read_index`, but also raise unless `name` is the digest of the pack's last header."""
    index = read_index(file)
    if not index.links or index.links[-1].header_digest != name:
        raise DamagedPackError("the file has the versions of another pack")
    return index


def read_frame(file: IO[bytes], index: PackIndex, number: int) -> dict[Digest, memoryview]:
    """Return the blobs of frame `number` without hashing them, or raise `DamagedPackError`."""
    with _open_archive(file) as archive:
        content = memoryview(zstandard.decompress(archive.read(f"{number}.zst")))
    frame = index.frames[number]
    extents = zip(frame.list_digests(), frame.lengths, accumulate(frame.lengths), strict=True)
    return {digest: content[end - length : end] for digest, length, end in extents}


def verify_checksums(file: IO[bytes], name: Digest) -> None:
    """Raise `DamagedPackError` unless `file` is the pack `name`, and matches all its CRCs."""
    frame_count = len(read_named_index(file, name).frames)
    with _open_archive(file) as archive:
        for number in range(frame_count):
            archive.read(f"{number}.zst")


def is_intact_pack(last_header_digest: Digest, content: bytes) -> bool:
    """Return whether `content` is a pack that ends at that header and has all its blobs intact."""
    file, digests, headers = io.BytesIO(content), set[Digest](), {}
    try:
        index = read_index(file)
        header_digests = {link.header_digest for link in index.links}
        for number in range(len(index.frames)):
            for digest, blob in read_frame(file, index, number).items():
                if compute_digest(blob) != digest:
                    return False
                digests.add(digest)
                if digest in header_digests:
                    headers[digest] = decode_message(bytes(blob), VersionHeader)
    except DamagedPackError:
        return False
    parent_digests = [header.parent_header_digest for header in headers.values()]
    return (
        [*parent_digests[1:], last_header_digest] == list(headers)
        and index == _create_index(headers, index.frames)
        and all(digests.issuperset(header.blob_digests) for header in headers.values())
    )


def _create_index(headers: Mapping[Digest, VersionHeader], frames: list[FrameIndex]) -> PackIndex:
    return PackIndex(
        parent_header_digest=next(iter(headers.values())).parent_header_digest,
        links=[Link(header.version, header.round, digest) for digest, header in headers.items()],
        frames=frames,
    )


@contextlib.contextmanager
def _open_archive(file: IO[bytes]) -> Iterator[zipfile.ZipFile]:
    try:
        with zipfile.ZipFile(file) as archive:
            yield archive
    # A damaged offset, name, flag or compression method makes `zipfile` raise other errors too.
    except (
        zipfile.BadZipFile,
        lzma.LZMAError,
        zlib.error,
        zstandard.ZstdError,
        msgspec.DecodeError,
        EOFError,
        KeyError,
        OSError,
        RuntimeError,
        ValueError,
    ) as error:
        raise DamagedPackError(str(error)) from error
