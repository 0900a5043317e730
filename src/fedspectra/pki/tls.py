"""Mutual TLS contexts that load a renewed certificate without a restart."""

import logging
import ssl
from pathlib import Path
from typing import Any

from fedspectra.pki import layout

logger = logging.getLogger(__name__)


class _KitContext(ssl.SSLContext):
    """A context that checks the kit's certificate file before each new connection."""

    kit_directory: Path
    loaded_certificate: bytes | None = None

    def load_changed_certificate(self) -> None:
        certificate_path = self.kit_directory / layout.CERTIFICATE
        certificate = certificate_path.read_bytes()
        if certificate == self.loaded_certificate:
            return
        key_path = self.kit_directory / layout.PRIVATE_KEY
        if self.loaded_certificate is not None:
            # A failed load leaves a context without a key, so validate on a temporary context.
            ssl.SSLContext(self.protocol).load_cert_chain(certificate_path, key_path)
        self.load_cert_chain(certificate_path, key_path)
        self.loaded_certificate = certificate

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        try:
            self.load_changed_certificate()
        except OSError as error:
            logger.warning("keeping the loaded certificate of %s: %s", self.kit_directory, error)
        return super().wrap_bio(*arguments, **options)


def create_server_context(kit_directory: Path) -> ssl.SSLContext:
    """Return a context that accepts only clients with a certificate of the consortium."""
    return _create_context(kit_directory, ssl.PROTOCOL_TLS_SERVER)


def create_client_context(kit_directory: Path) -> ssl.SSLContext:
    """Return a context that accepts only the consortium's replicas, by host name."""
    return _create_context(kit_directory, ssl.PROTOCOL_TLS_CLIENT)


def _create_context(kit_directory: Path, protocol: int) -> ssl.SSLContext:
    context = _KitContext(protocol)
    context.kit_directory = kit_directory
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=(kit_directory / layout.AUTHORITY_CERTIFICATE).read_text())
    context.load_changed_certificate()
    return context
