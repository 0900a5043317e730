"""A client process whose published scores are watched from outside."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.bank_scale.processes import read_anonymous_gib
from benchmarks.live_scores.feed import PartFeed

CLIENT_SETTINGS = 'output.scores = "scores"'
_TIMEOUT = 600


class RunningBank:
    """Its measurements go to the same `stages.jsonl` as those of the client."""

    def __init__(self, feed: PartFeed, config_path: Path, process: subprocess.Popen) -> None:
        self._feed, self._config_path, self._process = feed, config_path, process
        self.directory = config_path.parent
        self._scores_directory = self.directory / "scores"
        self.peak_anonymous_gib = 0.0

    def wait_until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + _TIMEOUT
        while not condition():
            if self._process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError((self.directory / "client.log").read_text()[-1500:])
            gib = read_anonymous_gib(self._process.pid)
            self.peak_anonymous_gib = max(self.peak_anonymous_gib, gib)
            time.sleep(0.01)

    def list_score_files(self) -> set[str]:
        return {name for name in os.listdir(self._scores_directory) if name.endswith(".parquet")}  # noqa: PTH208

    def time_part(self, stage: str, *, has_duplicates: bool = False) -> pl.DataFrame:
        """Deliver a part, and return the first new file that scores exactly its accounts."""
        known_names = self.list_score_files()
        account_ids, renamed_at = self._feed.deliver_part(has_duplicates=has_duplicates)
        while True:
            self.wait_until(lambda: self.list_score_files() - known_names)
            seconds = time.monotonic() - renamed_at
            known_names.add(name := min(self.list_score_files() - known_names))
            scores = pl.read_parquet(self._scores_directory / name)
            if scores["account_id"].sort().equals(account_ids.sort()):
                self.record_duration(stage, renamed_at, seconds)
                return scores

    def time_command(self, stage: str, command: str, *arguments: object) -> None:
        """Run `fedspectra COMMAND` on the bank's TOML file."""
        started_at = time.monotonic()
        words = [sys.executable, "-m", "fedspectra", command, self._config_path, *arguments]
        subprocess.run([*map(str, words)], check=True, stdout=subprocess.DEVNULL)
        self.record_duration(stage, started_at, time.monotonic() - started_at)

    def compare_with_predict(self, scores: pl.DataFrame) -> float:
        """Return the largest relative difference of some of `scores` from those of `predict`."""
        scores, output_path = scores.sample(2000, seed=0), self.directory / "chosen.parquet"
        ids_path = self.directory / "chosen.txt"
        scores.select("account_id").write_csv(ids_path, include_header=False)
        options = ("--version", scores["model_version"][0], "--accounts-file", ids_path)
        self.time_command("predict_chosen", "predict", "--output", output_path, *options)
        return float(np.abs(pl.read_parquet(output_path)["score"] / scores["score"] - 1).max())

    def record_duration(self, stage: str, started_at: float, seconds: float) -> None:
        print(f"{stage}: {seconds:.2f} s", file=sys.stderr)
        with (self.directory / "stages.jsonl").open("a") as file:
            file.write(json.dumps({"stage": stage, "at": started_at, "seconds": seconds}) + "\n")

    def read_durations(self) -> pl.DataFrame:
        """Return `stage`, its monotonic start time `at`, and `seconds` of every measurement."""
        return pl.read_ndjson((self.directory / "stages.jsonl").read_bytes())


@contextmanager
def run_bank(feed: PartFeed, config_path: Path) -> Iterator[RunningBank]:
    """Start the client, and yield once it has published a file."""
    command = [sys.executable, "-m", "benchmarks.live_scores.client", config_path]
    (config_path.parent / "scores").mkdir(exist_ok=True)
    with (
        (config_path.parent / "client.log").open("a") as log,
        subprocess.Popen(command, stderr=log) as process,
    ):
        try:
            bank, started_at = RunningBank(feed, config_path, process), time.monotonic()
            known_names = bank.list_score_files()
            bank.wait_until(lambda: bank.list_score_files() - known_names)
            stage = "restart" if known_names else "cold_start"
            bank.record_duration(stage, started_at, time.monotonic() - started_at)
            yield bank
        finally:
            process.terminate()
