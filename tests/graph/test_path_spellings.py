"""The same tables under another spelling of their paths."""

import pytest
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore


@pytest.fixture(params=["parent", "link"])
def respelled(bank, request):
    if request.param == "link":
        (directory := bank.directory / "link").symlink_to(bank.directory)
    else:
        directory = bank.directory / "transfers" / ".."
    return replace(bank.source, accounts=directory / "accounts", transfers=directory / "transfers")


@pytest.mark.parametrize("is_stored_respelled", [False, True])
def test_another_spelling_keeps_the_stored_parts(bank, respelled, is_stored_respelled):
    first, second = (respelled, bank.source) if is_stored_respelled else (bank.source, respelled)
    path = bank.add_transfers(100)
    bank.store.ingest(first)
    store = GraphStore(bank.store.directory)
    assert store.ingest(second) is None

    path.write_bytes(b"PAR1 invalid")
    bank.add_transfers(10)
    graph = store.ingest(second)
    assert (graph.new_row_start, graph.transfer_count) == (400, 410)


def test_link_that_moves_to_another_directory_is_followed(bank):
    (link := bank.directory / "current").symlink_to(bank.source.transfers)
    bank.ingest()
    assert bank.store.ingest(source := replace(bank.source, transfers=link)) is None

    (directory := bank.directory / "next").mkdir()
    (path := bank.add_transfers(280)).rename(directory / path.name)
    link.unlink()
    link.symlink_to(directory)
    assert bank.store.ingest(source).transfer_count == 280
