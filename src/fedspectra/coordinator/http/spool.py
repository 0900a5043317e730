"""A request's body in a temporary file. No method accesses the disk on the event loop."""

import asyncio
import contextlib
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import IO, TypeVar

from fedspectra.protocol.errors import UnavailableError

Result = TypeVar("Result")


class BodySpool:
    """An unnamed file in `directory`. A failed access raises `UnavailableError`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._file: IO[bytes] | None = None
        self._is_deleted = False
        self._lock = threading.Lock()
        """The thread of a cancelled call may still be running."""

    async def append_chunk(self, chunk: bytes) -> None:
        await asyncio.to_thread(self._access_file, lambda file: file.write(chunk))

    async def read_body(self) -> bytes:
        def read_file(file: IO[bytes]) -> bytes:
            file.seek(0)
            return file.read()

        return await asyncio.to_thread(self._access_file, read_file)

    def delete_file(self) -> None:
        """Start the deletion in the background."""
        self._is_deleted = True
        asyncio.get_running_loop().run_in_executor(None, self._close_file)

    def _access_file(self, operation: Callable[[IO[bytes]], Result]) -> Result:
        with self._lock:
            if self._is_deleted:
                raise UnavailableError("the request has ended")
            try:
                self._file = self._file or tempfile.TemporaryFile(dir=self._directory)  # noqa: SIM115
                return operation(self._file)
            except OSError as error:
                raise UnavailableError(f"cannot keep the body on disk: {error}") from error

    def _close_file(self) -> None:
        with self._lock, contextlib.suppress(OSError):  # A failed write is repeated here.
            if self._file:
                self._file.close()
