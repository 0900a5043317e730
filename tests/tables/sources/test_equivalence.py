"""One random table gives the same graph through every format and source, in any parts."""

import json
import random
import re
from contextlib import closing
from datetime import UTC, datetime
from itertools import pairwise

import numpy as np
import polars as pl
import psycopg
import pytest
from deltalake import write_deltalake
from pyiceberg.catalog import load_catalog

from fedspectra import api
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import BankSource, TableOptions, list_location, parse_url
from tests.support.tables.kafka import MockCluster
from tests.support.tables.servers import create_postgresql

OPTIONS = {
    "decimal_separator": ",",
    "features": ("balance", *(f"country#{bit}" for bit in range(8))),
    "settle_seconds": 0,
}
SQL_TYPES = {pl.Int64: "bigint", pl.String: "text", pl.Datetime: "timestamptz"}


def generate_tables(generator):
    def draw_sparse(draw_value, count):
        """Return values with runs of nulls, so that whole parts lack them."""
        runs = [generator.random() < 0.6 for _ in range(count // 5)] + [True]
        return [draw_value() if runs[index // 5] else None for index in range(count)]

    def draw_number():
        return generator.randrange(-99, 99_999) / generator.choice([1, 8, 1000])

    ids = [generator.choice([1000, 2**60]) + 7 * index for index in range(21)]
    accounts = {
        "account_id": ids,
        "label": draw_sparse(lambda: generator.randrange(2), 21),
        "balance": draw_sparse(draw_number, 21),
        "country": draw_sparse(lambda: generator.choice(["DE", "FR", 'a,"b']), 21),
    }
    transfers = {
        "src": generator.choices(ids, k=41),
        "dst": draw_sparse(lambda: generator.choice([*ids, 5]), 41),
        "amount": draw_sparse(draw_number, 41),
        "timestamp": [datetime.fromtimestamp(1_767_225_600 + 97 * i, UTC) for i in range(41)],
        "transfer_id": draw_sparse(lambda: generator.randrange(1, 10**9), 41),
    }
    return {"accounts": pl.DataFrame(accounts), "transfers": pl.DataFrame(transfers)}


class Writer:
    """Each `write_` method adds the part `rows` to the table `name`, and returns its location."""

    def __init__(self, generator, directory, database_url, cluster):
        self.generator, self.directory = generator, directory
        self.database_url, self.cluster = database_url, cluster
        self.suffix, self.numeric_type = directory.name, generator.choice(["(12, 3)", ""])

    def spell_name(self, name):
        return self.generator.choice([str.lower, str.upper, str.title])(name)

    def create_path(self, name):
        (directory := self.directory / name).mkdir(exist_ok=True)
        return directory / f"part-{len([*directory.iterdir()])}"

    def create_records(self, rows):
        def encode_value(value):
            if isinstance(value, float) and self.generator.random() < 0.1:
                return str(value).replace(".", ",")
            return value.isoformat() if isinstance(value, datetime) else value

        return [
            {self.spell_name(k): encode_value(v) for k, v in row.items() if v is not None}
            for row in rows.to_dicts()
        ]

    def write_csv(self, name, rows):
        path = self.create_path(name)
        rows.rename(self.spell_name).write_csv(path, separator=";", decimal_comma=True)
        return path.parent

    def write_parquet(self, name, rows):
        rows.rename(self.spell_name).write_parquet(path := self.create_path(name))
        return path.parent

    def write_json(self, name, rows):
        path = self.create_path(name)
        path.write_text("\n".join(map(json.dumps, self.create_records(rows))))
        return path.parent

    def write_mixed(self, name, rows):
        writers = [self.write_csv, self.write_parquet, self.write_json]
        return self.generator.choice(writers)(name, rows)

    def write_delta(self, name, rows):
        write_deltalake(self.directory / name, rows, mode="append")
        return self.directory / name

    def write_iceberg(self, name, rows):
        uri = f"sqlite:///{self.directory}/catalog.db"
        with load_catalog("lake", uri=uri, warehouse=f"file://{self.directory}") as catalog:
            catalog.create_namespace_if_not_exists("bank")
            table = rows.to_arrow(compat_level=pl.CompatLevel.oldest())
            catalog.create_table_if_not_exists(f"bank.{name}", table.schema).append(table)
        return parse_url(f"iceberg://lake/bank.{name}?uri={uri}")

    def write_kafka(self, name, rows):
        self.cluster.send_records(topic := name + self.suffix, self.create_records(rows))
        return self.update_spool(f"kafka://{self.cluster.address}/{topic}?")

    def write_postgresql(self, name, rows):
        table, numeric = (name + self.suffix).lower(), f"numeric{self.numeric_type}"
        types = (f"{n} {SQL_TYPES.get(type(dtype), numeric)}" for n, dtype in rows.schema.items())
        with psycopg.connect(self.database_url) as connection:
            connection.execute(f"CREATE TABLE IF NOT EXISTS {table} ({', '.join(types)}, n serial)")
            query = f"COPY {table} ({', '.join(rows.columns)}) FROM STDIN (FORMAT csv)"
            with connection.cursor().copy(query) as copy:
                copy.write(rows.write_csv(include_header=False))
        return self.update_spool(f"{self.database_url}?table={table}&cursor=n&")

    def update_spool(self, text):
        url = parse_url(f"{text}interval_seconds=0", self.directory / "spool")
        list_location(url, TableOptions(), may_be_empty=True)
        return url

    def write_tables(self, kind, tables):
        locations = {}
        for name, rows in tables.items():
            stops = sorted(self.generator.sample(range(1, len(rows)), 3))
            for start, stop in pairwise([0, *stops, len(rows)]):
                locations[name] = getattr(self, f"write_{kind}")(name, rows[start:stop])
        return BankSource(**locations, **OPTIONS, is_final=True)


@pytest.fixture(scope="module")
def servers():
    with (
        create_postgresql() as run_instance,
        run_instance() as url,
        closing(MockCluster()) as cluster,
    ):
        yield f"{url}/postgres", cluster


def describe_graph(graph):
    transfers = graph.read_transfers(np.arange(graph.row_count))
    return {
        "ids": graph.read_account_ids().cast(pl.String).to_list(),
        "labels": graph.labels,
        "features": graph.features,
        "src": graph.node_keys[transfers.src],
        "dst": graph.node_keys[transfers.dst],
        **{name: getattr(transfers, name) for name in ("amount", "timestamp", "transfer_key")},
    }


KINDS = ["csv", "parquet", "json", "mixed", "delta", "iceberg", "kafka", "postgresql"]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("kind", KINDS)
def test_every_source_gives_the_graph_of_the_typed_frames(servers, tmp_path, kind, seed):
    tables = generate_tables(generator := random.Random(seed))
    source = Writer(generator, tmp_path, *servers).write_tables(kind, tables)
    expected = describe_graph(api.build_graph(**tables, options=TableOptions(**OPTIONS)))
    assert np.array_equal(expected["amount"], tables["transfers"]["amount"].cast(pl.Float32), True)
    np.testing.assert_equal(describe_graph(GraphStore(tmp_path / "store").ingest(source)), expected)


@pytest.mark.parametrize("kind", KINDS)
def test_every_source_names_the_column_and_the_value_of_an_invalid_row(servers, tmp_path, kind):
    tables = generate_tables(generator := random.Random(0))
    labels = tables["accounts"]["label"].cast(pl.String).scatter(12, "suspect")
    tables["accounts"] = tables["accounts"].with_columns(labels)
    source = Writer(generator, tmp_path, *servers).write_tables(kind, tables)
    pattern = r"column \"(?i:label)\", data row \d+: 'suspect' is not a label"
    if kind in ("kafka", "postgresql"):
        assert GraphStore(tmp_path / "store").ingest(source).account_count == 20
        ((name, reason),) = list_location(source.accounts, source).skipped
        assert re.search(pattern, reason)
        assert re.match(f"1 (rows|records) of {kind}://", name)
    else:
        with pytest.raises(InputError, match=f"{tmp_path}.*: {pattern}"):
            GraphStore(tmp_path / "store").ingest(source)
