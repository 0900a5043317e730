"""Tables in a real PostgreSQL server."""

import os
import random
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import polars as pl
import psycopg
import pytest

from fedspectra.cli.erasure import erase_accounts
from fedspectra.client.config import load_client_config
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, iter_transfers, list_location, list_parts, parse_url
from fedspectra.tables.reader import iter_account_batches, read_accounts
from fedspectra.tables.sources import postgresql_table, spool
from tests.support.guides import ingest_documented_source
from tests.support.tables.files import read_visible_values
from tests.support.tables.servers import create_postgresql


@pytest.fixture(scope="module")
def server_url():
    with create_postgresql() as run_instance, run_instance() as url:
        yield url


class Database:
    def __init__(self, url, directory):
        self.url, self.directory = url, directory

    def execute(self, query):
        with psycopg.connect(self.url, autocommit=True) as connection:
            result = connection.execute(query)
            return result.fetchall() if result.description else None

    def list_parts(self, query):
        return list_parts(parse_url(f"{self.url}?interval_seconds=0&{query}", self.directory))

    def read_ids(self, query="table=payments&cursor=id"):
        return sorted(read_visible_values(self.list_parts(query), "id"))


@pytest.fixture
def database(server_url, tmp_path):
    name = f"bank_{uuid.uuid4().hex}"
    Database(f"{server_url}/postgres", None).execute(f"CREATE DATABASE {name}")
    database = Database(f"{server_url}/{name}", tmp_path / "spool")
    database.execute(
        "CREATE TABLE payments (id bigserial, src text DEFAULT '1', dst text DEFAULT '2', amount "
        "numeric(9, 3) DEFAULT 1.125, timestamp timestamptz(6) DEFAULT now(), memo text DEFAULT "
        "E'a,\"\\n'); CREATE VIEW recent AS SELECT * FROM payments"
    )
    return database


INSERT = "INSERT INTO payments DEFAULT VALUES"


@pytest.mark.parametrize(
    "query", ["table=payments&cursor=id", "table=public.recent&cursor=timestamp"]
)
def test_row_that_commits_after_a_later_one_is_read_by_the_next_update(database, query):
    for _ in range(6):
        database.execute(INSERT)
        database.read_ids(query)
    with psycopg.connect(database.url) as slow:
        slow.execute(INSERT)
        database.execute(INSERT)
        assert database.read_ids(query)[-2:] == [6, 8]
        earlier_parts = database.list_parts(query)
    assert database.read_ids(query) == [*range(1, 9)]
    assert database.list_parts(query)[:-1] == earlier_parts


@pytest.mark.parametrize("deleted_ids", ["1", "2", "1, 3", "1, 2, 3, 4, 5, 6, 7"])
@pytest.mark.parametrize(
    ("time_type", "value"),
    [
        ("timestamptz", "to_timestamp(1.7e9 + id)"),
        ("date", "'2026-01-01'::date + id::int"),
        ("text", "to_char(to_timestamp(1.7e9 + id * 9e5), 'YYYY-MM-DD')"),
        ("bigint", "1.7e9 + id"),
        ("float8", "1.7e9 + id"),
        ("numeric(14, 2)", "1.7e9 + id"),
    ],
)
def test_reloaded_rows_are_spooled_once(database, time_type, value, deleted_ids):
    database.execute(f'CREATE TABLE rows (id bigserial, src int, dst int, "Timestamp" {time_type})')
    query = "table=rows&cursor=id"
    for _ in range(7):
        database.execute(
            "INSERT INTO rows (src, dst) VALUES (1, 2); "
            f'UPDATE rows SET "Timestamp" = {value} WHERE "Timestamp" IS NULL'
        )
        database.list_parts(query)
    database.execute(
        f"WITH deleted AS (DELETE FROM rows WHERE id IN ({deleted_ids}) RETURNING *) "
        'INSERT INTO rows (src, dst, "Timestamp") SELECT src, dst, "Timestamp" FROM deleted'
    )
    assert database.read_ids(query) == sorted(i for (i,) in database.execute("SELECT id FROM rows"))


def test_expired_rows_do_not_rewrite_a_part_at_each_update(database):
    for _ in range(6):
        database.execute(f"{INSERT}; {INSERT}")
        parts = database.list_parts("table=payments&cursor=id")
    database.execute(f"DELETE FROM payments WHERE id = 1; {INSERT}")
    assert database.list_parts("table=payments&cursor=id")[:-1] == parts


@pytest.mark.xfail(
    reason="a row that returns with another timestamp leaves only by the refresh",
    raises=AssertionError,
    strict=True,
)
def test_row_that_a_transaction_deletes_and_inserts_is_spooled_once(database):
    for _ in range(6):
        database.execute(INSERT)
        database.read_ids()
    database.execute(f"DELETE FROM payments WHERE id = 2; {INSERT}")
    assert database.read_ids() == [1, 3, 4, 5, 6, 7]


@pytest.mark.parametrize("seed", range(6))
def test_spool_equals_the_table_after_any_writes_and_interruptions(database, monkeypatch, seed):
    generator, query = (
        random.Random(seed),
        f"table=payments&cursor={['id', 'timestamp', ''][seed % 3]}",
    )
    monkeypatch.setattr(postgresql_table, "_BATCH_BYTES", 100)

    def interrupt_commit(*arguments):
        raise KeyboardInterrupt

    with psycopg.connect(database.url) as slow:
        for _ in range(60):
            row = f"id = {generator.randrange(60)}"
            slow.execute(INSERT) if generator.random() < 0.9 else slow.commit()
            statements = [f"{INSERT}; {INSERT}; {INSERT}", f"DELETE FROM payments WHERE {row}"]
            statements += [f"INSERT INTO payments SELECT * FROM payments WHERE {row}"]
            statements += [f"UPDATE payments SET dst = '3' WHERE {row}"]
            database.execute(generator.choice(statements))
            if generator.random() < 0.7:
                database.list_parts(query)
                continue
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(spool, "write_record", interrupt_commit)
                database.list_parts(query)
    parts = database.list_parts(f"{query}&refresh_seconds=1e-6")
    actual = pl.read_parquet([part.path for part in parts])["id", "dst"].rows()
    assert sorted(actual) == sorted(database.execute("SELECT id, dst FROM payments"))


def test_ingest_appends_new_rows_and_keeps_its_rows_during_an_outage(
    database, server_url, tmp_path
):
    database.execute(
        f"CREATE TABLE accounts AS SELECT generate_series(1, 2) account_id, true AS label; {INSERT}"
    )
    (tmp_path / "bank.toml").write_text(
        f'[input]\naccounts = "{database.url}?table=accounts&interval_seconds=0"\n'
        f'transfers = "{database.url}?table=payments&cursor=id&interval_seconds=0"\n'
    )
    source, store = (
        load_client_config(tmp_path / "bank.toml").source,
        GraphStore(tmp_path / "graphs"),
    )
    assert store.ingest(source).node_count == 2
    assert store.ingest(source) is None
    database.execute(INSERT)
    alter = f"ALTER DATABASE {database.url.rpartition('/')[2]} ALLOW_CONNECTIONS"
    Database(f"{server_url}/postgres", None).execute(f"{alter} false")
    with pytest.raises(InputError, match="cannot read the table"):
        store.ingest(source)
    Database(f"{server_url}/postgres", None).execute(f"{alter} true")
    database.execute("UPDATE accounts SET label = false WHERE account_id = 2")
    graph = store.ingest(source)
    assert (graph.new_row_start, graph.transfer_count, graph.labels.tolist()) == (1, 2, [1, 0])
    assert len([*tmp_path.glob("state/spool/*/*.parquet")]) == 3


def test_each_committed_row_is_read_once_after_a_server_crash_during_a_read(tmp_path, monkeypatch):
    monkeypatch.setattr(postgresql_table, "_BATCH_BYTES", 1 << 20)
    insert = "INSERT INTO payments SELECT generate_series({}, {}), repeat('x', 1000)".format
    with create_postgresql() as run_instance, ExitStack() as server:
        database = Database(f"{server.enter_context(run_instance())}/postgres", tmp_path)
        database.execute(f"CREATE TABLE payments (id bigint, memo text); {insert(1, 3)}")
        (first_part,) = database.list_parts("table=payments&cursor=id")
        database.execute(insert(4, 60_000))  # More than the sockets buffer.
        add_part = spool.Spool.add_part

        def add_part_and_stop_server(*arguments):
            add_part(*arguments)
            server.close()

        with closing(psycopg.connect(database.url)) as uncommitted, monkeypatch.context() as patch:
            uncommitted.execute(insert(70_000, 70_000))
            patch.setattr(spool.Spool, "add_part", add_part_and_stop_server)
            for _ in range(2):  # The first read is interrupted, and the second cannot connect.
                with pytest.raises(InputError, match="cannot read the table"):
                    database.read_ids()
        server.enter_context(run_instance())
        database.execute(insert(60_001, 60_001))
        assert database.read_ids() == [*range(1, 60_002)]
        assert database.list_parts("table=payments&cursor=id")[0] == first_part


@pytest.mark.parametrize("cursor", ["id", ""])
def test_malformed_rows_are_counted_until_they_are_corrected(database, cursor):
    database.execute("; ".join([INSERT] * 9))
    database.execute("UPDATE payments SET src = NULL, dst = NULL WHERE id IN (3, 9)")
    query = f"table=payments&cursor={cursor}&refresh_seconds=1e-6"
    url = parse_url(f"{database.url}?interval_seconds=0&{query}", database.directory)
    for malformed_ids in ([3, 9], [3, 9], [9], []):
        condition = f"id <> ALL(ARRAY{malformed_ids}::int[])"
        database.execute(f"UPDATE payments SET src = '1', dst = '2' WHERE {condition}")
        assert database.read_ids(query) == [i for i in range(1, 10) if i not in malformed_ids]
        skipped = list_location(url, TableOptions()).skipped
        assert sum(int(name.split()[0]) for name, _ in skipped) == len(malformed_ids)
        assert all('column "src"' in reason for _, reason in skipped), skipped


def test_malformed_row_is_read_once_the_options_fit_it(database, tmp_path):
    database.execute(
        f"{INSERT}; CREATE TABLE accounts AS SELECT * FROM (VALUES (1, '0'), (2, '1'), (3, '0'), "
        "(4, '0'), (5, 'mule'), (6, '0'), (7, 'other')) AS t (account_id, label)"
    )
    store = GraphStore(tmp_path / "graphs")
    for option, account_count in (("", 5), ("label_values = { mule = 1 }", 6)):
        (tmp_path / "bank.toml").write_text(
            f'[input]\naccounts = "{database.url}?table=accounts&interval_seconds=0"\n'
            f'transfers = "{database.url}?table=payments&cursor=id"\n{option}'
        )
        graph = store.ingest(load_client_config(tmp_path / "bank.toml").source)
        assert (graph.account_count, store.read_problems()) == (account_count, ())


def test_lost_part_or_new_column_rebuilds_the_spool(database):
    database.execute(INSERT)
    database.list_parts("table=payments&cursor=id")[0].path.unlink()
    assert database.read_ids() == [1]
    database.execute(f"ALTER TABLE payments ADD channel text; {INSERT}")
    assert database.read_ids() == [1, 2]


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ('table=payments"; DROP TABLE payments', "does not exist"),
        ("table=payments&cursor=memo", "not an integer or timestamp"),
        ("table=payments&cursor=batch", "is null in a row"),
        ("cursor=id", "invalid URL"),
        ("table=payments;password=hidden", "^(?!.*hidden).*invalid URL"),
        ("table=payments&curser=id", "invalid URL"),
    ],
)
def test_invalid_setting_is_named(database, query, message):
    database.execute(f"ALTER TABLE payments ADD batch int; {INSERT}")
    with pytest.raises(InputError, match=message):
        database.list_parts(query)


@pytest.mark.parametrize("password", ["xyzzy", "xy@zzy", "xy/zzy", "xy?zzy", "xy%zzy", "xy zzy"])
def test_error_has_no_password(database, password):
    url = database.url.replace("postgres@", f"nobody:{password}@")
    with pytest.raises(InputError) as error:
        list_parts(parse_url(f"{url}?table=payments", database.directory))
    assert "zzy" not in str(error.value)
    assert error.value.__suppress_context__


def test_documented_example(database, tmp_path):
    database.execute(
        f"{INSERT}; CREATE TABLE accounts AS SELECT generate_series(1, 3) AS account_id; "
        "CREATE SCHEMA fraud; CREATE VIEW fraud.recent_payments AS SELECT * FROM payments"
    )
    replacements = {"postgresql://reader@db/core": database.url}
    graph = ingest_documented_source("postgresql", tmp_path, replacements)
    assert (graph.account_count, graph.transfer_count) == (3, 1)


def test_error_has_no_user(database):
    url = database.url.replace("postgres@", "fraud%20reader@")
    with pytest.raises(InputError, match="does not exist") as error:
        list_parts(parse_url(f"{url}?table=payments", database.directory))
    assert "fraud" not in str(error.value)


def create_sibling_queries(database):
    """Return two queries that select the ids 1 and 2 from two tables of the same name."""
    database.execute(
        f"{INSERT}; CREATE SCHEMA cards; CREATE TABLE cards.payments (LIKE payments INCLUDING ALL);"
        "INSERT INTO cards.payments DEFAULT VALUES"
    )
    query = "table=payments&cursor=id&interval_seconds=300&options=-csearch_path%3D"
    return f"{query}public", f"{query}cards"


def test_urls_that_differ_in_a_parameter_have_separate_spools(database):
    first, second = create_sibling_queries(database)
    assert (database.read_ids(first), database.read_ids(second)) == ([1], [2])
    same_source = f"{second}&sslmode=disable&password=rotated"
    assert database.list_parts(same_source) == database.list_parts(second)


@pytest.mark.parametrize("step", [1, -1])
def test_spool_of_release_0_4_is_kept_and_gets_the_rows_of_its_source(database, step):
    queries = create_sibling_queries(database)
    (part,) = database.list_parts(queries[0])
    with spool.lock_spool_directory(part.path.parent) as stored:
        rows = stored.read_part(part.relative_name)
        stored.write_part(part.relative_name, rows.cast({"amount": pl.String}))
        stored.record.schema = re.sub(r"Decimal\(.*?\)", "'numeric'", stored.record.schema)
        stored.record.identity = ""
        stored.commit()
    assert [database.read_ids(query) for query in queries[::step]] == [[1], [2]][::step]
    if step == 1:
        assert [each.name for each in database.list_parts(queries[0])] == [part.name]
        assert pl.read_parquet(part.path).equals(rows)


@pytest.mark.parametrize("kind", ["numeric(12, 3)", "numeric", "numeric(60, 3)", "float8"])
def test_decimal_separator_does_not_apply_to_typed_numbers(database, kind):
    database.execute(
        f"CREATE TABLE t (memo text, src {kind}, dst {kind}, amount {kind}); INSERT INTO t VALUES "
        "('x^', 7.000, 8, 10.250), ('', 7, 8, -0.125), ('', 7, 8, 1234.5), ('', 7, 8, 'NaN')"
    )
    url = parse_url(f"{database.url}?table=t", database.directory)
    rows = pl.concat(iter_transfers(url, TableOptions(decimal_separator=",")))
    assert rows["amount"].fill_nan(None).to_list() == [10.25, -0.125, 1234.5, None]
    assert rows["src"].cast(pl.String).to_list() == ["7"] * 4


def test_malformed_row_is_found_once_the_columns_are_mapped(database):
    database.execute(f"{INSERT}; {INSERT}; INSERT INTO payments (src, dst) VALUES (NULL, NULL)")
    database.execute("ALTER TABLE payments RENAME src TO payer")
    url = parse_url(f"{database.url}?table=payments&cursor=id", database.directory)
    with pytest.raises(InputError, match='"src" not found'):
        [*iter_transfers(url, TableOptions())]
    assert len(pl.concat(iter_transfers(url, TableOptions(columns={"src": "payer"})))) == 2


def test_late_commit_is_read_although_another_row_is_deleted(database):
    database.execute(INSERT)
    with psycopg.connect(database.url) as slow:
        slow.execute(f"{INSERT}; DELETE FROM payments WHERE id = 1")
        database.execute(INSERT)
        assert database.read_ids() == [1, 3]
    assert database.read_ids() == [2, 3]


@pytest.mark.parametrize("table", ["payments", "recent"])
def test_table_that_a_transaction_reloads_is_never_read_as_empty(database, table):
    database.execute(INSERT)
    with ThreadPoolExecutor(1) as pool:
        with psycopg.connect(database.url) as job:
            job.execute("TRUNCATE payments; INSERT INTO payments (id) VALUES (1)")
            ids = pool.submit(database.read_ids, f"table={table}")
            while not ids.done() and not database.execute(
                "SELECT 1 FROM pg_locks WHERE NOT granted"
            ):
                pass
        assert ids.result() == [1]


def test_materialized_view_is_read(database):
    database.execute(f"{INSERT}; CREATE MATERIALIZED VIEW stored AS SELECT * FROM payments")
    assert database.read_ids("table=stored") == [1]


@pytest.mark.parametrize("table", ["payments", "recent"])
def test_table_whose_cursor_starts_again_is_not_mixed_with_its_old_rows(database, table):
    query = f"table={table}&cursor=id"
    for _ in range(6):
        database.execute(INSERT)
        database.read_ids(query)
    database.execute(f"TRUNCATE payments RESTART IDENTITY; {INSERT}; UPDATE payments SET dst = '3'")
    assert read_visible_values(database.list_parts(query), "dst") == ["3"]


def test_erasure_empties_the_spool_of_a_former_url(database, tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.cli.erasure.configure_logging", lambda *_: None)
    database.execute(INSERT)
    (tmp_path / "accounts.csv").write_text("account_id\n1\n2\n")
    paths = []
    for table in ("payments", "recent"):
        (tmp_path / "bank.toml").write_text(
            f'[input]\naccounts = "accounts.csv"\ntransfers = "{database.url}?table={table}"\n'
        )
        source = load_client_config(tmp_path / "bank.toml").source
        paths += [part.path for part in list_parts(source.transfers, source)]
    erase_accounts(tmp_path / "bank.toml", ["1"])
    assert [path.exists() for path in paths] == [False, True]


@pytest.mark.parametrize(
    "query", ["table=payments", "table=payments&cursor=id&refresh_seconds=1e-9"]
)
def test_only_new_rows_advance_the_write_time(database, query):
    def read_write_time():
        return max(part.read_write_time() for part in database.list_parts(query))

    for _ in range(3):
        database.execute(INSERT)
    for part in database.list_parts(query):
        os.utime(part.path, (1000, 1000))
    database.execute("DELETE FROM payments WHERE id = 1")
    assert (round(read_write_time()), database.read_ids(query)) == (1000, [2, 3])
    database.execute(f"DELETE FROM payments; {INSERT}")
    assert read_write_time() > 2000


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(["t", "f"], id="release 0.4"),
        pytest.param(
            [True, False],
            id="Parquet boolean",
            marks=pytest.mark.xfail(
                reason="trained models and stored examples have the codes of t and f",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_boolean_has_the_category_codes_of_other_sources(database, tmp_path, values):
    database.execute(
        "CREATE TABLE accounts (account_id int, x bool); "
        "INSERT INTO accounts VALUES (1, true), (2, false)"
    )
    pl.DataFrame({"account_id": [1, 2], "x": values}).write_parquet(path := tmp_path / "a.parquet")
    options = TableOptions(features=tuple(f"x#{index}" for index in range(8)))
    actual = pl.concat(iter_account_batches(database.list_parts("table=accounts"), options))
    assert actual.rows() == read_accounts(path, options).rows()
