"""Removing the fields that a message type lacks.

msgspec refuses unknown fields per type, not per call. A type such as `Policy` must refuse them in
an operator's file, and ignore them in a reply.
"""

from msgspec import inspect


def remove_unknown_fields(value: object, message_type: type) -> object:
    """Return the decoded JSON `value` without the fields that `message_type` lacks at any depth."""
    return _filter_value(value, inspect.type_info(message_type))


def _filter_value(value: object, schema: inspect.Type) -> object:
    match schema, value:
        case inspect.Metadata(inner), _:
            return _filter_value(value, inner)
        case inspect.UnionType(members), _:
            for member in members:
                value = _filter_value(value, member)
        case inspect.StructType(fields=fields, tag_field=tag_field, tag=tag), dict(items):
            if items.get(tag_field) == tag:
                types = {tag_field: inspect.Type()} | {f.encode_name: f.type for f in fields}
                return {key: _filter_value(items[key], types[key]) for key in items if key in types}
        case inspect.DictType(value_type=item_type), dict(items):
            return {key: _filter_value(item, item_type) for key, item in items.items()}
        case inspect.CollectionType(item_type), list(elements):
            return [_filter_value(element, item_type) for element in elements]
    return value
