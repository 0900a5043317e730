"""Mutual TLS contexts that load a renewed certificate without a restart."""

import contextlib
import logging
import ssl
import time
from collections.abc import Callable, Container, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from fedspectra.pki import layout
from fedspectra.pki.authority import read_certificate
from fedspectra.pki.identity import Identity, decode_identity
from fedspectra.pki.keys import CertificateError, read_private_key

logger = logging.getLogger(__name__)

_COST_DECAY = 0.9


class _LoggedHandshake(ssl.SSLObject):
    """Logs a refused client certificate, which the event loop would drop silently."""

    context: "_KitContext"

    def do_handshake(self) -> None:
        try:
            with self.context.measure_handshake_step():
                super().do_handshake()
        except ssl.SSLCertVerificationError as error:
            logger.warning("refused a client's certificate: %s", error.verify_message)
            raise


class _RevocableConnection(ssl.SSLObject):
    """A client's connection, which transfers nothing once the server's key is revoked."""

    context: "_KitContext"
    _server: Identity | None = None

    def do_handshake(self) -> None:
        super().do_handshake()
        self._server = decode_identity(self.getpeercert(binary_form=True))
        self._check_server_key()

    def read(self, *arguments: Any, **options: Any) -> bytes:
        self._check_server_key()
        return super().read(*arguments, **options)

    def write(self, data: Any) -> int:
        self._check_server_key()
        return super().write(data)

    def _check_server_key(self) -> None:
        if self._server and self._server.key_digest in self.context.get_revoked_digests():
            raise ssl.SSLCertVerificationError(
                ssl.SSL_ERROR_SSL, f"the key of replica {self._server.name!r} is revoked"
            )


class _KitContext(ssl.SSLContext):
    """A context that checks the kit's certificate file before each new connection."""

    kit_directory: Path
    state_directory: Path | None
    get_revoked_digests: Callable[[], Container[str]]
    loaded_certificate: bytes | None = None
    handshake_cost = 0.0

    @contextlib.contextmanager
    def measure_handshake_step(self) -> Iterator[None]:
        started_at = time.monotonic()
        try:
            yield
        finally:
            duration = time.monotonic() - started_at
            self.handshake_cost = max(duration, _COST_DECAY * self.handshake_cost)

    def load_changed_certificate(self) -> None:
        certificate_path = locate_certificate(self.kit_directory, self.state_directory)
        certificate = certificate_path.read_bytes()
        if certificate == self.loaded_certificate:
            return
        key_path = self.kit_directory / layout.PRIVATE_KEY
        # A failed load leaves a context without a key, so the files are checked before it.
        _check_certificate(certificate_path, key_path)
        self.load_cert_chain(certificate_path, key_path)
        self.loaded_certificate = certificate

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        try:
            self.load_changed_certificate()
        except OSError as error:
            logger.warning("keeping the loaded certificate of %s: %s", self.kit_directory, error)
        with self.measure_handshake_step():
            return super().wrap_bio(*arguments, **options)


def locate_certificate(kit_directory: Path, state_directory: Path | None) -> Path:
    """Return the kit's certificate, or a renewal of it in `state_directory`.

    A bank with a read-only kit installs its renewals there.
    """
    path = kit_directory / layout.CERTIFICATE
    if state_directory:
        with contextlib.suppress(OSError):
            renewal = read_certificate(renewal_path := state_directory / layout.CERTIFICATE)
            own = read_certificate(path)
            is_own = (renewal.subject, renewal.public_key()) == (own.subject, own.public_key())
            if is_own and renewal.not_valid_after_utc > own.not_valid_after_utc:
                return renewal_path
    return path


def get_handshake_cost(context: ssl.SSLContext) -> float:
    """Return the seconds for which a recent handshake of `context` has blocked the event loop."""
    return context.handshake_cost if isinstance(context, _KitContext) else 0.0


def create_server_context(kit_directory: Path) -> ssl.SSLContext:
    """Return a context that accepts only clients with a certificate of the consortium."""
    context = _create_context(kit_directory, ssl.PROTOCOL_TLS_SERVER)
    context.sslobject_class = _LoggedHandshake
    context.num_tickets = 0  # No client resumes a session, and tickets add 15% to a handshake.
    return context


def create_client_context(
    kit_directory: Path,
    get_revoked_digests: Callable[[], Container[str]] = frozenset,
    state_directory: Path | None = None,
) -> ssl.SSLContext:
    """Return a context that accepts only the consortium's replicas, by host name.

    A connection fails as soon as `get_revoked_digests` returns the digest of its replica's key.
    """
    context = _create_context(kit_directory, ssl.PROTOCOL_TLS_CLIENT, state_directory)
    context.sslobject_class = _RevocableConnection
    context.get_revoked_digests = get_revoked_digests
    return context


def _create_context(
    kit_directory: Path, protocol: int, state_directory: Path | None = None
) -> _KitContext:
    context = _KitContext(protocol)
    context.kit_directory, context.state_directory = kit_directory, state_directory
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_changed_certificate()
    context.load_verify_locations(kit_directory / layout.AUTHORITY_CERTIFICATE)
    return context


def _check_certificate(path: Path, key_path: Path) -> None:
    """Name the faults that a peer would report only as a closed connection."""
    certificate = read_certificate(path)
    if certificate.public_key() != read_private_key(key_path).public_key():
        raise CertificateError(
            f"{path} is not the certificate of {layout.PRIVATE_KEY} in the same directory. "
            "Use the certificate that the operator issued for this key's request."
        )
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if not start <= datetime.now(UTC) <= end:
        raise CertificateError(
            f"{path} is valid from {start:%Y-%m-%d} to {end:%Y-%m-%d} only. "
            "Check the clock, or have the operator run `fedspectra renew`."
        )
