"""The etcd records that stop the commits, because versions were lost or may have been.

A proof is a signed header that the cluster lacks. It lasts as long as the cluster.

An unproven start is a quorum that formed without enough logs to rule out a rolled-back disk. Lost
versions and rounds may have used the next numbers, so both skip to the floor. If the open round has
issued receipts, it keeps its number: only the version skips, once the round is sealed, and both
skip after its commit. A round therefore mixes bases from both sides of a skip only if an operator
publishes a version in it, which may be the only way to end its stall.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.operations import KeyValue, Put, create_existence_condition
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.guards import STATE_PREFIX, create_guard_writes
from fedspectra.protocol.base import compute_digest

_PROOF_PREFIX = STATE_PREFIX + "proofs/"
_START_PREFIX = STATE_PREFIX + "unproven-starts/"


class LossRecords(NamedTuple):
    """The unresolved records at one etcd revision."""

    lost_headers: tuple[bytes, ...]
    """The JSON of each `VersionHeader` that was proved lost."""
    starts: Mapping[str, int]
    """By the key of an unproven start: the round whose version has skipped for it, or 0."""

    @classmethod
    def from_items(cls, items: Iterable[KeyValue]) -> "LossRecords":
        """Return the records among `items`, which are the keys under `STATE_PREFIX`."""
        values = {item.key: item.value for item in items if item.value}
        return cls(
            tuple(values[key] for key in values if key.startswith(_PROOF_PREFIX)),
            {key: int(values[key]) for key in values if key.startswith(_START_PREFIX)},
        )

    def can_append(self, state: RoundState) -> bool:
        """Return whether the open round of `state` may take another record."""
        return not self.lost_headers and (not self.starts or bool(state.updates))

    def can_commit(self, state: RoundState) -> bool:
        """Return whether the number after `state.version` is known to be unused."""
        return not self.lost_headers and set(self.starts.values()) <= {state.round}

    def is_skip_due(self, state: RoundState) -> bool:
        """Return whether the next write of the head of `state` must skip to the floor."""
        is_blocked = not (self.can_commit(state) if state.head.seal else self.can_append(state))
        return is_blocked and state.is_upgraded and not self.lost_headers

    def create_skip_writes(self, state: RoundState) -> list[Put]:
        """Return the writes that record a skip from `state`. A resolved start has no value."""
        return [Put(key, b"%d" % state.round if state.has_receipts else b"") for key in self.starts]


class LossQueue:
    """The records that this process knows of, and that etcd may lack.

    The process calls `write_records` before each of its transactions, and before it lets another
    member join.
    """

    def __init__(self) -> None:
        self._values: dict[str, bytes] = {}

    def add_proof(self, header_content: bytes) -> None:
        """Queue the proof that the version with the JSON header `header_content` is lost."""
        self._values[_PROOF_PREFIX + compute_digest(header_content)] = header_content

    def add_unproven_start(self, start_id: int) -> None:
        """Queue the unproven start with the random `start_id`, which other replicas queue too."""
        self._values[f"{_START_PREFIX}{start_id}"] = b"0"

    async def write_records(self, gateway: EtcdGateway) -> None:
        """Write the queued records that etcd lacks, which fails the commits in progress."""
        while self._values:
            key, value = next(iter(self._values.items()))
            writes = [Put(key, value), *create_guard_writes(["incarnation"])]
            await gateway.transact([create_existence_condition(key)], failure=writes)
            self._values.pop(key, None)
