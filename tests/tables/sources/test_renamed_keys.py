"""A renamed key is told from omitted keys and other kinds of record, wherever the parts end."""

import pytest

from fedspectra.tables.json_records import create_frame
from fedspectra.tables.sources.renamed_keys import count_keys, find_renamed_keys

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
