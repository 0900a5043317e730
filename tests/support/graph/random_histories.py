"""Seeded delivery histories, with a model of the rows that apply.

The model knows when the bank decided each row. The store sees only the files, which have random
modification times. `python -m tests.support.graph.random_histories START STOP` checks those seeds,
and prints the counts as JSON.
"""

import itertools
import json
import logging
import os
import random
import shutil
import sys
import tempfile
import uuid
from collections import Counter
from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore
from fedspectra.tables.order_options import SourceOrder, VersionRule
from tests.support.graph.banks import Bank
from tests.support.graph.export_jobs import read_conflict_ids

ID_COUNT = 50
STEP_COUNT = 8
DATED_NAMES = (
    "labels-{time:%Y-%m-%d}-part{shard}",
    "labels_{time:%Y%m%d}-{shard:012}",
    "labels_{time:%Y%m%d}_{shard:04}",
    "labels_{time:%Y%m%d_%H%M%S}_{shard}",
    "{time:%Y/%m/%d}/part-{shard:05}-{run_id}",
    "{time:%Y-%m-%dT%H-%M}/{shard}",
    "{time:%d%b%Y}/export-{shard}",
    "delta-{number}-shard-{shard}",
    "batch-{number:06}/{run_id}-{shard}",
)
UNDATED_NAMES = ("part-{shard:05}-{run_id}-c000", "{run_id}/part-{shard}", "{word}-part{shard}")
AMBIGUOUS_NAMES = (
    "labels_{hour:%Y-%m-%d_%H}-part{shard}",
    "{hour:%Y%m%d}/batch-{number}/part-{shard}",
    "run{number}_{hour:%Y%m%d}_part{shard}",
    "labels_{hour:%Y%m%d}_{number:03}_{shard}",
    "export-{number}-{shard}",
)
"""They have the order of the deliveries, in numbers that could also be those of shards."""
CONFLICT_KINDS = (
    *("undated deltas", "kept exports", "exports and reviews"),
    *("ambiguous deltas", "restarted deltas", "restarted exports", "reused names"),
)
KINDS = (
    *("one file", "replaced export", "dated deltas", "labelled_at", "first corrections"),
    *("declared column", "declared pattern", "declared snapshots", "declared priority"),
    *CONFLICT_KINDS,
)


class Row(NamedTuple):
    account_id: int
    label: int
    decided_at: int
    priority: int = 0


class History:
    """One of `KINDS` of deliveries of the labels table or of account updates, by `seed`."""

    def __init__(self, directory, seed):
        self.random, self.kind = random.Random(seed), KINDS[seed % len(KINDS)]
        self.table = ("labels", "accounts")[seed // len(KINDS) % 2]
        self.bank, self.directory = Bank(directory), directory / "rows"
        options = {"account_updates": self.table == "accounts", self.table: self.directory}
        self.source = replace(self.bank.source, settle_seconds=0, is_final=True, **options)
        self.files, self.superseded_names, self.time_column = {}, set(), None
        self.clock, self.counts = itertools.count(1), Counter()
        self.numbers = range(6, 6 + STEP_COUNT)
        self.dated_name = self.random.choice(DATED_NAMES)
        self.undated_name = self.random.choice(UNDATED_NAMES)

    def check_history(self):
        """Ingest after each step, compare with the model, and return the counts of the checks."""
        for _ in getattr(self, f"deliver_{self.kind.replace(' ', '_')}")():
            if self.random.random() < 0.1:
                shutil.rmtree(self.bank.store.directory)
            store = GraphStore(self.bank.store.directory, self.bank.directory / "order")
            conflict_ids = self.check_store(store)
            assert not conflict_ids or self.kind in CONFLICT_KINDS, store.read_problems()
            self.counts.update(ingests=1, ids=len(self.get_expected()), conflicts=len(conflict_ids))
        if self.kind not in (*CONFLICT_KINDS, "first corrections"):
            assert not self.check_store(GraphStore(self.bank.directory / "fresh"))
        return self.counts

    def check_store(self, store):
        store.ingest(self.source)
        graph, conflict_ids = store.get_latest(), read_conflict_ids(store)
        values = dict(zip(graph.read_account_ids(), graph.labels.tolist(), strict=True))
        expected = self.get_expected()
        if self.table == "labels":
            expected = {key: key % 2 for key in range(ID_COUNT)} | expected
        else:
            is_decided = graph.labels >= 0
            assert (graph.features[is_decided, 0] == graph.labels[is_decided] / 2).all()
        wrong = {key for key, _ in values.items() ^ expected.items()} - conflict_ids
        assert not wrong, (self.kind, {key: (values.get(key), expected.get(key)) for key in wrong})
        return conflict_ids

    def get_expected(self):
        names = self.files.keys() - self.superseded_names
        rows = (row for name in names for row in self.files[name])
        rows = sorted(rows, key=lambda row: (row.priority, row.decided_at))
        return {row.account_id: row.label for row in rows}

    def declare_order(self, declarations):
        name = "label_sources" if self.table == "labels" else "account_sources"
        self.source = replace(self.source, **{name: declarations})

    def write_file(self, name, rows):
        self.files[name] = rows
        frame = pl.DataFrame(rows, dict.fromkeys(Row._fields, pl.Int64), orient="row")
        columns = {self.time_column: "decided_at"} if self.time_column else {}
        frame = frame.select("account_id", "label", x=pl.col("label") / 2, **columns)
        (path := self.directory / f"{name}.parquet").parent.mkdir(parents=True, exist_ok=True)
        frame.write_parquet(path)
        os.utime(path, (modified_at := self.random.randrange(2**31), modified_at))

    def delete_files(self, names):
        for name in names:
            del self.files[name]
            (self.directory / f"{name}.parquet").unlink()

    def create_rows(self, values, priority=0):
        return [Row(*item, next(self.clock), priority) for item in values.items()]

    def create_delta(self, priority=0):
        keys = self.random.sample(range(ID_COUNT), self.random.choice([1, 4, 12]))
        return self.create_rows({key: self.random.randrange(3) for key in keys}, priority)

    def iter_exports(self):
        """Yield full exports, in which ids come and go, and values change and return."""
        values = {key: self.random.randrange(2) for key in range(ID_COUNT - 10)}
        for _ in range(STEP_COUNT):
            yield self.create_rows(values)
            values |= {self.random.randrange(8): self.random.randrange(3) for _ in range(3)}
            values |= {self.random.randrange(ID_COUNT): 0}
            values.pop(self.random.randrange(2 * ID_COUNT), None)

    def split_rows(self, pattern, step, rows):
        """Return the randomly sharded `rows` of the delivery number `step`, by name."""
        fields = {
            "time": datetime(2026, 12, 27, 8, 30) + timedelta(days=step),
            "hour": datetime(2026, 12, 31, 9) + timedelta(hours=4 * step),
            "number": self.numbers[step % len(self.numbers)],
            "run_id": uuid.UUID(int=self.random.getrandbits(128)),
            "word": "".join(self.random.choices("ghijklm", k=12)),
        }
        count, rows = self.random.choice([1, 1, 2, 3]), self.random.sample(rows, len(rows))
        shards = range(min(count, len(rows)))
        return {pattern.format(shard=shard, **fields): rows[shard::count] for shard in shards}

    def write_delivery(self, pattern, step, rows):
        for name, shard in (shards := self.split_rows(pattern, step, rows)).items():
            self.write_file(name, shard)
        return [*shards]

    def rewrite_files(self):
        """Sometimes erase an id from all files, or copy all files in place."""
        if self.random.random() < 0.3 and len(self.get_expected()) > 1:
            erased_id = self.random.randrange(2 * ID_COUNT)
            for name, rows in self.files.items():
                self.write_file(name, [row for row in rows if row.account_id != erased_id])
            yield

    def compact_files(self):
        """Sometimes replace files by shuffled, resharded copies, which can be read beside them."""
        names = self.random.sample([*self.files], min(len(self.files), self.random.randint(1, 3)))
        rows = [row for name in names for row in self.files[name]]
        if self.random.random() < 0.4 and rows:
            self.write_delivery(self.undated_name, 0, rows)
            if self.random.random() < 0.5:
                yield
            self.delete_files(names)
            yield

    def deliver_one_file(self):
        rows = []
        for _ in range(STEP_COUNT):
            rows = rows[self.random.choice([0, 0, 5]) :] + self.create_delta() + self.create_delta()
            self.write_file("labels", rows)
            yield

    def deliver_exports(self, pattern, kept_count):
        exports = []
        for step, rows in enumerate(self.iter_exports()):
            exports.append(self.write_delivery(pattern, step, rows))
            self.delete_files(exports.pop(0) if len(exports) > kept_count else ())
            self.superseded_names = {*itertools.chain(*exports[:-1])}
            yield
            yield from self.rewrite_files()

    def deliver_replaced_export(self):
        return self.deliver_exports(self.random.choice([self.dated_name, self.undated_name]), 1)

    def deliver_dated_deltas(self):
        files = {}
        for step in range(STEP_COUNT - 2):
            files |= self.split_rows(self.dated_name, step, self.create_delta())
        for name in self.random.sample([*files], len(files)):
            self.write_file(name, files[name])
            if self.random.random() < 0.7:
                yield
        yield
        yield from self.rewrite_files()

    def deliver_labelled_at(self):
        self.time_column = self.time_column or "labelled_at"
        deltas = [self.create_delta() for _ in range(STEP_COUNT - 2)]
        for rows in self.random.sample(deltas, len(deltas)):
            self.write_delivery(self.undated_name, 0, rows)
            yield
            yield from self.compact_files()

    def deliver_first_corrections(self):
        self.write_file("export", self.create_rows(dict.fromkeys(range(ID_COUNT), 0)))
        yield
        for label in range(1, STEP_COUNT):
            name = self.random.choice([*self.files, "manual", "a", "z/review", "part-0", "part-1"])
            values = dict.fromkeys(self.random.sample(range(12), 3), label)
            rows = [row for row in self.files.get(name, ()) if row.account_id not in values]
            self.write_file(name, self.create_rows(values) + rows)
            yield
            yield from self.rewrite_files()

    def deliver_declared_column(self):
        self.time_column = "sequence"
        order = SourceOrder(mode="changes", version=VersionRule(column="sequence"))
        self.declare_order({"*": order})
        return self.deliver_labelled_at()

    def deliver_declared_pattern(self):
        self.dated_name = "{word}-{shard}-{number}"
        order = SourceOrder(mode="changes", version=VersionRule(pattern=r"(\d+)\."))
        self.declare_order({"*": order})
        return self.deliver_dated_deltas()

    def deliver_declared_snapshots(self):
        self.declare_order({"*": SourceOrder(mode="snapshot")})
        return self.deliver_exports(self.dated_name, self.random.randint(1, 3))

    def deliver_declared_priority(self):
        reviews = SourceOrder(mode="changes", version="row", priority=1)
        self.declare_order({"*": SourceOrder(mode="snapshot"), "reviews/*": reviews})
        return self.deliver_reviews(self.deliver_exports(self.dated_name, 2), priority=1)

    def deliver_reviews(self, steps, priority):
        for number, _ in enumerate(steps):
            if self.random.random() < 0.7 or not priority:
                yield
            if self.random.random() < 0.5:
                self.write_file(f"reviews/part-{number}", self.create_delta(priority))
                yield

    def deliver_undated_deltas(self):
        for _ in range(STEP_COUNT):
            self.write_delivery(self.undated_name, 0, self.create_delta())
            yield
            yield from self.compact_files()
            yield from self.rewrite_files()

    def deliver_kept_exports(self):
        pattern = self.random.choice([self.dated_name, self.undated_name])
        return self.deliver_exports(pattern, self.random.randint(2, 3))

    def deliver_exports_and_reviews(self):
        pattern = self.random.choice([self.dated_name, self.undated_name])
        return self.deliver_reviews(self.deliver_exports(pattern, self.random.randint(1, 2)), 0)

    def deliver_ambiguous_deltas(self):
        self.dated_name = self.random.choice(AMBIGUOUS_NAMES)
        return self.deliver_dated_deltas()

    def restart_numbers(self):
        """Let the number in the names restart within four steps, and return their pattern."""
        first = self.random.randrange(2)
        cycle = [*range(first, first + self.random.choice([7, 12, 24, 28, 31, 52, 140, 999]))]
        offset = self.random.randint(1, 4)
        self.numbers = cycle[-offset:] + cycle[:-offset]
        return self.random.choice(["labels_{number:02}-part{shard}", "{number}/part-{shard}"])

    def deliver_restarted_deltas(self):
        pattern, deliveries = self.restart_numbers(), []
        kept_count = min(self.random.choice([3, STEP_COUNT]), len(self.numbers))
        for step in range(STEP_COUNT + 2):
            self.delete_files(deliveries.pop(0) if len(deliveries) == kept_count else ())
            deliveries.append(self.write_delivery(pattern, step, self.create_delta()))
            yield
            yield from self.rewrite_files()

    def deliver_restarted_exports(self):
        return self.deliver_exports(self.restart_numbers(), self.random.randint(2, 3))

    def deliver_reused_names(self):
        """Deliver exports that often equal an earlier one, under rotated or alternating names."""
        is_rotated, count = self.random.random() < 0.5, self.random.randint(2, 3)
        alternating = self.random.choice([["mon", "tue", "wed"], ["slot0", "slot1", "slot2"]])
        names = (["labels.0", "labels.1", "labels.2"] if is_rotated else alternating)[:count]
        for step in range(STEP_COUNT):
            for older, newer in itertools.pairwise(names[::-1]) if is_rotated else ():
                if newer in self.files:
                    self.write_file(older, self.files[newer])
            fraud_count = self.random.choice([0, 0, 4, 8])
            keys = range(ID_COUNT - self.random.choice([0, 0, 2]))
            rows = self.create_rows({key: int(key < fraud_count) for key in keys})
            self.write_file(names[0 if is_rotated else step % count], rows)
            if not is_rotated or step < count or step % 2 or self.random.random() < 0.5:
                yield


def count_results(seeds):
    counts = {kind: Counter() for kind in KINDS}
    for seed in seeds:
        with tempfile.TemporaryDirectory() as directory:
            history = History(Path(directory), seed)
            try:
                counts[history.kind].update(history.check_history(), histories=1)
            except AssertionError as error:
                print(f"seed {seed}, {history.kind}: {str(error)[:300]}", flush=True)
                counts[history.kind].update(histories=1, failures=1)
    return counts


if __name__ == "__main__":
    logging.disable()
    print(json.dumps(count_results(range(*map(int, sys.argv[1:])))))
