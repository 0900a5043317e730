"""A renamed key is told from omitted keys and other kinds of record, wherever the parts end."""

import pytest

from fedspectra.tables.json_records import create_frame
from fedspectra.tables.sources.renamed_keys import count_keys, find_renamed_keys, has_conflict

USUAL, RENAMED = {"src": 1, "dst": 2}, {"src": 1, "payee": 2}
CASH, ATM = {"src": 1}, {"src": 1, "atm": 7}
HISTORIES = {
    "all producers": ([USUAL] * 30 + [RENAMED] * 30, 30),
    "one of four producers": ([USUAL] * 60 + [RENAMED, USUAL, USUAL, USUAL] * 15, 15),
    "beside omitted values": ([USUAL, CASH] * 30 + [RENAMED, CASH] * 30, 30),
    "both keys at first": ([USUAL] * 30 + [USUAL | RENAMED] * 30 + [RENAMED] * 30, 30),
    "reverted": ([USUAL] * 30 + [RENAMED] * 30 + [USUAL] * 150, 0),
    "few records": ([USUAL] * 30 + [RENAMED] * 3, 0),
    "two kinds from the start": ([USUAL, USUAL, ATM] * 30 + [ATM] * 30, 0),
    "new key of one kind": ([USUAL, CASH] * 30 + [USUAL, ATM] * 30, 0),
    "new key of all kinds": ([USUAL] * 30 + [USUAL | ATM, ATM] * 30, 0),
    "new copy": ([USUAL] * 30 + [USUAL | RENAMED] * 30, 0),
    "omitted": ([USUAL] * 30 + [CASH] * 30, 0),
}


@pytest.mark.parametrize("part_size", [1, 7, 100])
@pytest.mark.parametrize("name", HISTORIES)
def test_only_a_renamed_key_is_found(name, part_size):
    records, record_count = HISTORIES[name]
    parts = [
        count_keys(create_frame(records[start : start + part_size]), {"src", "dst"})
        for start in range(0, len(records), part_size)
    ]
    expected = [("dst", "payee", record_count)] if record_count else []
    assert find_renamed_keys(parts, ()) == expected


EQUAL_VALUES = [
    *[("20", "20.00"), ("20.5", "20,50"), ("1,234.50", 1234.5), ("-3.10", "(3.1)"), (2, 2.0)],
    *[("AC1", " AC1"), ("N/A", 5), (2**60 + 1, str(2**60 + 1)), (True, "true")],
    ("2026-01-01T00:00:00Z", "2026-01-01 01:00:00+01:00"),
    ("2026-01-01T00:00:00Z", 1_767_225_600_000),
]
DIFFERENT_VALUES = [
    *[("20.5", "20.05"), ("20", "200"), (1.125, 1125), ("20.50", 2050), ("-1", "1"), ("a", "b")],
    *[("007", "7"), (2**60 + 1, str(2**60)), (f"{2**60 + 1}.0", str(2**60)), ("a", 1)],
    *[("2026-01-01", "2026-01-02"), ("2026-01-01", "soon"), ("2026-01-01", 5), ([1], [2])],
]


@pytest.mark.parametrize("values", EQUAL_VALUES + DIFFERENT_VALUES, ids=str)
@pytest.mark.parametrize("other_records", [[], [{"a": "text"}, {"b": 0.5}]])
def test_keys_conflict_by_their_values_and_not_by_their_notation(values, other_records):
    rows = create_frame([dict(zip("ab", values, strict=True)), *other_records])
    expected = values in DIFFERENT_VALUES
    assert has_conflict(rows["a"], rows["b"]) == has_conflict(rows["b"], rows["a"]) == expected
