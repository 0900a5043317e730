"""Promise 2: every header that a bank receives is signed by the key that is in effect."""

import base64
from collections.abc import Iterator

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import load_der_public_key

from tests.faults.checker.record import Record
from tests.faults.history import SigningKey


def check_signatures(record: Record) -> Iterator[str]:
    """A key signs nothing before it is published, and no version after its replacement's."""
    keys = sorted(record.events[SigningKey], key=lambda key: key.start)
    if not keys:
        return  # The harness of release 0.1 records no key.
    signer_indices: dict[tuple[str, str], int | None] = {}
    for version, _, exchange in record.version_reads:
        if "/bundle" not in exchange.path:
            continue
        signed = record.read_json(exchange.reply)["signed_header"]
        if (pair := (signed["header"], signed["signature"])) not in signer_indices:
            matches = (index for index, key in enumerate(keys) if _is_signed_by(key, *pair))
            signer_indices[pair] = next(matches, None)
        index = signer_indices[pair]
        if index is None or exchange.end < keys[index].start:
            yield f"{exchange.replica} signed version {version} with an unknown key"
        elif any(
            version > later.latest_version
            or ("/latest/" in exchange.path and exchange.start > later.end)
            for later in keys[index + 1 :]
        ):
            yield f"{exchange.replica} signed version {version} with a replaced key"


def _is_signed_by(key: SigningKey, header: str, signature: str) -> bool:
    public_key = load_der_public_key(base64.b64decode(key.verification_key))
    try:
        public_key.verify(base64.b64decode(signature), header.encode())
    except InvalidSignature:
        return False
    return True
