import numpy as np
import pytest

from fedspectra.learning.record_file import RecordFile


@pytest.mark.parametrize("min_released_bytes", [0, 1 << 30])
def test_records_written_in_any_order_are_read_back(min_released_bytes, tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.learning.record_file._MIN_RELEASED_BYTES", min_released_bytes)
    records = np.random.default_rng(0).integers(2**32, size=(5000, 16), dtype=np.uint32)
    with (tmp_path / "records").open("w+b") as file:
        stored = RecordFile(file, len(records))
        stored.write_records(2000, records[2000:])
        stored.write_records(0, records[:2000])
        np.testing.assert_array_equal(stored.read_records(7, 3000), records[7:3000])
        np.testing.assert_array_equal(stored.load_records(), records)
