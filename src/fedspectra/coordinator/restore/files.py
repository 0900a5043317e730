"""Read-only access to the files of data directories and backups, which have the same layout."""

import contextlib
import copy
import re
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.storage.disk import DIGEST_PATTERN, read_file
from fedspectra.protocol.bank_records import locate_directives
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.operator import BACKUP_BLOB_DIRECTORY
from fedspectra.protocol.packs import PackDirectory
from fedspectra.protocol.wire import Bridges, VersionHeader, decode_message

_MAX_HEADER_BYTES = 4096


class StoredFiles:
    """The union of the intact files in `directories`.

    A read raises StorageError if one copy is unreadable and no other is intact.
    """

    def __init__(self, directories: Sequence[Path]) -> None:
        self._directories = directories
        self._packs = {
            each: PackDirectory(each / "packs") for each in directories if (each / "packs").is_dir()
        }
        self._headers: dict[Digest, VersionHeader | None] = {}
        self._new_bridges: Bridges = {}

    def add_bridges(self, bridges: Bridges) -> "StoredFiles":
        """Return a view of the same files whose `iterate_headers` also follows `bridges`."""
        view = copy.copy(self)
        view._new_bridges = bridges
        return view

    def read_blob(self, digest: Digest) -> bytes | None:
        """Return the blob with `digest`, or None if no directory has it intact."""
        for packs in self._packs.values():
            if (content := packs.read_blob(digest)) is not None:
                return content
        return self._read_first_copy(lambda directory: directory / BACKUP_BLOB_DIRECTORY / digest)

    def read_directives(self, bank: ClientId, digest: Digest) -> bytes | None:
        """Return the directives `digest` of `bank`, or None if no directory has them intact."""
        return self._read_first_copy(lambda directory: locate_directives(directory, bank, digest))

    def read_pack(self, name: Digest) -> bytes | None:
        """Return the pack that ends with the header `name`, if a directory has it intact."""
        for packs in self._packs.values():
            if name in packs.intact_names and not packs.is_damaged(name):
                return read_file(packs.path / name)
        return None

    def read_header(self, digest: Digest) -> VersionHeader | None:
        """Return the header with `digest`, or None if no directory has it intact."""
        if digest not in self._headers:
            content = self.read_blob(digest)
            self._headers[digest] = decode_message(content, VersionHeader) if content else None
        return self._headers[digest]

    def iterate_headers(self, digest: Digest | None) -> Iterator[tuple[Digest, VersionHeader]]:
        """Yield the digest and the header of `digest` and of each ancestor, until one is lost."""
        first = self.read_header(digest) if digest else None
        while first and digest and (header := self.read_header(digest)):
            yield digest, header
            digest = self._resolve_parent(first, header)

    def find_lost_header(self, digest: Digest) -> tuple[Digest, int | None] | None:
        """Return the newest lost header in the history of `digest`, and its child's version.

        Return None if the history has no such header, apart from bridged ones.
        """
        if not (headers := [header for _, header in self.iterate_headers(digest)]):
            return digest, None
        lost_digest = self._resolve_parent(headers[0], headers[-1])
        return (lost_digest, headers[-1].version) if lost_digest else None

    def has_version(self, header_digest: Digest) -> bool:
        """Return whether the header with `header_digest` and all of its own blobs are intact."""
        header = self.read_header(header_digest)
        return header is not None and None not in map(self.read_blob, header.blob_digests)

    def list_committed_headers(self, directory: Path) -> set[Digest]:
        """Return the header digests that the files in `directory` prove to be committed.

        Those end a pack, or are another header's parent. A header without a child may be a proposal
        that lost.
        """
        digests = set(self._packs[directory].intact_names) if directory in self._packs else set()
        for path in (directory / BACKUP_BLOB_DIRECTORY).glob("*"):
            if re.fullmatch(DIGEST_PATTERN, path.name) and path.stat().st_size <= _MAX_HEADER_BYTES:
                with contextlib.suppress(ValueError, msgspec.DecodeError):
                    header = msgspec.json.decode(
                        self.read_blob(path.name) or b"", type=VersionHeader
                    )
                    digests.update(filter(None, [header.parent_header_digest]))
        return digests

    def _resolve_parent(self, head: VersionHeader, header: VersionHeader) -> Digest | None:
        digest = head.resolve_ancestor(header.parent_header_digest)
        return self._new_bridges.get(digest, digest) if digest else None

    def _read_first_copy(self, locate_file: Callable[[Path], Path]) -> bytes | None:
        read_error = None
        for directory in self._directories:
            try:
                content = read_file(path := locate_file(directory))
                if content is not None and compute_digest(content) == path.name:
                    return content
            except StorageError as error:
                read_error = error
        if read_error:
            raise read_error
        return None
