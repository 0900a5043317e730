import json
import struct

import numpy as np
import polars as pl
import pytest

from benchmarks.detection.generators.economy import Settings, generate_snapshots, plan_consortium
from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import compute_node_keys
from tests.faults import real_banks
from tests.faults.cluster import run_cluster
from tests.faults.manual_rounds import ManualBank, create_banks, create_settings, run_round

# No byte of these values is the exponent of a typical weight, so none occurs by chance.
AMOUNT, FEATURE_VALUE = np.frombuffer(b"\x62\x97\xe9\x4a\x76\x93\xd5\x49", np.float32).tolist()
INTEGER_ID = 7_315_926_535_897_932
TEXT_ID = "PLANTED-ACCOUNT-ID"
PLANTED_PATTERNS = {
    TEXT_ID.encode(),
    str(INTEGER_ID).encode(),
    *(struct.pack(layout, INTEGER_ID) for layout in ("<q", ">q")),
    *(struct.pack(layout, v) for layout in ("<f", "<d", ">d") for v in (AMOUNT, FEATURE_VALUE)),
    *(str(int(value)).encode() + b"." for value in (AMOUNT, FEATURE_VALUE)),
    *(compute_node_keys(pl.Series([value])).tobytes() for value in (INTEGER_ID, TEXT_ID)),
}


def create_tables(account_count, planted_id):
    """Return a bank whose busiest account, largest amount and largest feature are planted."""
    settings = Settings(
        bank_count=1,
        snapshot_count=1,
        account_count_range=(account_count, account_count),
        columns=("amount", "timestamp", "transfer_id"),
    )
    snapshot = next(generate_snapshots(plan_consortium(settings)[0]))
    is_first = pl.int_range(pl.len()) == 0
    is_selected = pl.int_range(pl.len()) % 10 == 0

    def plant_value(condition, value, column):
        original = pl.col(column).cast(pl.String) if isinstance(value, str) else pl.col(column)
        return pl.when(condition).then(pl.lit(value)).otherwise(original).alias(column)

    return {
        "accounts": snapshot.accounts.with_columns(
            plant_value(is_first, planted_id, "account_id"),
            plant_value(is_selected, FEATURE_VALUE, "balance"),
        ),
        "transfers": snapshot.transfers.with_columns(
            plant_value(is_selected, planted_id, "dst"),
            plant_value(is_selected, AMOUNT, "amount"),
            src_bank=pl.lit(TEXT_ID),
            dst_bank=pl.lit("tiny"),
            end_to_end_id=pl.lit(planted_id),
        ),
    }


def find_planted_values(contents):
    return {pattern for content in contents for pattern in PLANTED_PATTERNS if pattern in content}


def read_disks(cluster):
    for replica in cluster.replicas:
        yield replica.log_path.read_bytes()
        for path in replica.data_directory.rglob("*"):
            if path.is_file():
                yield path.read_bytes().rstrip(b"\0")


def read_traffic(record):
    yield from map(record.read_content, record.submissions)
    requests = {each.request for each in record.exchanges if each.path == "/v1/mailbox"}
    yield from map(record.read_content, requests)
    for exchange in record.exchanges:
        yield exchange.path.encode() + record.read_content(exchange.reply)


async def test_bank_data_reaches_neither_the_wire_nor_a_coordinator_disk(tmp_path):
    tables = {"small": create_tables(500, TEXT_ID), "large": create_tables(25_000, INTEGER_ID)}
    tables["tiny"] = {name: frame.head(5) for name, frame in tables["small"].items()}
    for bank, frames in tables.items():
        for name, frame in frames.items():
            real_banks.write_table(tmp_path, bank, name, frame)
    accounts = {bank: frames["accounts"] for bank, frames in tables.items()}
    settings = real_banks.create_settings(accounts, round_deadline=1.0, min_contributors=2)

    async with run_cluster(tmp_path, settings) as cluster:
        columns = {"src_bank": "src_bank", "dst_bank": "dst_bank"}
        clients = [real_banks.create_client(tmp_path, bank, columns=columns) for bank in tables]
        async with real_banks.run_clients(cluster, clients) as tasks:
            with pytest.raises(InputError, match="not anonymous"):
                await tasks["tiny"]
            while cluster.observer.latest_version < 4:
                await real_banks.wait_for_commit(cluster, {"large": tasks["large"]})
        assert await cluster.check_promises() == []
        assert find_planted_values(read_disks(cluster)) == set()

    record = cluster.record
    assert find_planted_values(read_traffic(record)) == set()
    assert {each.client for each in record.exchanges if each.path == "/v1/mailbox"} == {
        "small",
        "large",
    }
    sizes = [len(record.read_content(digest)) for digest in record.submissions]
    # The graphs differ by a factor of 50. The scores' decimal digits differ a little.
    assert max(sizes) - min(sizes) <= 256


async def test_search_finds_a_value_that_a_faulty_client_leaks(tmp_path):
    async with run_cluster(tmp_path, create_settings({"bank": 1}, replica_count=1)) as cluster:
        bank = ManualBank(cluster, "bank")
        delta = {name: np.full_like(t, AMOUNT) for name, t in cluster.settings.parameters.items()}
        await bank.send_body(bank.create_body(0, delta=delta).replace(b"bank-1", TEXT_ID.encode()))
        await run_round(cluster, [], 1)
        await cluster.check_promises()
        expected = {TEXT_ID.encode(), struct.pack("<f", AMOUNT)}
        assert expected <= find_planted_values(read_disks(cluster))
        assert expected <= find_planted_values(read_traffic(cluster.record))


async def test_unknown_fields_and_tensors_are_refused_and_not_stored(tmp_path):
    async with run_cluster(tmp_path, create_settings({"bank": 1}, replica_count=1)) as cluster:
        (bank,) = create_banks(cluster)
        field = json.dumps(TEXT_ID).encode() + b":1,"
        edges = {"edges": np.array([AMOUNT], np.float32)}
        bodies = [bank.create_body(0).replace(b'"client_id"', field + b'"client_id"')]
        for start in (b'"report":{', b'"scores":{', b'"validation":{'):
            bodies.append(bank.create_body(0).replace(start, start + field))
        bodies.append(bank.create_body(0, delta=cluster.settings.parameters | edges))
        for body in bodies:
            assert (await bank.send_body(body))["code"] == "invalid"
        await run_round(cluster, [bank], 1)
        assert await cluster.check_promises() == []
        assert find_planted_values(read_disks(cluster)) == set()
