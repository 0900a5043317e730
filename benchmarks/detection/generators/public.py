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
    """Return each bank's clean snapshots: cumulative windows from 60% of the rows to all."""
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
    settings = PartitionSettings(bank_count=BANK_COUNT, snapshot_count=snapshot_count, seed=seed)
    return [bank.snapshots for bank in Partition(*read_tables(source), settings).export_banks()]
