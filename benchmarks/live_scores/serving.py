"""Payments over HTTP at fixed rates, from `fedspectra serve` beside a running client."""

import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.processes import read_anonymous_gib
from benchmarks.live_scores.feed import PartFeed
from benchmarks.live_scores.open_loop import send_requests
from benchmarks.live_scores.running_bank import CLIENT_SETTINGS, run_bank
from fedspectra.client.config import load_client_config
from fedspectra.client.serving.queries import create_payment_query, score_queries
from fedspectra.client.serving.schema import Payment, PaymentReply
from fedspectra.client.serving.state import ServingState, StateFollower
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.learning.payments import PaymentPredictor

_RATES = (1000, 2500, 5000, 10_000)
_TARGET_RATE = 5000
_SECONDS_PER_RATE = 5
_MAX_REQUEST_COUNT = 30_000
_ROUND_INTERVAL = 300.0
_TOKEN = b"benchmark"
_REQUEST = (
    b"POST /v1/payments/score HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %b\r\n"
    b"Content-Length: %d\r\n\r\n%b"
)


def measure_serving(feed: PartFeed, _: int) -> dict:
    """Return the latencies at each of `_RATES`, and then while the bank ingests a part."""
    address = allocate_local_addresses(1)[0].url.removeprefix("https://")
    settings = f'{CLIENT_SETTINGS}\nserving = {{listen = "{address}", token_file = "token"}}'
    with run_cluster(feed.dataset, settings, _ROUND_INTERVAL) as path, run_bank(feed, path) as bank:
        (path.parent / "token").write_bytes(_TOKEN)
        bank.wait_until(lambda: "of all accounts" in (path.parent / "client.log").read_text())
        with psutil.Popen([sys.executable, "-m", "fedspectra", "serve", path]) as server:
            try:
                load = _PaymentLoad(feed, path, server)
                bank.wait_until((load.config.state_directory / "serve.sock").exists)
                results = {f"{rate}_per_s": load.measure_rate(rate) for rate in _RATES}
                account_id, output_path = feed.create_part(0)["src"][0], path.with_name("one.csv")
                results["explain_seconds"] = _time_command("explain", path, account_id)
                results["predict_seconds"] = _time_command(
                    "predict", path, "--account", account_id, "--output", output_path
                )
                results["beside_a_part"] = load.measure_rate(_TARGET_RATE, delivers_part=True)
                return results | {"worker_gib": round(read_anonymous_gib(server.pid), 2)}
            finally:
                server.terminate()


def _time_command(*arguments: object) -> list[float]:
    durations = []
    for _ in range(3):
        command, started_at = [sys.executable, "-m", "fedspectra", *arguments], time.monotonic()
        subprocess.run([*map(str, command)], check=True, stdout=subprocess.DEVNULL)
        durations.append(round(time.monotonic() - started_at, 2))
    return durations


class _PaymentLoad:
    """Each measurement sends the payments of another future part, so that none repeats."""

    def __init__(self, feed: PartFeed, config_path: Path, server: psutil.Process) -> None:
        self._feed, self._server, self._part_index = feed, server, 0
        self.config = load_client_config(config_path)
        self._follower = StateFollower(self.config.state_directory, self.config.source)

    def measure_rate(self, rate: int, *, delivers_part: bool = False) -> dict:
        self._part_index += 1
        rows = self._feed.create_part(self._part_index).select("src", "dst", "amount", "timestamp")
        rows = rows.head(min(rate * _SECONDS_PER_RATE, _MAX_REQUEST_COUNT))
        bodies = [*map(msgspec.json.encode, rows.iter_rows(named=True))]
        requests = [_REQUEST % (_TOKEN, len(body), body) for body in bodies]
        before, cpu_seconds = self._follower.refresh_state(), self._read_cpu_seconds()
        if delivers_part:
            self._feed.deliver_part(has_duplicates=False)
        responses, seconds = send_requests(self.config.serving.parse_address(), requests, rate)
        cpu_seconds = self._read_cpu_seconds() - cpu_seconds
        answers = [
            (
                msgspec.json.decode(body, type=Payment),
                msgspec.json.decode(response.partition(b"\r\n\r\n")[2], type=PaymentReply),
            )
            for body, response in zip(bodies, responses, strict=True)
            if response.startswith(b"HTTP/1.1 200")
        ]
        states = {
            (each.graph.version, each.scorer.epoch.version): each
            for each in (before, self._follower.refresh_state())
        }
        errors = []
        for key, state in states.items():
            own = [
                each for each in answers if (each[1].graph_version, each[1].model_version) == key
            ]
            errors += self._compute_errors(state, own)
        result = {
            "median_p99_max_ms": np.quantile(1000 * seconds, [0.5, 0.99, 1]).round(2).tolist(),
            "cpu_ms_per_payment": round(1000 * cpu_seconds / len(requests), 3),
            "answered_share": len(answers) / len(requests),
            "checked_share": len(errors) / len(requests),
            "max_relative_error": max(errors, default=None),
            "graph_version_count": len({reply.graph_version for _, reply in answers}),
        }
        print(rate, result, file=sys.stderr)
        return result

    def _read_cpu_seconds(self) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in (self._server, *self._server.children()))

    def _compute_errors(
        self, state: ServingState, answers: list[tuple[Payment, PaymentReply]]
    ) -> list[float]:
        """Return each reply's largest relative difference from the scores of PyTorch."""
        graph, options, expected = state.graph, self.config.source, []
        queries = [create_payment_query(graph, state.window, each, options) for each, _ in answers]
        predictor = PaymentPredictor(state.scorer.predictor)
        predictor.weights = None
        for start in range(0, len(queries), 64):
            expected += score_queries(predictor, queries[start : start + 64])
        return [
            float(np.abs([each.score for each in reply.scores] / scores - 1).max())
            for (_, reply), scores in zip(answers, expected, strict=True)
        ]
