"""Installs the certificate that the operator has renewed through the replicas."""

import asyncio
import logging
import random
import time
from pathlib import Path
from typing import NoReturn

from cryptography import x509

from fedspectra.client.config import ClientConfig
from fedspectra.client.health import Health
from fedspectra.client.participant import Participant
from fedspectra.pki import layout
from fedspectra.pki.authority import check_issuer, read_certificate
from fedspectra.pki.tls import locate_certificate
from fedspectra.protocol.bank_records import CERTIFICATE_PATH
from fedspectra.protocol.errors import VerificationError
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_ROUND_COUNT = 12
"""The mean number of rounds between two requests."""
_POLL_INTERVAL = 2.0


async def follow_renewals(
    config: ClientConfig, participant: Participant, health: Health
) -> NoReturn:
    """Ask for a later certificate at the start, and then every few rounds."""
    while True:
        if content := await participant.request_record("GET", CERTIFICATE_PATH):
            is_renewed = await asyncio.to_thread(install_certificate, config, content)
            if is_renewed:
                participant.expire_connections()
        asked_at, round_count = time.monotonic(), random.uniform(0.5, 1.5) * _ROUND_COUNT
        while time.monotonic() - asked_at < round_count * max(health.rounds.round_interval, 1):
            await asyncio.sleep(_POLL_INTERVAL)


def install_certificate(config: ClientConfig, content: bytes) -> bool:
    """Return whether the PEM `content` is a renewal, which then replaces the bank's certificate."""
    path = config.kit_directory / layout.CERTIFICATE
    current = read_certificate(locate_certificate(config.kit_directory, config.state_directory))
    try:
        received = x509.load_pem_x509_certificate(content)
        check_issuer(received, read_certificate(path.with_name(layout.AUTHORITY_CERTIFICATE)))
    except ValueError as error:
        raise VerificationError(f"a replica has sent an invalid certificate: {error}") from error
    if (received.subject, received.public_key()) != (current.subject, current.public_key()):
        raise VerificationError("a replica has sent the certificate of another party or key")
    if (expiry := received.not_valid_after_utc) <= current.not_valid_after_utc:
        return False
    try:
        _write_certificate(path, content)
    except OSError as error:
        _write_certificate(copy_path := config.state_directory / layout.CERTIFICATE, content)
        logger.warning("Cannot write the kit: %s. Copy %s to %s", error, copy_path, path)
    logger.info("Installed a certificate that is valid until %s", expiry.date())
    return True


def _write_certificate(path: Path, content: bytes) -> None:
    write_atomically(path, content)
    path.chmod(0o644)
