"""When a simulation has run enough rounds."""

from collections.abc import Mapping


class CompletionTracker:
    """Extends a run for as long as slow banks keep reporting their remaining snapshots."""

    def __init__(
        self, snapshot_counts: Mapping[str, int], round_count: int, idle_round_limit: int
    ) -> None:
        """The run ends after `idle_round_limit` extra rounds in a row without a new snapshot."""
        self._snapshot_counts = snapshot_counts
        self._round_count = round_count
        self._idle_round_limit = idle_round_limit
        self._reported_counts = dict.fromkeys(snapshot_counts, 0)
        self._version = 0
        self._progress_version = round_count

    @property
    def unfinished_banks(self) -> list[str]:
        """Banks whose last snapshot no version has counted yet."""
        counts = self._snapshot_counts
        return [bank for bank, count in self._reported_counts.items() if count < counts[bank]]

    @property
    def is_complete(self) -> bool:
        """Whether the latest observed version is the last one of the run."""
        is_idle = self._version >= self._progress_version + self._idle_round_limit
        return self._version >= self._round_count and (is_idle or not self.unfinished_banks)

    def observe_version(self, version: int, snapshots: Mapping[str, int]) -> None:
        """Note the snapshot number that each contributor of `version` has reported."""
        self._version = version
        if any(snapshot > self._reported_counts[bank] for bank, snapshot in snapshots.items()):
            self._progress_version = max(version, self._progress_version)
        self._reported_counts |= snapshots
