"""Merging the banks' certificates and directives in a restore's inputs."""

from collections.abc import Sequence

from cryptography.x509 import load_pem_x509_certificate
from msgspec.structs import replace

from fedspectra.coordinator.restore.files import StoredFiles
from fedspectra.protocol.bank_records import DirectivesRecord
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.operator import OperatorState


def merge_certificates(states: Sequence[OperatorState]) -> dict[Digest, str]:
    """Return the certificate of each key that expires last."""
    merged: dict[Digest, str] = {}
    for state in states:
        for key_digest, certificate in (state.certificates or {}).items():
            if (known := merged.setdefault(key_digest, certificate)) != certificate:
                merged[key_digest] = max(known, certificate, key=_read_expiry)
    return merged


def merge_directives(
    states: Sequence[OperatorState], files: StoredFiles
) -> tuple[dict[ClientId, DirectivesRecord], list[ClientId]]:
    """Return each bank's latest record whose file exists, and the banks that had a later one.

    If no file of a bank exists, its latest record remains, so that the replicas report the loss.
    """
    candidates: dict[ClientId, set[DirectivesRecord]] = {}
    for state in states:
        for bank, record in (state.directives or {}).items():
            candidates.setdefault(bank, set()).add(record)
    merged, incomplete_banks = {}, []
    for bank, records in sorted(candidates.items()):
        ordered = sorted(records, key=lambda each: (each.stored_at, each.digest), reverse=True)
        intact = next(
            (e for e in ordered if files.read_directives(bank, e.digest) is not None), None
        )
        change_count = max(each.change_count for each in records)
        merged[bank] = replace(intact or ordered[0], change_count=change_count)
        if intact is not ordered[0]:
            incomplete_banks.append(bank)
    return merged, incomplete_banks


def _read_expiry(certificate: str) -> float:
    return load_pem_x509_certificate(certificate.encode()).not_valid_after_utc.timestamp()
