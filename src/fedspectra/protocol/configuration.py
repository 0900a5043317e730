"""The signed record of a consortium's replicas and keys, which supersedes those of every kit."""

from typing import Literal

from fedspectra.protocol.base import Message
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import ReplicaAddress

CONFIGURATION_FILE = "configuration.json"
CONFIGURATION_PATH = "/v1/configuration"
CONFIGURATION_HEADER = "Fedspectra-Configuration"
"""In a reply: the sequence number of the replica's configuration, unless that is 0."""

ReplicaAction = Literal["add-replica", "remove-replica", "move-replica"]


class ReplicaChange(Message, frozen=True, omit_defaults=True):
    """A change of the replica `name` that has begun and is not complete."""

    action: ReplicaAction
    name: str
    is_lost: bool = False
    """Whether the replica was down when its removal began. It then counts as an empty disk."""


class Configuration(Message, frozen=True, kw_only=True):
    """The replicas and keys. Sequence number 0 stands for the kits that `init` wrote."""

    format_version: Literal[1] = 1
    sequence: int = 0
    replicas: tuple[ReplicaAddress, ...]
    """During a change, this includes the replica that joins or leaves, at its old address."""
    change: ReplicaChange | None = None
    membership_position: tuple[int, int, int] = (0, 0, 0)
    """Epoch, term and index of a committed raft entry after the latest complete change."""
    keys: KeySet = KeySet()

    @property
    def names(self) -> list[str]:
        return [replica.name for replica in self.replicas]

    @property
    def leaving_name(self) -> str | None:
        """The replica whose disk and etcd member the change in progress gives up."""
        return self.change.name if self.change and self.change.action != "add-replica" else None

    @property
    def copy_count(self) -> int:
        """How many replicas, without the leaving one, must store a file: a majority of the set
        that results from the change in progress."""
        is_shrinking = self.change is not None and self.change.action == "remove-replica"
        return (len(self.replicas) - is_shrinking) // 2 + 1


class SignedConfiguration(Message, frozen=True, kw_only=True):
    """A configuration that any party can relay, because the consortium's authority signed it."""

    configuration: str
    """The JSON text of a `Configuration`; the signature covers its UTF-8 bytes."""
    signature: bytes = b""
    """Empty for a configuration that was taken from `kit.json`."""
