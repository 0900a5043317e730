"""Public graphs, cut into 20 banks by the product's partitioner."""

from fedspectra.graph.tables import BankSource, read_tables
from fedspectra.simulation.partition import Partition, PartitionSettings

BANK_COUNT = 20
PUBLIC_GRAPHS = ("amlsim_fanin", "tolokers", "pubmed", "coauthor_cs", "actor")
_AMLSIM_COLUMNS = {
    "account_id": "nodeid",
    "label": "isFraud",
    "src": "sourceNodeId",
    "dst": "targetNodeId",
    "amount": "value",
    "timestamp": "time",
}


def partition_public(data_directory, name, seed, snapshot_count):
    """Return each bank's clean snapshots.

    An odd `seed` repeats the whole graph; an even one grows it from 60% of the rows.
    """
    directory = data_directory / name
    if name == "amlsim_fanin":
        source = BankSource(
            accounts=directory / "nodes.csv",
            transfers=directory / "transactions.csv",
            columns=_AMLSIM_COLUMNS,
            ignore=("fraudStep",),
        )
    else:
        source = BankSource(
            accounts=directory / "accounts.parquet",
            transfers=directory / "transfers.parquet",
        )
    repeat_count = snapshot_count if seed % 2 else 1
    settings = PartitionSettings(
        bank_count=BANK_COUNT, snapshot_count=snapshot_count // repeat_count, seed=seed
    )
    banks = Partition(*read_tables(source), settings).export_banks()
    return [bank.snapshots * repeat_count for bank in banks]
