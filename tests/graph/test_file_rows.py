"""The row numbers that `explain` and the repair report give, in files with deleted rows."""

import numpy as np
import polars as pl
import pytest

from fedspectra.client.scoring.transfer_details import describe_transfers
from fedspectra.graph.part_files import PartReader
from fedspectra.graph.store import GraphStore
from fedspectra.repair import report
from fedspectra.tables import BankSource


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_rows_are_numbered_as_in_their_file(tmp_path, suffix):
    source = BankSource(
        accounts=tmp_path / "accounts.parquet",
        transfers=tmp_path / f"transfers.{suffix}",
        deletions={"status": ["void"]},
        is_final=True,
    )
    pl.DataFrame({"account_id": range(50)}).write_parquet(source.accounts)
    numbers = np.arange(1, 600_001)  # Several chunks.
    status = np.where(numbers % 7 == 0, "void", "booked")
    rows = pl.DataFrame({"src": numbers % 50, "dst": numbers % 49, "status": status})
    getattr(rows, f"write_{suffix}")(source.transfers)
    graph, expected = GraphStore(tmp_path / "store").ingest(source), numbers[status != "void"]
    chosen = [0, 6, 300_000, graph.row_count - 1]

    details = describe_transfers(graph, chosen, source)
    batches = report._read_cells(graph, graph.transfer_parts[0], PartReader(source, graph))

    assert [details[row].part_row for row in chosen] == expected[chosen].tolist()
    np.testing.assert_equal(np.concatenate([each["part_row"] for _, each in batches]), expected)
    source.transfers.unlink()
    assert describe_transfers(graph, [6], source)[6].part_row is None
