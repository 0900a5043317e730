"""Replies in the form that release 0.1 decodes: it refuses unknown fields and kinds."""

import functools

import msgspec

from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import ROW_FAULT_KINDS


@functools.cache
def _list_required_fields(message_type: type[msgspec.Struct]) -> list[str]:
    """Every later field has a default, because the messages of that release lack it."""
    return [each.name for each in msgspec.structs.fields(message_type) if each.required]


def select_released_fields(value: object) -> object:
    """Return the status `value` without the fields that were added after release 0.1.

    Those are the fields with a default, in the types that have `omit_defaults`.
    """
    if isinstance(value, msgspec.Struct) and value.__struct_config__.omit_defaults:
        names = _list_required_fields(type(value))
        return {name: select_released_fields(getattr(value, name)) for name in names}
    return list(map(select_released_fields, value)) if isinstance(value, tuple) else value


def convert_to_released_entry(content: bytes) -> bytes:
    """Return the JSON `content` of a `Contributor` without what was added after release 0.1."""
    entry = msgspec.json.decode(content)
    if entry["diagnosis"] and entry["diagnosis"]["kind"] not in ROW_FAULT_KINDS:
        entry["diagnosis"] = None
    return msgspec.json.encode({name: entry[name] for name in _list_required_fields(Contributor)})
