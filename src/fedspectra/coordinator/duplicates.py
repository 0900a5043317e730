"""Noticing that two client processes use the same bank's kit."""

import time
from collections import defaultdict, deque

from fedspectra.protocol.base import ClientId

_SWITCH_COUNT = 8
_MIN_RETURN_COUNT = 3
"""A delayed request of a process that has ended causes two: its own, and its successor's."""
_REPORT_PERIOD = 660.0
"""Two rounds at the default interval."""


class DuplicateDetector:
    """A restarted client's old instance id never returns. Those of two live clients alternate."""

    def __init__(self) -> None:
        self._instances: dict[ClientId, deque[str]] = defaultdict(
            lambda: deque(maxlen=_SWITCH_COUNT)
        )
        self._detected_at: dict[ClientId, float] = {}

    def observe_request(self, client_id: ClientId, instance_id: str) -> None:
        """Note a request of the bank's process that has the random `instance_id`."""
        instances = self._instances[client_id]
        if instances and instances[-1] == instance_id:
            return
        has_returned = instance_id in instances
        instances.append(instance_id)
        if has_returned and len(instances) - len(set(instances)) >= _MIN_RETURN_COUNT:
            self._detected_at[client_id] = time.monotonic()

    def list_clients(self) -> tuple[ClientId, ...]:
        """Return the banks that recently had more than one client."""
        oldest = time.monotonic() - _REPORT_PERIOD
        return tuple(
            name for name, detected_at in self._detected_at.items() if detected_at > oldest
        )
