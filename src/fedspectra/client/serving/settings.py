"""The `[serving]` table of a bank's TOML file."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import ConfigurationError

_PATH_KEYS = ("token_file", "certificate_file", "key_file", "log_file")


class ServingSettings(Message, frozen=True, kw_only=True):
    """Where and to whom `fedspectra serve` answers."""

    listen: str = "127.0.0.1:9470"
    token_file: str
    """Holds the bearer token that each request for scores needs."""
    certificate_file: str | None = None
    """A PEM certificate chain, which turns on TLS."""
    key_file: str | None = None
    """Its private key, unless `certificate_file` holds that too."""
    log_file: str | None = None
    """Gets one JSON line for each reply with scores."""
    workers: Annotated[int, Meta(ge=1, le=64)] | None = None
    """The number of HTTP processes. None is half of the cores, and at most 3."""

    def __post_init__(self) -> None:
        self.parse_address()
        if self.key_file and not self.certificate_file:
            raise ConfigurationError("serving.key_file needs serving.certificate_file.")

    def parse_address(self) -> tuple[str, int]:
        """Return the host and the port of `listen`."""
        host, _, port = self.listen.rpartition(":")
        if not (host.strip("[]") and port.isdecimal() and 0 < int(port) < 65_536):
            raise ConfigurationError(
                f'serving.listen is {self.listen!r}; use "HOST:PORT", such as "127.0.0.1:9470".'
            )
        return host.strip("[]"), int(port)

    def resolve_paths(self, resolve_path: Callable[[str], Path]) -> "ServingSettings":
        """Return these settings with `resolve_path` applied to the name of each file."""
        paths = {key: str(resolve_path(name)) for key in _PATH_KEYS if (name := getattr(self, key))}
        return replace(self, **paths)
