"""A first read of each source beside its library: `python -m benchmarks.sources [--quick]`.

Each starts from the address. "library" ends with all rows as typed columns. "read" also validates
them, and spools those of a database or a topic durably. "ingest" also builds and stores the graph.
The servers run on loopback.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path

import polars as pl
import psycopg
import pyarrow.dataset
from confluent_kafka import Consumer, Producer, TopicPartition

from benchmarks.many_parts import create_part
from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource, TableOptions, iter_transfers, parse_url
from fedspectra.tables.sources import objects
from tests.support.tables.servers import create_postgresql, run_seaweedfs

ACCOUNT_COUNT = 1_000_000
RUN_COUNT = 3
Reader = Callable[[], int]
"""Reads a table for the first time, and returns its row count."""


def create_rows(row_count: int) -> pl.DataFrame:
    return create_part(0, row_count, ACCOUNT_COUNT)


def read_source(url: str) -> int:
    with tempfile.TemporaryDirectory() as spool:
        return sum(map(len, iter_transfers(parse_url(url, Path(spool)), TableOptions())))


def ingest_source(url: str) -> int:
    with tempfile.TemporaryDirectory() as name:
        pl.DataFrame({"account_id": range(1000)}).write_parquet(accounts := Path(name, "accounts"))
        source = BankSource(accounts=accounts, transfers=parse_url(url, Path(name, "spool")))
        return GraphStore(Path(name, "graphs")).ingest(source).transfer_count


@contextmanager
def create_bucket(part_count: int, row_count: int) -> Iterator[tuple[Reader, str]]:
    def read_dataset() -> int:
        return len(pyarrow.dataset.dataset("bank/payments", filesystem=client).to_table())

    with tempfile.TemporaryDirectory() as directory, run_seaweedfs(Path(directory)) as client:
        for index in range(part_count):
            with client.open_output_stream(f"bank/payments/{index:05}.parquet") as stream:
                create_part(index, row_count, ACCOUNT_COUNT).write_parquet(stream)
        yield read_dataset, "s3://bank/payments"


@contextmanager
def create_database(row_count: int) -> Iterator[tuple[Reader, str]]:
    def copy_rows() -> int:
        content, query = bytearray(), "COPY payments TO STDOUT (FORMAT csv, HEADER)"
        with psycopg.connect(url) as connection, connection.cursor().copy(query) as rows:
            for row in rows:
                content += row
        return len(pl.read_csv(bytes(content), try_parse_dates=True))

    with create_postgresql() as run_instance, run_instance() as server_url:
        with psycopg.connect(url := f"{server_url}/postgres") as connection:
            connection.execute(
                "CREATE TABLE payments (id bigint PRIMARY KEY, src bigint, dst bigint, "
                "amount numeric(12, 2), timestamp timestamp)"
            )
            with connection.cursor().copy("COPY payments FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(create_rows(row_count).with_row_index("id").write_csv())
        yield copy_rows, f"{url}?table=payments&cursor=id"


@contextmanager
def create_topic(row_count: int) -> Iterator[tuple[Reader, str]]:
    def consume_records() -> int:
        values: list[bytes] = []
        properties = {"bootstrap.servers": address, "group.id": "benchmark", "log_level": 0}
        properties |= {"fetch.queue.backoff.ms": 10, "fetch.wait.max.ms": 10}
        with closing(Consumer(properties)) as consumer:
            partitions = consumer.list_topics("payments").topics["payments"].partitions
            consumer.assign([TopicPartition("payments", index, 0) for index in partitions])
            while (count := min(row_count - len(values), 10_000)) > 0:
                values += [message.value() for message in consumer.consume(count, 0.05)]
        return len(
            pl.read_ndjson(b"\n".join(values)).with_columns(pl.col("timestamp").str.to_datetime())
        )

    producer = Producer({"test.mock.num.brokers": 1, "log_level": 0, "compression.type": "lz4"})
    (broker,) = producer.list_topics(timeout=30).brokers.values()
    address = f"{broker.host}:{broker.port}"
    for index, line in enumerate(create_rows(row_count).write_ndjson().splitlines()):
        producer.produce("payments", line, partition=index % 4)
        if index % 50_000 == 0:
            producer.flush()
    producer.flush()
    yield consume_records, f"kafka://{address}/payments"


def compare_readers(read_with_library: Reader, url: str) -> dict:
    """Return the seconds of each run of each reader. They alternate, after one warm-up."""
    readers = {
        "library": read_with_library,
        "read": partial(read_source, url),
        "ingest": partial(ingest_source, url),
    }
    seconds: dict[str, list[float]] = {name: [] for name in readers}
    row_counts = set()
    for _ in range(RUN_COUNT + 1):
        for name, read_rows in readers.items():
            objects._downloads = objects._DownloadCache()
            start = time.perf_counter()
            row_counts.add(read_rows())
            seconds[name].append(round(time.perf_counter() - start, 3))
    (row_count,) = row_counts
    return {"rows": row_count} | {name: times[1:] for name, times in seconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--only", default="", help="the start of the cases' names")
    arguments = parser.parse_args()
    divisor = 20 if arguments.quick else 1
    cases = {
        "s3, large parts": create_bucket(100 // divisor, 75_000),
        "s3, small parts": create_bucket(1_000 // divisor, 200),
        "postgresql": create_database(2_000_000 // divisor),
        # The mock cluster keeps only 5 MB of each partition.
        "kafka": create_topic(360_000 // divisor),
    }
    for name, table in cases.items():
        if name.startswith(arguments.only):
            with table as (read_with_library, url):
                result = compare_readers(read_with_library, url)
            print(json.dumps({"case": name} | result), flush=True)


if __name__ == "__main__":
    main()
