"""An erasure's offsets apply only to the log that they were read from."""

import time
from contextlib import closing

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

    def send_payments(self, *pairs, key="dst", age_seconds=0):
        records = [{"src": 1, key: payee, "amount": amount} for payee, amount in pairs]
        self.cluster.send_records("payments", records, age_seconds=age_seconds, now=self.now)

    def record_erasure(self, account_id):
        keys = compute_node_keys(pl.Series([account_id])).tobytes()
        end = KafkaSource(self.create_url(), TableOptions()).read_end()
        erasure = Erasure(self.now - 10, keys, b"", topic_ends=(end,))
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
