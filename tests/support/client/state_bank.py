"""A bank with every kind of irreplaceable state, whose machines run in the test's process."""

import asyncio
import json
import time
from contextlib import suppress
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import numpy as np
import polars as pl
from confluent_kafka import Producer
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.client.config import load_client_config
from fedspectra.client.erasures import apply_erasures
from fedspectra.client.examples import open_example_store
from fedspectra.client.feed import FeedObserver
from fedspectra.client.health import Health
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.serving.reply_log import append_line
from fedspectra.client.standby.exchange import DirectiveExchange
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import compute_node_keys
from tests.support.client.examples import create_version
from tests.support.learning.examples.streams import MODEL, get_time

ACCOUNT_COUNT = 200


class StateBank:
    """Transfers come from a topic, and accounts and labels from files."""

    def __init__(self, directory, monkeypatch):
        self.directory, self.day, self.generator = directory, 0, np.random.default_rng(0)
        self.producer = Producer({"test.mock.num.brokers": 1, "log_level": 0})
        (broker,) = self.producer.list_topics(timeout=30).brokers.values()
        self.url = f"kafka://{broker.host}:{broker.port}/payments?interval_seconds=0"
        self.replica_record, self.version_time = b"", time.time()
        """What the replicas store for the bank, and the time of their latest version."""
        for module in ("derived_data", "erasures", "standby.exchange"):
            name = f"fedspectra.client.{module}.read_version_time"
            monkeypatch.setattr(name, lambda _: self.commit_version())
        monkeypatch.setattr("fedspectra.cli.erasure.configure_logging", lambda _: None)
        addresses = allocate_local_addresses(1)
        create_consortium(directory, create_version().policy, {}, addresses, {"bank": 400})
        features = dict.fromkeys(MODEL.feature_names, pl.col("account_id").sin())
        accounts = pl.DataFrame({"account_id": range(ACCOUNT_COUNT)}).with_columns(**features)
        accounts.write_parquet(directory / "accounts.parquet")
        (directory / "labels").mkdir()
        self.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[0])

    def deliver_week(self, account_ids, fraud_ids=()):
        """Send two transfers of each of `account_ids`, and label `fraud_ids` at the week's end."""
        src = np.tile([*account_ids], 2)
        times = np.linspace(get_time(self.day), get_time(self.day + 7), len(src)).astype(int)
        rows = pl.DataFrame(
            {"src": src, "dst": np.roll(src, 1 + self.day // 7), "timestamp": times}
        )
        self.day += 7
        for row in rows.to_dicts():
            self.producer.produce("payments", json.dumps(row), partition=0)
        assert self.producer.flush(30) == 0
        if fraud_ids:
            labels = {"account_id": fraud_ids, "label": 1, "labelled_at": int(get_time(self.day))}
            pl.DataFrame(labels).write_parquet(self.directory / f"labels/{self.day:03}.parquet")

    def commit_version(self):
        self.version_time += 1e-6
        return self.version_time

    async def request_record(self, method, path, body=b""):
        if method == "POST":
            self.replica_record = body
        return self.replica_record


class Machine:
    def __init__(self, bank, name="primary"):
        self.bank, self.directory = bank, bank.directory / name
        self.state, self.log_path = self.directory / "state", self.directory / "replies.jsonl"
        self.directory.mkdir()
        (self.directory / "bank.toml").write_text(
            'kit_directory = "../banks/bank"\n[input]\naccounts = "../accounts.parquet"\n'
            f'labels = "../labels"\ntransfers = "{bank.url}"\n'
            '[serving]\ntoken_file = "token"\nlog_file = "replies.jsonl"\n'
        )
        self.config = load_client_config(self.directory / "bank.toml")

    def ingest(self, may_hold_table=False):
        """Start a client, and return its graphs after one ingest."""
        feed = FeedObserver(self.state, self.config.feed, time.time)
        graphs = ScoredGraphs.open_or_reset(self.state, self.config.examples, feed)
        try:
            graphs.ingest_snapshot(self.config.source, create_version())
        except InputError:
            if not (may_hold_table and graphs.current):
                raise
        return graphs

    def exchange_directives(self, is_standby=True):
        """Run the client's exchange once, and apply what it brings."""
        participant = SimpleNamespace(
            is_standby=is_standby, conflict_count=0, request_record=self.bank.request_record
        )

        async def run_once():
            exchange = DirectiveExchange(self.config, participant, SimpleNamespace(is_shared=True))
            task = asyncio.create_task(exchange.run(Health()))
            while not (exchange._has_exchanged.is_set() or task.done()):
                await asyncio.sleep(0.001)
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task

        asyncio.run(run_once())
        assert not apply_erasures(self.config).errors

    def run_command(self, name, *arguments):
        """Return the command's output, or raise its error."""
        command = [name, str(self.directory / "bank.toml"), *map(str, arguments)]
        result = CliRunner().invoke(app, command, catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return result.output

    def log_reply(self, *account_ids):
        scores = [{"account_id": each, "score": 0.5} for each in account_ids]
        reply = {"scored_at": datetime.fromtimestamp(time.time(), UTC), "scores": scores}
        append_line(self.log_path, msgspec.json.encode({"payment": None, "reply": reply}) + b"\n")

    def load_examples(self):
        return open_example_store(self.state).load_examples()

    def read_spooled_rows(self):
        paths = sorted(self.state.glob("spool/*/part-*.parquet"))
        frames = [pl.read_parquet(path)["src", "dst", "timestamp"] for path in paths]
        return [tuple(map(int, row)) for frame in frames for row in frame.rows()]

    def list_stores_with(self, account_id):
        """Return the names of the stores that have `account_id`."""
        key = compute_node_keys(pl.Series([account_id])).tobytes()
        log = self.log_path.read_text() if self.log_path.exists() else ""
        stores = {
            name: any(key in path.read_bytes() for path in self.state.glob(f"{name}/*"))
            for name in ("examples", "epochs")
        }
        stores["spool"] = any(account_id in row[:2] for row in self.read_spooled_rows())
        stores["log"] = f'"account_id":{account_id},' in log
        return {name for name, has_id in stores.items() if has_id}
