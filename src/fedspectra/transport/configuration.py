"""One process's copy of the consortium's signed configuration."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from fedspectra.pki.authority import is_signed_by_authority
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.configuration import (
    CONFIGURATION_FILE,
    CONFIGURATION_PATH,
    Configuration,
    SignedConfiguration,
)
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import decode_reply
from fedspectra.system.files import write_atomically
from fedspectra.transport.pool import ConnectionPool
from fedspectra.transport.proxy import find_proxy

logger = logging.getLogger(__name__)


class ConfigurationStore:
    """Holds the latest configuration that the process has seen, and never returns to an older one.

    It starts from the kit and from `state_directory`, in which it saves. Without that directory,
    it saves in the kit.
    """

    def __init__(self, kit_directory: Path, state_directory: Path | None = None) -> None:
        self._kit_replicas = read_kit(kit_directory).replicas
        self.current = Configuration(replicas=self._kit_replicas)
        self.signed = SignedConfiguration(configuration=msgspec.json.encode(self.current).decode())
        self._kit_directory = kit_directory
        self._path = (state_directory or kit_directory) / CONFIGURATION_FILE
        self.read_files()

    def verify_signature(self, signed: SignedConfiguration) -> Configuration:
        """Return the content of `signed`; raise ProtocolError unless the authority signed it."""
        content = signed.configuration.encode()
        if not is_signed_by_authority(self._kit_directory, content, signed.signature):
            raise ProtocolError("the configuration is not signed by this consortium's authority")
        return decode_reply(content, Configuration)

    def adopt_record(self, signed: SignedConfiguration) -> None:
        """Make `signed` current if it is later. Raise ProtocolError if its signature is wrong."""
        if signed.signature and signed != self.signed:
            configuration = self.verify_signature(signed)
            if configuration.sequence > self.current.sequence or not self.signed.signature:
                self.current, self.signed = configuration, signed

    def read_files(self) -> None:
        """Adopt the saved configuration, or one that was copied into the kit."""
        for path in {self._kit_directory / CONFIGURATION_FILE, self._path}:
            try:
                with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                    self.adopt_record(decode_reply(path.read_bytes(), SignedConfiguration))
            except ProtocolError as error:
                logger.warning("ignoring %s, which the replicas will replace: %s", path, error)

    def write_file(self) -> None:
        """Save the current configuration durably, if it is a signed one."""
        if self.signed.signature:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            write_atomically(self._path, msgspec.json.encode(self.signed))
            self._path.chmod(0o644)

    async def search_record(self) -> None:
        """Look for a later configuration in the kit, and at every address that is known.

        An old host name may now point to any replica. The authority's signature proves the reply,
        so that replica's certificate need not have the name.
        """
        with contextlib.suppress(OSError):
            self.read_files()
            context = create_client_context(self._kit_directory)
            context.check_hostname = False

            async def fetch_from_endpoint(host: str, port: int) -> None:
                async with ConnectionPool(host, port, context, find_proxy(host)) as pool:
                    await self.fetch_record(pool)

            endpoints = {
                (each.host, each.port) for each in self._kit_replicas + self.current.replicas
            }
            await asyncio.gather(*(fetch_from_endpoint(*each) for each in endpoints))

    async def fetch_record(self, pool: ConnectionPool) -> None:
        """Adopt the configuration of the replica behind `pool`, if it answers with a later one."""
        try:
            response = await pool.send_request(
                "GET", CONFIGURATION_PATH, inactivity_timeout=2 * INACTIVITY_TIMEOUT
            )
            if response.status == 200:
                self.adopt_record(decode_reply(response.body, SignedConfiguration))
        except (OSError, ProtocolError) as error:
            logger.debug("no configuration from %s: %s", pool.url, error)
