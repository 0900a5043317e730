from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from unittest import mock

import polars as pl

from fedspectra.client.scoring.directory import SHARD_COUNT, ScoreDirectory
from tests.support.client.scoring.published import read_latest_scores


def publish_pass(directory, score):
    for account_id in range(8):
        scores = pl.DataFrame({"account_id": [account_id], "score": [float(score)]})
        directory.publish_scores(scores, SHARD_COUNT // 8)
        directory.delete_superseded_files(is_forced=False)


def test_query_returns_every_account_and_no_older_score_while_files_are_replaced(tmp_path):
    directory = ScoreDirectory(tmp_path)
    publish_pass(directory, 0)
    previous = read_latest_scores(tmp_path).sort("account_id")
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(lambda: [publish_pass(directory, score) for score in range(1, 40)])
        while not writer.done():
            latest = read_latest_scores(tmp_path).sort("account_id")
            assert latest["account_id"].to_list() == list(range(8))
            assert (latest["score"] >= previous["score"]).all()
            previous = latest
        writer.result()
    assert len(list(tmp_path.iterdir())) <= 10


def test_latest_score_wins_after_the_clock_is_set_back(tmp_path):
    publish_pass(ScoreDirectory(tmp_path), 0)
    with mock.patch("fedspectra.client.scoring.directory.datetime") as clock:
        clock.now.return_value = datetime(2001, 1, 1, tzinfo=UTC)
        ScoreDirectory(tmp_path).publish_scores(pl.DataFrame({"account_id": [3], "score": [1.0]}))

    assert read_latest_scores(tmp_path).filter(account_id=3)["score"].item() == 1


def test_scored_at_returns_to_the_present_after_a_clock_that_was_ahead(tmp_path):
    with mock.patch("fedspectra.client.scoring.directory.datetime") as clock:
        clock.now.return_value = datetime(2100, 1, 1, tzinfo=UTC)
        for score in (0, 1):
            publish_pass(ScoreDirectory(tmp_path), score)

    ScoreDirectory(tmp_path).publish_scores(pl.DataFrame({"account_id": [3], "score": [2.0]}))

    scores = read_latest_scores(tmp_path).sort("account_id")
    assert scores["score"].to_list() == [1, 1, 1, 2, 1, 1, 1, 1]
    assert scores["scored_at"].max() <= datetime.now(UTC)
    assert ScoreDirectory(tmp_path).position == 2 * SHARD_COUNT


def test_query_reads_files_of_two_class_counts(tmp_path):
    publish_pass(directory := ScoreDirectory(tmp_path), 0)
    directory.publish_scores(pl.DataFrame({"account_id": 3, "score": 1.0, "predicted_label": 2}))

    labels = read_latest_scores(tmp_path).sort("account_id")["predicted_label"]

    assert labels.to_list() == [None] * 3 + [2] + [None] * 4


def test_other_files_in_the_directory_are_kept(tmp_path):
    paths = [tmp_path / name for name in ("notes.txt", ".export.tmp", "scores-1.csv")]
    for path in paths:
        path.touch()
    for score in range(3):
        publish_pass(ScoreDirectory(tmp_path), score)

    assert all(path.exists() for path in paths)
