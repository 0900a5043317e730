import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource


def test_damaged_value_in_a_page_with_a_checksum_is_refused(tmp_path):
    source = BankSource(
        accounts=tmp_path / "accounts.parquet", transfers=tmp_path / "transfers.parquet"
    )
    ids = np.arange(1000, 1100)
    pyarrow.parquet.write_table(pa.table({"account_id": ids}), source.accounts)
    pyarrow.parquet.write_table(
        pa.table({"src": ids, "dst": ids[::-1]}),
        source.transfers,
        compression="none",
        write_page_checksum=True,
    )
    assert GraphStore(tmp_path / "intact").ingest(source).transfer_count == len(ids)

    content = source.transfers.read_bytes()
    source.transfers.write_bytes(content.replace(ids[50].tobytes(), ids[51].tobytes(), 1))
    with pytest.raises(InputError, match=r"transfers\.parquet: invalid Parquet data.*checksum"):
        GraphStore(tmp_path / "damaged").ingest(source)
