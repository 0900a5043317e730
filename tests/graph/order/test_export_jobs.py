"""Seeded export and maintenance jobs, compared with the true order of their deliveries."""

import uuid

import numpy as np
import polars as pl
import pytest

from tests.support.graph.export_jobs import (
    ACCOUNT_COUNT,
    NAME_PATTERNS,
    WEEKDAYS,
    Job,
    create_values,
)


def rotate_exports(exports):
    """Rename each `NAME.N.EXTENSION` of `exports`, oldest first, to the next N."""
    for paths in exports:
        for index, path in enumerate(paths):
            name, number, extension = path.name.split(".")
            paths[index] = path.rename(path.with_name(f"{name}.{int(number) + 1}.{extension}"))


def maintain_exports(job, exports, naming):
    """Erase an account, or convert, archive or rename the oldest of `exports`."""
    action = job.generator.choice(["erase", "convert", "archive", "rename"])
    if action == "erase":
        job.erase_account(int(job.generator.choice([*job.expected][20:])))
    for index, path in enumerate(exports[0]):
        if action == "convert":
            exports[0][index] = job.move_rows([path], path.with_suffix(".parquet"))
        elif action == "archive" and "archive" not in path.parts:
            archived = job.directory / "archive" / path.relative_to(job.directory)
            exports[0][index] = job.move_rows([path], archived)
        elif action == "rename" and naming != "rotated":
            exports[0][index] = path.rename(path.with_name(f"old-{path.name}"))


@pytest.mark.parametrize("naming", NAME_PATTERNS)
@pytest.mark.parametrize("seed", range(6))
def test_newest_full_export_wins_or_conflicts(bank, naming, seed):
    job = Job(bank, ["labels", "accounts"][seed % 2], [seed, *naming.encode()])
    generator, kept_count, exports = job.generator, 1 + seed % 3, []
    shard_count, is_shuffled = generator.integers(1, 4), generator.random() < 0.5
    is_reused, is_deleted_first = naming.startswith("reused"), generator.random() < 0.5
    if kept_count == 1:
        check_values = job.check_values
    elif "{day" in NAME_PATTERNS[naming]:
        check_values = job.check_values_despite_conflicts
    else:
        check_values = job.check_decided_values
    for day in range(1, 10):
        # Values change back. Under a reused name, equal rows would be a rewrite, so one differs.
        values = dict.fromkeys(job.expected or range(ACCOUNT_COUNT), 0)
        values |= dict.fromkeys(range(generator.choice([0, 0, 4, 20])), 1)
        keys = generator.permutation([*values]) if is_shuffled else np.array([*values])
        shards = np.array_split(keys, shard_count)
        is_polled = generator.random() < 0.3
        if is_reused or (is_polled and naming == "rotated"):
            values |= {int(each[0]): day + 1 for each in shards}
        expired = exports.pop(0) if len(exports) == kept_count else []
        if is_deleted_first or naming == "rotated":
            for path in expired:
                path.unlink()
            if is_polled and len(exports) > 1:
                job.ingest_values()
            expired = []
        if naming == "rotated":
            rotate_exports(exports)
        fields = {"day": day, "weekday": WEEKDAYS[day % 7], "slot": WEEKDAYS[day % kept_count]}
        fields["run_id"], paths = uuid.UUID(bytes=generator.bytes(16)), []
        for index, shard in enumerate(shards):
            name = NAME_PATTERNS[naming].format(shard=index, **fields)
            paths.append(job.deliver_rows(name, {key: values[key] for key in shard.tolist()}))
            if is_polled and exports:
                job.ingest_values()
        for path in {*expired} - {*paths}:
            path.unlink()
        exports.append(paths)
        if day % 2 or generator.random() < 0.5:
            check_values()
            if generator.random() < 0.5:
                maintain_exports(job, exports, naming)
                check_values()


@pytest.mark.parametrize("naming", ["dated", "spark", "directory", "run"])
@pytest.mark.parametrize("seed", range(4))
def test_corrections_survive_the_maintenance_of_incremental_parts_or_conflicts(bank, naming, seed):
    job = Job(bank, ["labels", "accounts"][seed % 2], [seed, *naming.encode()])
    generator, paths = job.generator, []
    for day in range(1, 11):
        corrected = generator.permutation([*job.expected])[:4].tolist()
        values = {key: 1 - job.expected[key] for key in corrected}
        values |= {key: int(generator.integers(2)) for key in range(12 * day - 12, 12 * day)}
        run_id = uuid.UUID(bytes=generator.bytes(16))
        name = NAME_PATTERNS[naming].format(day=day, shard=0, run_id=run_id)
        paths.append(job.deliver_rows(name, values))
        job.check_decided_values()
        path = paths.pop(generator.integers(len(paths)))
        action = generator.choice(["compact", "convert", "rename", "erase"])
        if action == "compact" and paths:
            sources = [path, paths.pop(generator.integers(len(paths)))]
            path = job.move_rows(sources, job.directory / f"merged-{run_id}.csv")
        elif action == "convert":
            path = job.move_rows([path], path.with_suffix(".parquet"))
        elif action == "rename":
            path = path.rename(path.with_name(f"old-{path.name}"))
        else:
            job.erase_account(int(generator.choice([*job.expected])))
        paths.append(path)
        job.check_decided_values()


def test_unchanged_export_conflicts_if_it_follows_a_rotated_one_in_the_same_poll(bank):
    job, exports = Job(bank, "labels", 0), []
    for day, fraud_count in enumerate([0, 0, 4, 0]):
        for path in exports.pop(0) if len(exports) == 2 else ():
            path.unlink()
        rotate_exports(exports)
        exports.append([job.deliver_rows("labels.0", create_values(fraud_count))])
        if day != 2:
            job.check_decided_values()


def test_export_that_is_converted_after_the_next_one_in_the_same_poll_stays_earlier(bank):
    job = Job(bank, "labels", 0)
    path = job.deliver_rows("first", create_values(0))
    job.check_values()
    job.deliver_rows("second", create_values(4))
    job.move_rows([path], path.with_suffix(".parquet"))
    job.check_values_despite_conflicts()


@pytest.mark.parametrize("name", ["export-{day}", "{day}/export"])
@pytest.mark.parametrize("fraud_count", [0, 1])
def test_only_export_overrides_an_earlier_correction_or_conflicts(bank, name, fraud_count):
    job = Job(bank, "labels", 0)
    path = job.deliver_rows(name.format(day="fri"), create_values(0))
    job.deliver_rows("manual", {5: 1})
    job.check_values()
    job.deliver_rows(name.format(day="sat"), create_values(fraud_count))
    path.unlink()
    job.check_decided_values()


def test_addition_to_a_file_of_corrections_does_not_renew_its_other_rows(bank):
    job = Job(bank, "labels", 0)
    path = job.deliver_rows("manual", dict.fromkeys(range(10), 1))
    job.deliver_rows("export", create_values(9))
    job.check_values()
    job.write_rows(path, pl.DataFrame({"account_id": [*range(10), 50], "label": 1}))
    job.expected[50] = 1
    job.check_values()


def test_erasure_from_an_earlier_export_of_many_shards_keeps_it_earlier(bank):
    job, keys = Job(bank, "accounts", 0), range(3000)
    # The sample of a large file misses some of the small shards that it replaces.
    shards = [keys[:2900], *([key] for key in keys[2900:2950]), keys[2950:]]
    paths = [
        job.deliver_rows(f"first/{index}", dict.fromkeys(shard, 0))
        for index, shard in enumerate(shards)
    ]
    job.deliver_rows("second/0", {key: int(key < 20) for key in keys})
    job.check_values()
    job.move_rows(paths[:-1], job.directory / "first/all.csv")
    paths[-1].unlink()
    job.check_values_despite_conflicts()
