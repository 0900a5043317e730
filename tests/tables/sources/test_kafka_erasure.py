"""An erasure's offsets apply only to the log that they were read from."""

import shutil
import time
from contextlib import closing, nullcontext
from unittest.mock import patch

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client.standby.directives import Directives, update_directives
from fedspectra.protocol.bank_records import MAX_DIRECTIVES_BYTES
from fedspectra.tables import TableOptions, iter_transfers, parse_url
from fedspectra.tables.erasures import Erasure, TopicEnd
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.sources.kafka import KafkaSource
from tests.support.tables.kafka import MockCluster


class Topic:
    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.now = cluster, directory, time.time()

    def create_url(self, parameters=""):
        url = f"kafka://{self.cluster.address}/payments?interval_seconds=0{parameters}"
        return parse_url(url, self.directory / "spool")

    def send_payments(self, *pairs, key="dst", age_seconds=0, partition=0):
        records = [{"src": 1, key: payee, "amount": amount} for payee, amount in pairs]
        self.cluster.send_records("payments", records, partition, age_seconds, self.now)

    def recreate_log(self, start_offset=0):
        self.cluster.recreate_topic("payments")
        if start_offset:
            self.send_payments(*[(2, 0)] * start_offset, age_seconds=900)
            self.cluster.delete_records("payments", start_offset)

    def record_erasure(self, account_id, clock_error=-10, is_reachable=True):
        keys = compute_node_keys(pl.Series([account_id])).tobytes()
        failure = patch("fedspectra.tables.sources.kafka.TopicLog", side_effect=TimeoutError)
        with nullcontext() if is_reachable else failure:
            end = KafkaSource(self.create_url(), TableOptions()).read_end()
        erasure = Erasure(self.now + clock_error, keys, b"", topic_ends=(end,) if end else ())
        update_directives(self.directory, lambda _: Directives(erasures=(erasure,)))

    def read_amounts(self, parameters=""):
        frames = iter_transfers(self.create_url(parameters), TableOptions())
        return [amount for frame in frames for amount in frame["amount"]]


@pytest.fixture
def topic(tmp_path):
    with closing(MockCluster()) as cluster:
        yield Topic(cluster, tmp_path)


@pytest.mark.parametrize("is_spooled", [False, True])
def test_other_log_has_the_new_customer_and_not_the_erased_one(topic, is_spooled):
    topic.send_payments((2, 1), (2, 2), (3, 3), (2, 4), age_seconds=60)
    topic.record_erasure(3)
    assert not is_spooled or topic.read_amounts() == [1, 2, 4]
    topic.cluster.recreate_topic("payments")
    topic.send_payments((3, 3), (2, 4), age_seconds=61)
    topic.send_payments((3, 5), (2, 6), (2, 7))
    assert topic.read_amounts() == [1, 2] * is_spooled + [4, 5, 6, 7]


def test_erased_id_under_a_renamed_key_does_not_return_with_the_setting(topic):
    topic.send_payments((2, 1), age_seconds=60)
    topic.send_payments((2, 2), (3, 3), key="payee", age_seconds=60)
    assert topic.read_amounts() == [1, 2, 3]
    topic.record_erasure(3)
    topic.send_payments((3, 4), key="payee")
    assert topic.read_amounts("&renamed_keys=payee:dst") == [1, 2, 4]


def test_topic_ends_displace_no_shared_erasure_and_survive_a_copy_without_them():
    end = TopicEnd("topic", (10**8,) * (MAX_DIRECTIVES_BYTES // 25), ())
    erasures = tuple(Erasure(n + 1.0, bytes(8), b"", topic_ends=(end,)) for n in range(4))
    directives = Directives(erasures=erasures)
    shared = directives.select_shared_erasures()
    assert [len(each.topic_ends) for each in shared] == [0, 0, 1, 1]
    assert directives.describe_unshared_erasures() is None
    assert replace(directives, erasures=shared).merge_directives(directives) == directives


@pytest.mark.parametrize("is_spooled", [False, True])
def test_log_with_higher_offsets_repeats_no_spooled_or_erased_record(topic, is_spooled):
    topic.send_payments((2, 1), (3, 2), age_seconds=90)
    topic.send_payments((2, 3), (2, 4), age_seconds=60)
    topic.record_erasure(3)
    assert not is_spooled or topic.read_amounts() == [1, 3, 4]
    topic.cluster.recreate_topic("payments")
    topic.send_payments(*[(2, 0)] * 10, age_seconds=900)
    topic.cluster.delete_records("payments", 10)
    topic.send_payments((2, 1), (3, 2), age_seconds=90)
    topic.send_payments((2, 3), (2, 4), age_seconds=60)
    topic.send_payments((3, 5))
    assert topic.read_amounts() == [1, 3, 4, 5]


@pytest.mark.parametrize("is_spooled", [False, True])
@pytest.mark.parametrize("clock_error", [300, -300])
@pytest.mark.parametrize("start_offset", [1, 3, 9])
def test_mirror_has_the_erasure_at_the_same_record(topic, is_spooled, clock_error, start_offset):
    def send_earlier_payments():
        topic.send_payments((2, 1), (3, 2), age_seconds=60)
        topic.send_payments((3, 3), age_seconds=60)

    send_earlier_payments()
    assert not is_spooled or topic.read_amounts() == [1, 2, 3]
    topic.record_erasure(3, clock_error)
    topic.recreate_log(start_offset)
    send_earlier_payments()
    topic.send_payments((3, 4), (2, 5))
    # Deleting the rows that were already spooled is the job of `apply_erasures`.
    assert topic.read_amounts() == [1, *[2, 3] * is_spooled, 4, 5]


def test_erased_record_that_a_mirror_repeats_after_the_last_one_stays_erased(topic):
    topic.send_payments((3, 1), (2, 2), age_seconds=60)
    topic.record_erasure(3)
    topic.recreate_log(5)
    topic.send_payments((3, 1), (2, 2), (3, 1), age_seconds=60)
    assert topic.read_amounts() == [2]


def test_mirror_with_other_partitions_does_not_bound_the_erasure(topic):
    topic.send_payments((2, 1), age_seconds=60)
    topic.send_payments((3, 2), age_seconds=30, partition=1)
    topic.send_payments((2, 3), age_seconds=50, partition=1)
    topic.record_erasure(3)
    topic.recreate_log(5)
    for payment, age_seconds in (((2, 1), 60), ((3, 2), 30), ((2, 3), 50)):
        topic.send_payments(payment, age_seconds=age_seconds)
    assert topic.read_amounts() == [1, 3]


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_erasure_that_reaches_no_broker_covers_the_spooled_offsets(topic, is_mirrored):
    topic.send_payments((3, 1), (2, 2), age_seconds=-3600)  # Its producer's clock is ahead.
    assert topic.read_amounts() == [1, 2]
    topic.record_erasure(3, is_reachable=False)
    shutil.rmtree(topic.directory / "spool")
    if is_mirrored:
        topic.recreate_log(5)
        topic.send_payments((3, 1), (2, 2), age_seconds=-3600)
    topic.send_payments((3, 3))
    assert topic.read_amounts() == [2, 3]


def test_time_in_the_future_does_not_move_a_record_across_an_erasure(topic):
    topic.send_payments((3, 1), age_seconds=-86_400)
    topic.send_payments((3, 2), (2, 3), age_seconds=60)
    topic.record_erasure(3)
    topic.send_payments((3, 4), age_seconds=-86_400)
    topic.send_payments((2, 5), age_seconds=30)
    assert topic.read_amounts() == [3, 4, 5]


def test_erasure_during_an_outage_covers_the_backlog_of_the_producers(topic):
    topic.send_payments((2, 1), age_seconds=60)
    assert topic.read_amounts() == [1]
    topic.record_erasure(3, is_reachable=False)
    for amount in (2, 3, 4):
        topic.send_payments((3, 9), (2, amount), age_seconds=30)
        amounts = topic.read_amounts()
    assert amounts == [1, 2, 3, 4]


@pytest.mark.xfail(
    reason="without the last records, a new record looks like an old one that a mirror has stamped",
    raises=AssertionError,
    strict=True,
)
def test_erasure_of_a_fast_clock_drops_no_record_of_a_recreated_topic(topic):
    topic.send_payments((3, 1), (2, 2), age_seconds=60)
    topic.record_erasure(3, clock_error=300)
    topic.recreate_log()
    topic.send_payments((3, 3), (2, 4))
    assert topic.read_amounts() == [3, 4]
