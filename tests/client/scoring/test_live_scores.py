import threading

import pytest

from fedspectra.client.derived_data import DerivedStores
from fedspectra.client.model_cache import load_model_version
from fedspectra.client.scoring import publisher
from fedspectra.learning.epoch import Epoch
from tests.support.client.scoring.live_scores import (
    wait_for_scores,
)
from tests.support.client.scoring.published import has_scores, read_latest_scores
from tests.support.polling import wait_until


async def test_parts_are_scored_between_rounds_and_after_a_restart_without_a_coordinator(
    files, create_client, run_rounds
):
    first, second = create_client(), create_client()

    async def run_first_client(run_round):
        await run_round(files.create_version(4))
        await wait_for_scores(first, files, 4)
        files.append_part()
        await wait_for_scores(first, files, 4)
        await wait_until(lambda: load_model_version(first.config.state_directory))

    async def run_second_client(run_round):
        await wait_for_scores(second, files, 4)
        files.append_part()
        await wait_for_scores(second, files, 4)

    await run_rounds(run_first_client, first)
    files.append_part()
    await run_rounds(run_second_client, second)


@pytest.mark.parametrize("step", ["record_examples", "record_snapshot"])
async def test_scores_do_not_wait_for_the_examples_or_the_signature(
    files, create_client, run_rounds, monkeypatch, step
):
    client, release, run_step = create_client(), threading.Event(), getattr(DerivedStores, step)
    monkeypatch.setattr(publisher, "_MAX_OFFER_SECONDS", None)
    monkeypatch.setattr(Epoch, "is_valid_for", lambda *_: True)  # A new one needs the examples.

    async def script(run_round):
        await run_round(files.create_version(4))
        await wait_for_scores(client, files, 4)
        earlier = read_latest_scores(client.config.scores_directory)
        monkeypatch.setattr(DerivedStores, step, lambda *each: release.wait() and run_step(*each))
        files.append_part()
        try:
            await wait_until(lambda: not has_scores(client.config.scores_directory, earlier))
            assert client.graphs.current.graph.snapshot == 1
        finally:
            release.set()
        await wait_for_scores(client, files, 4)

    await run_rounds(script, client)


async def test_unwritable_output_is_reported_and_retried_while_rounds_continue(
    files, create_client, run_rounds, tmp_path
):
    client = create_client()
    (tmp_path / "scores").touch()

    async def script(run_round):
        await run_round(files.create_version(0))
        await wait_until(lambda: "scoring failed" in str(client.health.list_problems()))
        await run_round(files.create_version(1))
        (tmp_path / "scores").unlink()
        await wait_until(lambda: any((tmp_path / "scores").glob("*.parquet")))
        await wait_until(lambda: not client.health.list_problems())

    await run_rounds(script, client)
