"""The deadlines by which rows that have left the files leave the store."""

import time
from collections.abc import Iterable

import msgspec

_REREAD_SECONDS = 20 * 3600
_DELETION_SECONDS = 22 * 3600


class Retention(msgspec.Struct, frozen=True):
    """Since when, in Unix seconds, snapshots have held rows that are no longer in the files."""

    own_since: float | None = None
    """For this snapshot, whose arrays keep expired rows and the node keys of removed accounts."""
    earlier_since: dict[str, float] = msgspec.field(default_factory=dict)
    """By id, for the earlier snapshots."""

    def add_snapshot(
        self, earlier_ids: Iterable[str], *, removes_rows: bool, shares_arrays: bool
    ) -> "Retention":
        """Return the retention of the next snapshot, which follows the stored `earlier_ids`."""
        since = self.own_since or (time.time() if removes_rows else None)
        times = {version: self.earlier_since.get(version, since) for version in earlier_ids}
        return Retention(
            since if shares_arrays else None,
            {version: value for version, value in times.items() if value is not None},
        )

    def is_reread_due(self) -> bool:
        return self.own_since is not None and time.time() - self.own_since >= _REREAD_SECONDS

    def list_overdue_snapshots(self) -> set[str]:
        limit = time.time() - _DELETION_SECONDS
        return {version for version, since in self.earlier_since.items() if since <= limit}
