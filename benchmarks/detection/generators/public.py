"""Public graphs, cut into 20 banks by the product's partitioner."""

from benchmarks.quality.consortia import read_public_tables
from fedspectra.simulation.partition import Partition, PartitionSettings

BANK_COUNT = 20
PUBLIC_GRAPHS = ("amlsim_fanin", "tolokers", "pubmed", "actor")


def partition_public(data_directory, name, seed, snapshot_count):
    """Return each bank's clean snapshots.

    An odd `seed` repeats the whole graph; an even one grows it from 60% of the rows.
    """
    repeat_count = snapshot_count if seed % 2 else 1
    settings = PartitionSettings(
        bank_count=BANK_COUNT, snapshot_count=snapshot_count // repeat_count, seed=seed
    )
    banks = Partition(*read_public_tables(data_directory / name), settings).export_banks()
    return [bank.snapshots * repeat_count for bank in banks]
