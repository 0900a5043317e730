"""A client process whose published scores are watched from outside."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import polars as pl

from benchmarks.bank_scale.processes import read_anonymous_gib
from benchmarks.live_scores.feed import PartFeed
from fedspectra.client.scoring.directory import SHARD_COUNT

CLIENT_SETTINGS = 'output.scores = "scores"'
_TIMEOUT = 600
_EVENT_SCHEMA = {"stage": pl.String, "at": pl.Float64, "seconds": pl.Float64, "version": pl.Int64}


def get_position(name: str) -> int:
    """Return the position of the pass in the `name` of a score file."""
    return int(name.removesuffix(".parquet").rpartition("-")[2])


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

    def read_position(self) -> int:
        return get_position(max(self.list_score_files()))

    def time_pass(self, version: int, started_at: float) -> None:
        """Wait until every account has a score of `version` or later."""

        def read_version(name: str) -> int:
            scores = pl.scan_parquet(self._scores_directory / name)
            return scores.select(pl.col("model_version").first()).collect().item() or 0

        self.wait_until(lambda: read_version(max(self.list_score_files())) >= version)
        names = sorted(self.list_score_files(), reverse=True)
        earlier = next((name for name in names if read_version(name) < version), None)
        stop = (get_position(earlier) if earlier else 0) + SHARD_COUNT
        self.wait_until(lambda: self.read_position() >= stop)
        self.record_duration("pass", started_at, time.monotonic() - started_at)

    def time_part(self, stage: str, **options: int) -> pl.DataFrame:
        """Call `PartFeed.deliver_part(**options)`, and return the new scores of its accounts."""
        return self._wait_for_scores(
            stage, self.list_score_files(), *self._feed.deliver_part(**options)
        )

    def time_correction(self) -> None:
        self._wait_for_scores("corrected_part", self.list_score_files(), *self._feed.correct_part())

    def _wait_for_scores(
        self, stage: str, known_names: set[str], account_ids: pl.Series, renamed_at: float
    ) -> pl.DataFrame:
        """Return the scores of `account_ids` once new files, other than a pass's, have them all."""
        frames, position = [], get_position(max(known_names))
        while len(account_ids):
            self.wait_until(lambda: self.list_score_files() - known_names)
            known_names.add(name := min(self.list_score_files() - known_names))
            if get_position(name) == position:
                # The rename sets the change time, so reading the earlier files does not count.
                age = time.time() - (path := self._scores_directory / name).stat().st_ctime
                seconds = time.monotonic() - age - renamed_at
                frame = pl.read_parquet(path).filter(
                    pl.col("account_id").is_in(account_ids.implode())
                )
                account_ids = account_ids.filter(~account_ids.is_in(frame["account_id"].implode()))
                frames.append(frame)
            position = get_position(name)
        self.record_duration(stage, renamed_at, seconds)
        return pl.concat(frames).unique("account_id", keep="last", maintain_order=True)

    def time_command(self, stage: str, command: str, *arguments: object) -> None:
        """Run `fedspectra COMMAND` on the bank's TOML file."""
        started_at = time.monotonic()
        words = [sys.executable, "-m", "fedspectra", command, self._config_path, *arguments]
        subprocess.run([*map(str, words)], check=True, stdout=subprocess.DEVNULL)
        self.record_duration(stage, started_at, time.monotonic() - started_at)

    def compare_with_predict(self, scores: pl.DataFrame) -> float:
        """Return the largest relative difference of some of `scores` from those of `predict`.

        A repair may change the graph meanwhile, so later live scores of their version replace them.
        """
        scores, output_path = scores.sample(2000, seed=0), self.directory / "chosen.parquet"
        ids_path = self.directory / "chosen.txt"
        scores.select("account_id").write_csv(ids_path, include_header=False)
        options = ("--version", scores["model_version"][0], "--accounts-file", ids_path)
        self.time_command("predict_chosen", "predict", "--output", output_path, *options)
        expected, frames = pl.read_parquet(output_path), [scores]
        for name in self.list_score_files():
            with suppress(FileNotFoundError):
                frame = pl.read_parquet((self._scores_directory / name).read_bytes())
                frames.append(frame.join(expected, ["account_id", "model_version"], "semi"))
        latest = pl.concat(frames).sort("scored_at").unique("account_id", keep="last")
        pairs = latest.join(expected, "account_id")
        return (pairs["score_right"] / pairs["score"] - 1).abs().max()

    def record_duration(self, stage: str, started_at: float, seconds: float) -> None:
        print(f"{stage}: {seconds:.2f} s", file=sys.stderr)
        with (self.directory / "stages.jsonl").open("a") as file:
            file.write(json.dumps({"stage": stage, "at": started_at, "seconds": seconds}) + "\n")

    def read_durations(self) -> pl.DataFrame:
        """Return `stage`, its monotonic start time `at`, and `seconds` of every measurement."""
        return pl.read_ndjson((self.directory / "stages.jsonl").read_bytes(), schema=_EVENT_SCHEMA)


@contextmanager
def run_bank(
    feed: PartFeed, config_path: Path, launcher: Sequence[str] = ()
) -> Iterator[RunningBank]:
    """Start the client after the words of `launcher`, and yield once it has published a file."""
    command = [*launcher, sys.executable, "-m", "benchmarks.live_scores.client", config_path]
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
