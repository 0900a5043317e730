"""Topics in librdkafka's mock cluster, which speaks the protocol on loopback."""

import json
import time
from contextlib import closing, suppress
from unittest.mock import Mock

import polars as pl
import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from fedspectra.cli.erasure import erase_accounts
from fedspectra.client.config import load_client_config
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.tables import list_location, list_parts, parse_url
from fedspectra.tables.sources import kafka, kafka_log, spool
from tests.support.file_damage import DAMAGES
from tests.support.guides import ingest_documented_source
from tests.support.tables.kafka import forget_part_offsets
from tests.support.tables.servers import find_free_ports


class Bank:
    def __init__(self, directory):
        self.producer = Producer({"test.mock.num.brokers": 1, "log_level": 0})
        (broker,) = self.producer.list_topics(timeout=30).brokers.values()
        self.address, self.config_path = f"{broker.host}:{broker.port}", directory / "bank.toml"
        (directory / "accounts.csv").write_text("account_id\n1\n2\n3\n")
        url = f"kafka://{self.address}/{{}}?interval_seconds=0&group.id=bank"
        self.config_path.write_text(
            f'[input]\naccounts = "accounts.csv"\nlabels = "{url.format("labels")}"\n'
            f'transfers = "{url.format("payments")}&window_seconds=3600"\n'
        )
        self.source = load_client_config(self.config_path).source
        self.store = GraphStore(directory / "graphs")
        self.send_records([{"account_id": 3, "label": 1}], "labels")

    def send_records(self, records, topic="payments", partition=0, age_seconds=0):
        timestamp = int(1000 * (time.time() - age_seconds))
        for record in records:
            value = json.dumps(record, indent=1) if isinstance(record, dict) else record
            self.producer.produce(topic, value, partition=partition, timestamp=timestamp)
        assert self.producer.flush(30) == 0

    def send_amounts(self, amounts, **options):
        self.send_records([{"src": 1, "dst": 2, "amount": a} for a in amounts], **options)

    def list_transfers(self):
        return list_location(self.source.transfers, self.source)

    def read_amounts(self):
        frames = (pl.read_parquet(part.name) for part in self.list_transfers().parts)
        return [int(amount) for frame in frames for amount in frame["amount"]]

    def ingest_tables(self):
        return self.store.ingest(self.source)


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path)


def test_records_of_all_partitions_are_appended_once_in_time_order(bank):
    bank.send_amounts([3], age_seconds=10)
    bank.send_amounts([1, 2], partition=1, age_seconds=20)
    assert bank.ingest_tables().transfer_count == 3
    assert bank.list_transfers().watermark is None  # A silent partition can be late.
    assert bank.ingest_tables() is None
    bank.send_amounts([4, 4], partition=2)
    graph = bank.ingest_tables()
    assert (graph.new_row_start, graph.transfer_count) == (3, 5)
    assert bank.read_amounts() == [1, 2, 3, 4, 4]
    with closing(Consumer({"bootstrap.servers": bank.address, "group.id": "bank"})) as consumer:
        offsets = consumer.committed([TopicPartition("payments", i) for i in range(3)], 30)
    assert [each.offset for each in offsets] == [1, 2, 2]


def test_latest_label_record_applies(bank):
    bank.send_amounts([1])
    for label in (1, 0, 1, 0):
        bank.send_records([{"account_id": 1, "label": label}], "labels")
        assert bank.ingest_tables().labels[0] == label
    assert not bank.store.read_problems()


@pytest.mark.parametrize("commit_count", range(4))
def test_failed_commit_of_the_spool_loses_and_repeats_no_record(bank, monkeypatch, commit_count):
    monkeypatch.setattr(kafka_log, "_POLL_RECORD_COUNT", 2)
    monkeypatch.setattr(kafka, "_PART_RECORD_COUNT", 2)
    bank.send_amounts(range(8))
    writers = iter([*[spool.write_record] * commit_count, Mock(side_effect=OSError("full"))])
    with monkeypatch.context() as patch, pytest.raises(InputError, match="full"):
        patch.setattr(spool, "write_record", lambda *arguments: next(writers)(*arguments))
        bank.list_transfers()
    bank.send_amounts([8])
    assert bank.read_amounts() == [*range(9)]


def test_offsets_of_another_group_member_skip_no_record(bank):
    bank.send_amounts([1, 2, 3])
    with closing(Consumer({"bootstrap.servers": bank.address, "group.id": "bank"})) as consumer:
        consumer.commit(offsets=[TopicPartition("payments", 0, 2)], asynchronous=False)
    assert bank.read_amounts() == [1, 2, 3]


@pytest.mark.parametrize(
    "record", [b"{", b"[1]", b"{}", None, b'{"src": "\xff"}', {"src": 1, "dst": 2, "amount": "x"}]
)
def test_malformed_record_is_counted_and_the_others_are_read(bank, record):
    bank.send_amounts([1, 2])
    bank.send_records([record])
    bank.send_amounts([3])
    assert bank.ingest_tables().transfer_count == 3
    ((name, reason),) = bank.list_transfers().skipped
    assert name.startswith("1 records")
    assert reason.endswith("partition 0 offset 2")


def test_records_that_need_other_options_stay_in_the_spool(bank):
    bank.send_records([{"a": 1, "b": 2, "amount": amount} for amount in range(5)])
    with pytest.raises(InputError, match="src"):
        bank.ingest_tables()
    assert bank.read_amounts() == [*range(5)]


def test_parts_expire_with_the_window(bank):
    for amount, age_seconds in enumerate([5000, 3000, 0]):
        bank.send_amounts([amount], age_seconds=age_seconds)
        parts = bank.list_transfers().parts
    assert bank.read_amounts() == [1, 2]
    assert len([*parts[0].path.parent.glob("*.parquet")]) == 2


def test_outage_is_reported_and_loses_no_row(bank, monkeypatch):
    bank.send_amounts([1])
    bank.ingest_tables()
    bank.send_amounts([2])
    with monkeypatch.context() as patch, suppress(InputError):
        error = KafkaException(KafkaError(KafkaError.BROKER_NOT_AVAILABLE))
        patch.setattr(kafka_log.TopicLog, "iter_batches", Mock(side_effect=error))
        bank.ingest_tables()
    assert "cannot read the topic" in bank.store.read_problems()[0].message
    assert bank.store.get_latest().transfer_count == 1
    assert bank.ingest_tables().transfer_count == 2


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_part_is_reported_and_costs_no_other_rows(bank, damage):
    for amount in range(3):
        bank.send_amounts([amount])
        bank.ingest_tables()
    path = bank.list_transfers().parts[1].path
    content = path.read_bytes()
    forget_part_offsets(path.parent.parent)
    bank.send_amounts([3])
    with damage(path):
        assert bank.ingest_tables().transfer_count == 4
        assert any(f"{path} is damaged" in each.message for each in bank.store.read_problems())
    path.write_bytes(content)
    assert bank.read_amounts() == [*range(4)]


@pytest.mark.parametrize("url", ["{}/t?sasl.password=hidden", "user:hidden@{}/t"])
def test_unreachable_broker_is_reported_without_the_password(monkeypatch, capfd, url):
    monkeypatch.setattr(kafka, "_TIMEOUT", 0.2)
    with pytest.raises(InputError, match=r"cannot read|invalid URL") as raised:
        list_parts(parse_url("kafka://" + url.format(f"127.0.0.1:{find_free_ports(1)[0]}")))
    assert "hidden" not in f"{raised.value}{capfd.readouterr()}"


def test_erased_account_leaves_the_spool_and_is_not_read_again(bank, monkeypatch, capsys):
    monkeypatch.setattr("fedspectra.cli.erasure.configure_logging", Mock())
    bank.send_amounts(range(8))
    bank.send_records([{"src": 3, "dst": 1, "amount": 8}, {"src": 1, "dst": "3", "amount": 9}])
    bank.send_records([{"account_id": key, "label": 0} for key in (1, 2)], "labels")
    assert bank.ingest_tables().labels[2] == 1
    erase_accounts(bank.config_path, ["3"])
    assert "Erased 2 spooled rows" in capsys.readouterr().out
    assert bank.read_amounts() == [*range(8)]
    graph = bank.ingest_tables()
    assert (graph.transfer_count, graph.labels[2]) == (8, -1)


def test_documented_example(bank, tmp_path):
    bank.send_amounts([5, 6])
    graph = ingest_documented_source("kafka", tmp_path, {"broker1:9092,broker2:9092": bank.address})
    assert (graph.account_count, graph.transfer_count) == (3, 2)
