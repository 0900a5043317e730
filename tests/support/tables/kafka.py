"""librdkafka's mock cluster, with the controls that its Python binding lacks."""

import ctypes
import json
import time

import confluent_kafka
import psutil

from fedspectra.tables.sources.spool import lock_spool_directory

_HANDLE = ctypes.c_void_p


def forget_part_offsets(root):
    """Make the parts of the spools in `root` irreplaceable, like those of release 0.4."""
    for directory in root.iterdir():
        with lock_spool_directory(directory) as spool:
            spool.record.topic.part_offsets = {}
            spool.commit()


class MockCluster:
    """One broker on loopback. A topic is created by its first record."""

    def __init__(self):
        (path,) = {
            each.path for each in psutil.Process().memory_maps() if "librdkafka" in each.path
        }
        self._library = library = ctypes.CDLL(path)
        for name in ("conf_new", "new", "mock_cluster_new"):
            getattr(library, f"rd_kafka_{name}").restype = _HANDLE
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        configuration = _HANDLE(library.rd_kafka_conf_new())
        message = ctypes.create_string_buffer(512), ctypes.c_size_t(512)
        library.rd_kafka_conf_set(configuration, b"log_level", b"0", *message)
        self._client = _HANDLE(library.rd_kafka_new(0, configuration, *message))
        self._cluster = _HANDLE(library.rd_kafka_mock_cluster_new(self._client, 1))
        self.address = library.rd_kafka_mock_cluster_bootstraps(self._cluster).decode()

    def close(self):
        self._library.rd_kafka_mock_cluster_destroy(self._cluster)
        self._library.rd_kafka_destroy(self._client)

    def send_records(self, topic, records, partition=0, age_seconds=0, now=None):
        producer = confluent_kafka.Producer({"bootstrap.servers": self.address, "log_level": 0})
        producer.list_topics(topic, 30)
        timestamp = int(1000 * ((now or time.time()) - age_seconds))
        for record in records:
            value = json.dumps(record, indent=1) if isinstance(record, dict) else record
            producer.produce(topic, value, partition=partition, timestamp=timestamp)
        assert producer.flush(30) == 0

    def recreate_topic(self, topic):
        assert not self._library.rd_kafka_mock_topic_delete(self._cluster, topic.encode())
        assert not self._library.rd_kafka_mock_topic_create(self._cluster, topic.encode(), 4, 1)

    def delete_records(self, topic, end_offset):
        """Delete the records of partition 0 before `end_offset`, as the retention does."""
        arguments = self._cluster, topic.encode(), 0, ctypes.c_int64(end_offset)
        assert not self._library.rd_kafka_mock_partition_delete_records(*arguments)

    def refuse_requests(self, api_key, error_code, count):
        codes = (ctypes.c_int * count)(*[error_code] * count)
        arguments = self._cluster, ctypes.c_int16(api_key), ctypes.c_size_t(count), codes
        self._library.rd_kafka_mock_push_request_errors_array(*arguments)
