"""Recovery after a majority of the replicas has lost its data.

A restore runs on one stopped replica. It creates a one-member etcd cluster with a higher epoch,
which the other replicas join with their own etcd data discarded. Its first version is above the
operator's version floor, so no version number is used twice. `etcd.restore_rule` decides
whether it takes effect.
"""

from fedspectra.coordinator.restore.floor import record_version_floor
from fedspectra.coordinator.restore.procedure import restore_replica
from fedspectra.coordinator.restore.record import load_genesis

__all__ = ["load_genesis", "record_version_floor", "restore_replica"]
