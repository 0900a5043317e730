"""The graph store after SIGKILL at random instants of ingest, compaction and clean-up."""

import hashlib
import itertools
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fedspectra.graph.build import build_graph
from fedspectra.graph.storage import arrays, writer
from fedspectra.graph.store import GraphStore
from fedspectra.graph.tables import BankSource, read_tables
from fedspectra.graph.transfers import Overlay

PART_COUNT = 5
KILL_COUNT = 12


def select_window(directory, snapshot):
    """Return a snapshot's files. Each expires a third of the rows, so a compaction follows it."""
    parts = sorted((directory / "transfers").iterdir())[1:]
    window = tuple(parts[(snapshot + offset) % PART_COUNT] for offset in range(2))
    return BankSource(accounts=directory / "accounts", transfers=window)


def digest_graph(graph):
    """Return a digest of every row, as found through each of the two indexes."""
    nodes = np.argsort(graph.node_keys)
    digest = hashlib.sha256(graph.features)
    for direction in ("outgoing", "incoming"):
        rows = graph.gather_transfers(nodes, direction).transfers
        for values in (rows.row, graph.node_keys[rows.src], graph.node_keys[rows.dst], rows.amount):
            digest.update(values)
    return digest.hexdigest()


def slide_window_until_killed(directory, pinned_version):
    writer._BLOCK_BYTES = 1 << 16  # Small arrays are then written by the background threads too.
    arrays._MIN_MAPPED_BYTES = 0
    store = GraphStore(directory / "store")
    pool, compaction = ThreadPoolExecutor(1), None
    for snapshot in itertools.count(store.get_latest().snapshot + 1):
        print(store.ingest(select_window(directory, snapshot)).snapshot, flush=True)
        if compaction:
            compaction.result()
        store.collect_garbage([pinned_version])
        compaction = pool.submit(store.compact)


def test_sigkill_leaves_a_whole_snapshot_and_the_pinned_version(bank):
    for _ in range(PART_COUNT):
        bank.add_transfers(100_000)
    windows = [select_window(bank.directory, snapshot) for snapshot in range(PART_COUNT)]
    expected = [digest_graph(build_graph(*read_tables(window))) for window in windows]
    overlay = Overlay(np.array([3], np.uint32))
    pinned = bank.store.publish_graph(bank.store.ingest(windows[1]).with_overlay(overlay))
    pinned_digest, first_size = digest_graph(pinned), bank.measure_store_bytes()

    generator = random.Random(0)
    command = [sys.executable, "-m", __name__, bank.directory, pinned.version]
    for _ in range(KILL_COUNT):
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                published = [process.stdout.readline()]
                started_at = time.monotonic()
                published.append(process.stdout.readline())
                time.sleep(generator.random() * (time.monotonic() - started_at))
            finally:
                process.kill()
            published += process.stdout.readlines()
        assert process.returncode == -signal.SIGKILL
        store = GraphStore(bank.store.directory)
        latest = store.get_latest()
        assert latest.snapshot - int(published[-1]) in (0, 1)
        assert digest_graph(latest) == expected[latest.snapshot % PART_COUNT]
        assert digest_graph(store.open_version(pinned.version)) == pinned_digest
        assert bank.measure_store_bytes() < 6 * first_size


if __name__ == "__main__":
    slide_window_until_killed(Path(sys.argv[1]), sys.argv[2])
