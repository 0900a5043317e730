"""The facts about a version's ancestors that a bank needs, however many of them it has missed."""

from msgspec.structs import replace

from fedspectra.protocol.base import Message


class Lineage(Message, frozen=True, kw_only=True):
    """Where the parameters of a version come from. A new policy or a restore changes nothing."""

    rollback_version: int = 0
    """The latest version that an operator's `rollback` has published, or 0."""
    network_version: int = 0
    """The first version of the network from which the parameters descend."""
    trained_round_count: int = 0
    """The rounds that have trained the parameters since `network_version`."""
    trained_version: int = 0
    """The version of the last of those rounds, or `network_version` if there is none."""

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
        return replace(self, rollback_version=version)
