import numpy as np
import pytest

from fedspectra.kernels import gather
from fedspectra.kernels.gather import allocate_records, concatenate_words, gather_columns


@pytest.mark.parametrize("chunk_size", [700, 1 << 20])
def test_reading_rows_by_block_gives_the_values_in_the_requested_order(monkeypatch, chunk_size):
    monkeypatch.setattr(gather, "_MIN_GROUPED_ROW_COUNT", 0)
    monkeypatch.setattr(gather, "_MIN_GROUPED_COLUMN_LENGTH", 0)
    monkeypatch.setattr(gather, "_GROUPING_CHUNK_SIZE", chunk_size)
    generator = np.random.default_rng(0)
    columns = [generator.random(5_000_000, dtype) for dtype in (np.float32, np.float64)]
    rows = np.append(generator.integers(5_000_000, size=3000), [4_999_999, 0]).astype(np.uint32)
    results = gather_columns([(values[:3_000_000], values[3_000_000:]) for values in columns], rows)
    for values, result in zip(columns, results, strict=True):
        np.testing.assert_array_equal(result, values[rows])


@pytest.mark.parametrize(("word_count", "expected_count"), [(1, 16), (16, 16), (17, 32)])
def test_records_start_at_a_cache_line(word_count, expected_count):
    records = allocate_records(5, word_count)
    assert records.shape == (5, expected_count)
    assert records.ctypes.data % 64 == 0


@pytest.mark.parametrize("word_count", [8, 11, 16, 48])
@pytest.mark.parametrize("index_count", [0, 1, 300])
def test_gathered_records_equal_indexed_ones(word_count, index_count):
    records = np.arange(50 * word_count, dtype=np.uint32).reshape(50, word_count)
    indices = (49 - np.arange(index_count) * 7 % 50).astype(np.uint32)
    np.testing.assert_array_equal(gather.gather_records(records, indices), records[indices])


@pytest.mark.parametrize("chunk_count", [0, 1, 50])
def test_parallel_concatenation_keeps_the_order(chunk_count):
    chunks = [np.arange(index % 7, dtype=np.uint32) + index for index in range(chunk_count)]
    assert concatenate_words(chunks).tolist() == [word for chunk in chunks for word in chunk]
