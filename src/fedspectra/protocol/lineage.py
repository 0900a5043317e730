"""The facts about a version's ancestors that a bank needs, however many of them it has missed."""

from msgspec.structs import replace

from fedspectra.protocol.base import Message

VersionRanges = tuple[tuple[int, int], ...]
"""Ascending ranges of version numbers, each without its end."""

MAX_RANGE_COUNT = 8
"""A header must stay below 4,096 bytes."""


class Lineage(Message, frozen=True, kw_only=True):
    """Where the parameters of a version come from. A new policy changes nothing."""

    rollback_version: int = 0
    """The latest version that an operator's `rollback` has published, or 0."""
    network_version: int = 0
    """The first version of the network from which the parameters descend."""
    trained_round_count: int = 0
    """The rounds that have trained the parameters since `network_version`."""
    trained_version: int = 0
    """The version of the last of those rounds, or `network_version` if there is none."""
    skipped_ranges: VersionRanges = ()
    """The numbers that the restores after `rollback_version` have skipped, which include every lost
    or discarded version. Each range ends at the version that its restore has published."""

    def add_round(self, version: int) -> "Lineage":
        """Return the lineage of `version`, which a round has trained from this one."""
        round_count = self.trained_round_count + 1
        return replace(self, trained_round_count=round_count, trained_version=version)

    def start_network(self, version: int) -> "Lineage":
        """Return the lineage of `version`, which follows this one with an untrained network."""
        return replace(
            self, network_version=version, trained_round_count=0, trained_version=version
        )

    def republish_as(self, version: int) -> "Lineage":
        """Return the lineage of `version`, which is a rollback to this one."""
        return replace(self, rollback_version=version, skipped_ranges=())

    def add_restore(self, parent_version: int, version: int) -> "Lineage":
        """Return the lineage of `version`, which restores this one's `parent_version`.

        Beyond `MAX_RANGE_COUNT` ranges, the two oldest are merged. The lineage of the version at
        the end of a merged range still tells them apart.
        """
        if version == parent_version + 1:
            return self
        ranges = (*self.skipped_ranges, (parent_version + 1, version))
        if len(ranges) > MAX_RANGE_COUNT:
            ranges = ((ranges[0][0], ranges[1][1]), *ranges[2:])
        return replace(self, skipped_ranges=ranges)
