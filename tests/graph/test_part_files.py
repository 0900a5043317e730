"""Reading the ids of a snapshot's transfer files again."""

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.part_files import PartReader


def test_ids_are_read_after_the_part_that_decided_the_date_order_has_expired(bank):
    (directory := bank.directory / "dated").mkdir()
    source = replace(bank.source, transfers=directory, settle_seconds=0)
    for index, date in enumerate(["31.12.2023", "01.01.2024", "02.01.2024", "03.01.2024"]):
        rows = {
            "transfer_id": [f"T{index}-{row}" for row in range(20)],
            "src": range(20),
            "dst": 30,
        }
        pl.DataFrame(rows | {"timestamp": f"{date} 12:00"}).write_csv(directory / f"{index}.csv")
    bank.store.ingest(source)
    (directory / "0.csv").unlink()
    graph = bank.store.ingest(source)
    assert not bank.store.read_problems()
    frames = PartReader(source, graph).iter_frames(graph.transfer_parts[-1].name)
    assert pl.concat(frames)["transfer_id"].to_list() == rows["transfer_id"]
