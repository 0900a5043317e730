"""Damage to the record of the published scores is noticed."""

import json

import pytest

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.protocol.errors import StorageError


def test_every_flipped_bit_is_noticed_and_the_scores_are_computed_again(tmp_path, files):
    files.ingest_into(graphs := ScoredGraphs(tmp_path))
    content = (path := tmp_path / "scores.json").read_bytes()
    for index in range(len(content)):
        damaged = bytearray(content)
        damaged[index] ^= 1 << index % 8
        path.write_bytes(damaged)
        with pytest.raises(StorageError, match=r"scores\.json is damaged"):
            ScoredGraphs(tmp_path)

    files.ingest_into(rebuilt := ScoredGraphs.open_or_reset(tmp_path))
    origin = {"volume_origin": None}  # Each store draws its own.
    assert rebuilt.current.report.scores | origin == graphs.current.report.scores | origin


def test_record_of_format_version_1_opens(tmp_path, files):
    files.ingest_into(graphs := ScoredGraphs(tmp_path))
    record = json.loads((path := tmp_path / "scores.json").read_bytes()) | {"format_version": 1}
    del record["checksum"]
    path.write_text(json.dumps(record))
    assert ScoredGraphs(tmp_path).current.report == graphs.current.report
