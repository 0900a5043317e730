"""The signed record of a consortium's replicas and keys, which supersedes those of every kit."""

from typing import Literal

from fedspectra.protocol.base import Digest, Message
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import ReplicaAddress

CONFIGURATION_FILE = "configuration.json"
CONFIGURATION_PATH = "/v1/configuration"
CONFIGURATION_HEADER = "Fedspectra-Configuration"
"""In a reply: the sequence number of the replica's configuration, unless that is 0."""
PROGRESS_PATH = "/peer/progress"

ReplicaAction = Literal["add-replica", "remove-replica", "move-replica"]


class ReplicaChange(Message, frozen=True, omit_defaults=True):
    """A change of the replica `name` that has begun and is not complete."""

    action: ReplicaAction
    name: str
    is_joining: bool = False
    """Whether the replica joins or leaves. A move has both phases, and leaves first."""
    is_lost: bool = False
    """Whether the replica was down when it began to leave. It then counts as an empty disk."""


class Configuration(Message, frozen=True, kw_only=True):
    """The replicas and keys. Sequence number 0 stands for the kits that `init` wrote."""

    format_version: Literal[1] = 1
    sequence: int = 0
    replicas: tuple[ReplicaAddress, ...]
    """During a change, this includes the replica that joins or leaves."""
    change: ReplicaChange | None = None
    membership_position: tuple[int, int, int] = (0, 0, 0)
    """Epoch, term and index of a committed raft entry after the latest complete phase."""
    keys: KeySet = KeySet()

    @property
    def names(self) -> list[str]:
        return [replica.name for replica in self.replicas]

    @property
    def leaving_name(self) -> str | None:
        """The replica whose disk and etcd member the change in progress gives up."""
        return self.change.name if self.change and not self.change.is_joining else None

    @property
    def joining_name(self) -> str | None:
        return self.change.name if self.change and self.change.is_joining else None

    @property
    def remaining_peer_urls(self) -> set[str]:
        """The etcd addresses of all replicas but a leaving one."""
        return {each.peer_url for each in self.replicas if each.name != self.leaving_name}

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


class ReplicaProgress(Message, frozen=True, kw_only=True):
    """Which kit a process runs with, and how far it has followed the configurations."""

    address: ReplicaAddress
    key_digest: Digest
    saved_sequence: int
    synchronized_sequence: int
    """The replica has every file that was committed before this configuration."""
    waiting_reason: str | None
    """Why the replica is not ready."""


class ChangeProgress(Message, frozen=True, kw_only=True):
    """What a phase of a change waits for, or else the next `Configuration.membership_position`."""

    waiting_reason: str | None = None
    membership_position: tuple[int, int, int] = (0, 0, 0)
