"""Tables in a SeaweedFS server's S3 bucket."""

import os
import socket
import time
import uuid
from contextlib import suppress
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import Mock

import polars as pl
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace
from pyiceberg.catalog import load_catalog

from fedspectra.client.config import load_client_config
from fedspectra.client.readiness import ModelReadiness
from fedspectra.graph.store import GraphStore
from fedspectra.learning.examples.erased_keys import _get_delivery_time
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.model import ModelSpec
from fedspectra.tables import BankSource, list_location, list_parts, parse_url
from fedspectra.tables.sources import iceberg, objects
from tests.support.guides import ingest_documented_source
from tests.support.tables.servers import find_free_ports, run_seaweedfs


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with run_seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as client:
        yield client


class Bank:
    def __init__(self, server, directory):
        self.server, self.prefix = server, f"bank/{uuid.uuid4()}"
        self.write_object("accounts.csv", "account_id\n1\n2\n")
        (directory / "bank.toml").write_text(
            f'[input]\naccounts = "s3://{self.prefix}/accounts.csv"\n'
            f'transfers = "s3://{self.prefix}/transfers/"\n'
        )
        self.source = load_client_config(directory / "bank.toml").source
        self.store = GraphStore(directory / "graphs")

    def write_object(self, name, content):
        with self.server.open_output_stream(f"{self.prefix}/{name}") as stream:
            if isinstance(content, str):
                stream.write(content.encode())
            else:
                content.write_parquet(stream)

    def ingest(self):
        return self.store.ingest(self.source)


@pytest.fixture(params=["downloads", "ranges"])
def bank(server, tmp_path, request, monkeypatch):
    if request.param == "ranges":
        monkeypatch.setattr(objects, "_MAX_DOWNLOADED_BYTES", 0)
    return Bank(server, tmp_path)


def test_parts_of_each_format_are_appended_and_other_objects_are_listed(bank):
    bank.write_object("transfers/amount=5/1.parquet", pl.DataFrame({"src": [1], "dst": 2}))
    bank.write_object("transfers/_temporary/1.csv", "src,dst\n1,2\n")
    assert bank.ingest().has_column("amount")
    assert bank.ingest() is None
    bank.write_object("transfers/amount=6/2 b.csv.gz", "src,dst\n2,1\n")
    bank.write_object("transfers/amount=6/3.jsonl", '{"src": 2, "dst": "1"}\n')
    graph = bank.ingest()
    assert (graph.new_row_start, graph.transfer_count, graph.node_count) == (1, 3, 2)
    (skipped,) = list_location(bank.source.transfers, bank.source).skipped
    assert skipped.name == f"s3://{bank.prefix}/transfers/_temporary/1.csv"


def test_object_that_is_replaced_at_once_with_as_many_bytes_is_read_again(bank):
    for payee, node_count in ((2, 2), (3, 3), (1, 2)):
        bank.write_object("transfers/1.csv", f"src,dst\n1,{payee}\n")
        assert bank.ingest().node_count == node_count


@pytest.mark.parametrize("is_listed", [False, True])
def test_outage_is_reported_and_loses_no_row(bank, monkeypatch, is_listed):
    bank.write_object("transfers/1.csv", "src,dst\n1,2\n")
    bank.ingest()
    bank.write_object("transfers/2.parquet", pl.DataFrame({"src": [2], "dst": 1}))
    endpoint, list_objects = os.environ["AWS_ENDPOINT_URL"], objects.ObjectSource.list_parts
    closed_endpoint = f"http://127.0.0.1:{find_free_ports(1)[0]}"

    def list_before_outage(source):
        patch.setenv("AWS_ENDPOINT_URL", endpoint if is_listed else closed_endpoint)
        listing = list_objects(source)
        patch.setenv("AWS_ENDPOINT_URL", closed_endpoint)
        return listing

    with monkeypatch.context() as patch, suppress(InputError):
        patch.setattr(objects.ObjectSource, "list_parts", list_before_outage)
        bank.ingest()
    assert "cannot" in bank.store.read_problems()[0].message
    assert bank.store.get_latest().transfer_count == 1
    graph = bank.ingest()
    assert (graph.new_row_start, graph.transfer_count) == (1, 2)
    assert not bank.store.read_problems()


def test_delta_table_has_the_rows_of_its_latest_version(bank):
    url, options = f"s3://{bank.prefix}/transfers", {"allow_http": "true"}
    for count in (1, 2):
        rows = pl.DataFrame({"src": [1, 2, 3, 4], "dst": count})
        write_deltalake(url, rows, mode="append", storage_options=options)
        graph = bank.ingest()
    assert (graph.new_row_start, graph.transfer_count) == (4, 8)
    DeltaTable(url, storage_options=options).optimize.compact()
    DeltaTable(url, storage_options=options).delete("src = 1 and dst = 1")
    assert bank.ingest().transfer_count == 7


def test_absent_prefix_is_no_empty_table(bank):
    with pytest.raises(InputError, match="no object has this prefix"):
        list_location(bank.source.transfers, bank.source, may_be_empty=True)


@pytest.mark.parametrize("url", ["s3://key:hid/den@bank/t", "s3://bank/t?X-Amz-Signature=hidden"])
def test_url_with_credentials_is_refused_without_them(server, url):
    with pytest.raises(InputError, match=r"^s3://bank/t: .*no credentials"):
        list_parts(parse_url(url))


def test_copy_is_not_read_after_a_failed_comparison(bank, monkeypatch):
    for name in ("1.csv", "1.csv.gz"):
        bank.write_object(f"transfers/{name}", "src,dst\n1,2\n")
    with monkeypatch.context() as patch, pytest.raises(InputError, match="timeout"):
        patch.setattr(objects.ObjectPart, "_open_object", Mock(side_effect=InputError("timeout")))
        bank.ingest()
    assert bank.ingest().transfer_count == 1


@pytest.fixture(params=["s3", "file"])
def create_iceberg_table(server, tmp_path, request):
    """Return a function that creates a table with the columns of `rows`, and its URL."""
    uri = f"sqlite:///{tmp_path}/catalog.db"
    warehouse = f"s3://bank/{uuid.uuid4()}" if request.param == "s3" else f"file://{tmp_path}"
    properties = {"uri": uri, "s3.endpoint": os.environ["AWS_ENDPOINT_URL"]}
    properties |= {"s3.region": "us-east-1", "s3.resolve-region": "false"}
    query = "&".join(f"{name}={value}" for name, value in properties.items())

    def create_table(name, rows):
        table = catalog.create_table(f"fraud.{name}", rows.to_arrow().schema)
        return table, parse_url(f"iceberg://lake/fraud.{name}?{query}")

    with load_catalog("lake", warehouse=warehouse, **properties) as catalog:
        catalog.create_namespace("fraud")
        yield create_table


def test_iceberg_table_has_the_rows_of_its_current_snapshot(server, tmp_path, create_iceberg_table):
    bank, rows = Bank(server, tmp_path), pl.DataFrame({"src": [1, 2, 3, 4], "dst": 1, "x": 2.5})
    table, url = create_iceberg_table("payments", rows)
    bank.source = replace(bank.source, transfers=url)
    with pytest.raises(InputError, match="no rows yet"):
        bank.ingest()
    for _ in range(2):
        table.append(rows.to_arrow())
        graph = bank.ingest()
    assert (graph.new_row_start, graph.transfer_count) == (4, 8)
    assert not graph.has_column("amount")
    table.transaction().append(rows.to_arrow())  # It writes a file, and is never committed.
    assert bank.ingest() is None
    table.delete("src = 4")
    with table.update_schema() as update:
        update.rename_column("x", "amount")
    graph = bank.ingest()
    assert graph.transfer_count == 6
    assert graph.has_column("amount")


def test_latest_append_to_an_iceberg_table_gives_the_label(server, tmp_path, create_iceberg_table):
    bank = Bank(server, tmp_path)
    bank.write_object("transfers/1.csv", "src,dst\n1,2\n")
    appends = [pl.DataFrame({"account_id": [1], "label": [label]}) for label in (1, 0, 1)]
    table, url = create_iceberg_table("labels", appends[0])
    bank.source = replace(bank.source, labels=url)
    for rows in appends:
        table.append(rows.to_arrow())
        assert bank.ingest().labels[0] == rows["label"][0]
    assert not bank.store.read_problems()


def test_imported_iceberg_file_is_read_by_column_name(server, tmp_path, create_iceberg_table):
    bank, rows = Bank(server, tmp_path), pl.DataFrame({"src": [1, 2], "dst": [2, 3]})
    table, url = create_iceberg_table("payments", rows)
    rows.write_parquet(path := tmp_path / "imported.parquet")
    table.add_files([f"file://{path}"])
    bank.source = replace(bank.source, transfers=url)
    assert bank.ingest().node_count == 3


def test_unreachable_iceberg_catalog_is_reported_without_its_token():
    uri = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    with pytest.raises(InputError, match="cannot read the table") as raised:
        list_parts(parse_url(f"iceberg://lake/fraud.payments?uri={uri}&token=hidden"))
    assert "hidden" not in str(raised.value)


@pytest.mark.xfail(reason="it is read as a correction", raises=AssertionError, strict=True)
def test_compaction_of_a_delta_table_reads_no_row_again(server, tmp_path):
    bank = Bank(server, tmp_path)
    url, options = f"s3://{bank.prefix}/transfers", {"allow_http": "true"}
    for payee in (1, 2):
        rows = pl.DataFrame({"src": [1, 2], "dst": payee})
        write_deltalake(url, rows, mode="append", storage_options=options)
    bank.ingest()
    DeltaTable(url, storage_options=options).optimize.compact()
    graph = bank.ingest()
    assert graph is None or graph.new_row_start == graph.transfer_count


def test_documented_example_of_s3(server, tmp_path):
    (bank := Bank(server, tmp_path)).write_object("transfers/1.csv", "src,dst\n1,2\n")
    graph = ingest_documented_source("s3", tmp_path, {"s3://bank": f"s3://{bank.prefix}"})
    assert (graph.account_count, graph.transfer_count) == (2, 1)


def test_documented_example_of_iceberg(tmp_path, create_iceberg_table):
    replacements, tables = (
        {},
        {"accounts": {"account_id": [1, 2]}, "payments": {"src": 1, "dst": 2}},
    )
    for name, columns in tables.items():
        table, url = create_iceberg_table(name, rows := pl.DataFrame(columns))
        table.append(rows.to_arrow())
        replacements[f"lake/fraud.{name}"] = url.remainder
    graph = ingest_documented_source("iceberg", tmp_path, replacements)
    assert (graph.account_count, graph.transfer_count) == (2, 1)


def test_silent_iceberg_catalog_is_reported(monkeypatch):
    monkeypatch.setattr(iceberg, "_CATALOG_TIMEOUT", 0.2)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        uri = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(InputError, match="has not answered"):
            list_parts(parse_url(f"iceberg://lake/fraud.payments?uri={uri}"))


def ingest_and_compact(bank):
    """Ingest a Delta table of 6 transfers, and then compact its second partition."""
    url, options = f"s3://{bank.prefix}/transfers", {"allow_http": "true"}
    for day in (1, 1, 2):
        rows = pl.DataFrame({"src": [1, 2], "dst": 1, "day": 3 - day})
        write_deltalake(url, rows, mode="append", partition_by="day", storage_options=options)
    bank.ingest()
    DeltaTable(url, storage_options=options).optimize.compact()


def test_outage_after_a_compaction_keeps_the_rows_of_the_replaced_files(bank, monkeypatch):
    ingest_and_compact(bank)
    with monkeypatch.context() as patch, suppress(InputError):
        patch.setattr(objects.dataset, "ParquetFileFormat", Mock(side_effect=OSError("timeout")))
        bank.ingest()
    assert bank.store.get_latest().transfer_count == 6
    assert "cannot read the object" in bank.store.read_problems()[0].message
    assert (bank.ingest().transfer_count, bank.store.read_problems()) == (6, ())


def test_compaction_does_not_renew_the_age_of_the_data(bank, monkeypatch):
    ingest_and_compact(bank)
    delivered_at = bank.store.find_delivery_time()
    monkeypatch.setattr(objects.ObjectPart, "read_write_time", lambda _: float("inf"))
    assert bank.ingest().transfer_count == 6
    assert bank.store.find_delivery_time() == delivered_at


@pytest.mark.parametrize("has_expiry", [False, True])
def test_append_that_is_compacted_before_its_listing_is_a_delivery(tmp_path, has_expiry):
    path, rows = tmp_path / "transfers", pl.DataFrame({"src": [1, 2], "dst": 1})
    pl.DataFrame({"account_id": [1, 2]}).write_parquet(tmp_path / "accounts.parquet")
    source = BankSource(accounts=tmp_path / "accounts.parquet", transfers=path)
    store = GraphStore(tmp_path / "graphs")
    for day in (1, 2):
        write_deltalake(path, rows.with_columns(amount=float(day)), mode="append")
    store.ingest(source)
    delivered_at = store.find_delivery_time()
    time.sleep(0.05)  # Modification times have a coarse resolution.
    write_deltalake(path, rows.with_columns(amount=3.0), mode="append")
    if has_expiry:
        DeltaTable(path).delete("amount = 1")
    DeltaTable(path).optimize.compact()

    graph = store.ingest(source)

    assert store.find_delivery_time() > delivered_at
    # The file also has old rows, so it must not make an erased account a new customer's.
    assert _get_delivery_time(graph, 0) == 0


@pytest.mark.parametrize("earlier_ingests", ["none", "before_append", "after_append"])
@pytest.mark.parametrize("is_remote", [False, True])
def test_compaction_makes_no_erased_account_a_new_customer(
    bank, tmp_path, is_remote, earlier_ingests
):
    location = f"s3://{bank.prefix}/transfers" if is_remote else tmp_path / "delta"
    options = {"allow_http": "true"} if is_remote else None
    pl.DataFrame({"account_id": [1, 2]}).write_parquet(accounts := tmp_path / "ids.parquet")
    source = BankSource(accounts=accounts, transfers=parse_url(location) if is_remote else location)
    store = GraphStore(tmp_path / "compacted")
    for moment in ("before_append", "after_append"):
        rows = pl.DataFrame({"src": [1, 2], "dst": 1})
        write_deltalake(location, rows, mode="append", storage_options=options)
        if moment == earlier_ingests:
            assert _get_delivery_time(store.ingest(source), 0) > 0
    DeltaTable(location, storage_options=options).optimize.compact()

    assert _get_delivery_time(store.ingest(source), 0) == 0


@pytest.mark.xfail(reason="a rewritten file is a delivery", raises=AssertionError, strict=True)
def test_deletion_of_other_rows_makes_no_erased_account_a_new_customer(tmp_path):
    path, store = tmp_path / "transfers", GraphStore(tmp_path / "graphs")
    pl.DataFrame({"account_id": [1, 2]}).write_parquet(tmp_path / "accounts.parquet")
    source = BankSource(accounts=tmp_path / "accounts.parquet", transfers=path)
    write_deltalake(path, pl.DataFrame({"src": [1] * 20 + [2], "dst": 3}))
    store.ingest(source)
    erased_at = store.find_delivery_time()
    time.sleep(0.05)  # Modification times have a coarse resolution.
    DeltaTable(path).delete("src = 2")

    assert _get_delivery_time(store.ingest(source), 0) <= erased_at


def create_corrected_labels(bank, create_iceberg_table):
    """Return an Iceberg table that has cleared account 1, and whose appends `bank` has ingested."""
    bank.write_object("transfers/1.csv", "src,dst\n1,2\n")
    appends = [pl.DataFrame({"account_id": [1], "label": [label]}) for label in (1, 0)]
    table, url = create_iceberg_table("labels", appends[0])
    bank.source = replace(bank.source, labels=url)
    for rows in appends:
        table.append(rows.to_arrow())
        bank.ingest()
    return table


@pytest.mark.parametrize("variant", ["overwrite", "two appends", "expired"])
def test_rewrite_of_an_iceberg_table_reverts_no_label(
    server, tmp_path, create_iceberg_table, variant
):
    table = create_corrected_labels(bank := Bank(server, tmp_path), create_iceberg_table)
    rows = table.scan().to_arrow().sort_by("label")
    with table.transaction() as transaction:
        transaction.overwrite(rows[:1] if variant == "two appends" else rows)
        if variant == "two appends":
            transaction.append(rows[1:])
    if variant == "expired":
        table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    bank.ingest()
    assert bank.store.get_latest().labels[0] == 0


def test_iceberg_append_after_a_separate_deletion_is_no_rewrite(
    server, tmp_path, create_iceberg_table
):
    table = create_corrected_labels(bank := Bank(server, tmp_path), create_iceberg_table)
    table.delete("label = 1")
    table.append(pl.DataFrame({"account_id": [1], "label": [1]}).to_arrow())
    assert (bank.ingest().labels[0], bank.store.read_problems()) == (1, ())


def test_failed_download_does_not_keep_a_feature_missing(bank, tmp_path, monkeypatch):
    bank.write_object("accounts.csv", "account_id,age\n1,30\n2,40\n")
    readiness, model = ModelReadiness(tmp_path), ModelSpec(feature_names=("age",))
    graph = SimpleNamespace(feature_names=())
    with monkeypatch.context() as patch:
        patch.setattr(objects.ObjectPart, "open", Mock(side_effect=OSError("timeout")))
        assert "timeout" in readiness.find_model_problem(model, bank.source, graph)
    assert readiness.find_model_problem(model, bank.source, graph) is None
