"""Splitting a large write into requests that etcd and the replicas accept."""

from collections.abc import Iterable
from typing import TypeVar

import msgspec

Item = TypeVar("Item")

_MAX_GROUP_BYTES = 512 << 10
"""Well below etcd's `--max-request-bytes` and `MAX_CONTROL_BYTES`."""
_MAX_GROUP_LENGTH = 1000
"""Below etcd's `--max-txn-ops`."""


def split_by_size(items: Iterable[Item], max_length: int = _MAX_GROUP_LENGTH) -> list[list[Item]]:
    """Return `items` in order, in groups that end at `max_length` items or 512 KiB of JSON."""
    groups: list[list[Item]] = []
    group_bytes = _MAX_GROUP_BYTES
    for item in items:
        if group_bytes >= _MAX_GROUP_BYTES or len(groups[-1]) >= max_length:
            groups.append([])
            group_bytes = 0
        groups[-1].append(item)
        group_bytes += len(msgspec.json.encode(item))
    return groups
