"""A bank's entry in the form that release 0.1 decodes: it refuses unknown fields and kinds."""

import msgspec

from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import ROW_FAULT_KINDS

_RELEASED_FIELDS = [each.name for each in msgspec.structs.fields(Contributor) if each.required]
"""Every later field has a default, because the manifests of that release lack it."""


def convert_to_released_entry(content: bytes) -> bytes:
    """Return the JSON `content` of a `Contributor` without what was added after release 0.1."""
    entry = msgspec.json.decode(content)
    if entry["diagnosis"] and entry["diagnosis"]["kind"] not in ROW_FAULT_KINDS:
        entry["diagnosis"] = None
    return msgspec.json.encode({name: entry[name] for name in _RELEASED_FIELDS})
