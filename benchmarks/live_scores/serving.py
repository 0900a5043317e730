"""Payments over HTTP at fixed rates, from `fedspectra serve` beside a running client."""

import subprocess
import sys
import threading
import time
from contextlib import closing
from datetime import UTC
from http import HTTPStatus
from http.client import HTTPConnection
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
import psutil

from benchmarks.bank_scale.cluster import run_cluster
from benchmarks.bank_scale.processes import read_anonymous_gib
from benchmarks.live_scores.feed import PartFeed
from benchmarks.live_scores.open_loop import send_requests
from benchmarks.live_scores.running_bank import CLIENT_SETTINGS, run_bank
from fedspectra.client.config import load_client_config
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.epochs import _decode_epoch
from fedspectra.client.scoring.scorer import resolve_account_ids
from fedspectra.client.serving.schema import Payment, PaymentReply
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.learning.payments import PaymentPredictor, Payments
from fedspectra.tables.keys import compute_node_keys

_RATES = (1000, 5000, 10_000)
_TARGET_RATE = 5000
_SECONDS_PER_RATE = 5
_CHECKED_COUNT = 1000
_IDLE_CPU_PERCENT = 10
_TOKEN = b"benchmark"
_REQUEST = (
    b"POST /v1/payments/score HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %b\r\n"
    b"Content-Length: %d\r\n\r\n%b"
)


def measure_serving(feed: PartFeed, _: int, round_interval: float) -> dict:
    """Return the latencies at each of `_RATES` without the client, then over a round beside it.

    That round has a part, a training step, a new version and the passes that follow them.
    """
    address = allocate_local_addresses(1)[0].url.removeprefix("https://")
    settings = f'{CLIENT_SETTINGS}\nserving = {{listen = "{address}", token_file = "token"}}'
    with run_cluster(feed.dataset, settings, round_interval) as path:
        (path.parent / "token").write_bytes(_TOKEN)
        with run_bank(feed, path) as bank:
            bank.wait_until((path.parent / "state" / "model.bin").exists)
        with psutil.Popen([sys.executable, "-m", "fedspectra", "serve", path]) as server:
            try:
                load = _PaymentLoad(feed, path, server)
                results = {"start_seconds": load.wait_until_idle()}
                for rate in _RATES:
                    results[f"{rate}_per_s"] = load.measure_rate(rate, _SECONDS_PER_RATE)
                with run_bank(feed, path):
                    results["round"] = load.measure_rate(
                        _TARGET_RATE, round_interval, has_part=True
                    )
                    account_id, output_path = (
                        feed.create_part(0)["src"][0],
                        path.with_name("one.csv"),
                    )
                    results["explain_seconds"] = _time_command("explain", path, account_id)
                    results["predict_seconds"] = _time_command(
                        "predict", path, "--account", account_id, "--output", output_path
                    )
                sizes = [read_anonymous_gib(each.pid) for each in (server, *server.children())]
                return results | {"server_gib": sizes}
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
        self._config = load_client_config(config_path)
        self._graphs = ScoredGraphs(self._config.state_directory)

    def wait_until_idle(self) -> float:
        """Return the seconds until the server has loaded its state."""
        started_at = time.monotonic()
        while self._server.cpu_percent(1) > _IDLE_CPU_PERCENT or not self._is_ready():
            if self._server.poll() is not None:
                raise RuntimeError("`fedspectra serve` has exited.")
        return time.monotonic() - started_at

    def _is_ready(self) -> bool:
        with closing(HTTPConnection(*self._config.serving.parse_address())) as connection:
            try:
                connection.request("GET", "/readyz")
            except ConnectionRefusedError:
                return False
            return connection.getresponse().status == HTTPStatus.OK

    def measure_rate(self, rate: int, duration: float, *, has_part: bool = False) -> dict:
        self._part_index += 1
        rows = self._feed.create_part(self._part_index, round(rate * duration))
        rows = rows.select("src", "dst", "amount", "timestamp")
        bodies = [*map(msgspec.json.encode, rows.iter_rows(named=True))]
        requests = [_REQUEST % (_TOKEN, len(body), body) for body in bodies]
        cpu_seconds = self._read_cpu_seconds()
        if has_part:
            threading.Timer(_SECONDS_PER_RATE, self._feed.prepare_part()[1]).start()
        responses, seconds = send_requests(self._config.serving.parse_address(), requests, rate)
        cpu_seconds = self._read_cpu_seconds() - cpu_seconds
        answers = [
            (body, msgspec.json.decode(response.partition(b"\r\n\r\n")[2], type=PaymentReply))
            for body, response in zip(bodies, responses, strict=True)
            if response.startswith(b"HTTP/1.1 200")
        ]
        errors = self._compute_errors(answers[-_CHECKED_COUNT:])
        result = {
            "median_p99_max_ms": np.quantile(1000 * seconds, [0.5, 0.99, 1]).round(2).tolist(),
            "cpu_ms_per_payment": round(1000 * cpu_seconds / len(requests), 3),
            "answered_share": len(answers) / len(requests),
            "checked_count": len(errors),
            "median_p99_max_error": np.quantile(errors or [np.nan], [0.5, 0.99, 1]).tolist(),
            "state_count": len({(each.graph_version, each.model_version) for _, each in answers}),
        }
        periods = np.array_split(1000 * seconds, max(round(duration / _SECONDS_PER_RATE), 1))
        p99_by_period = [round(float(np.quantile(each, 0.99)), 1) for each in periods]
        print(rate, "p99 of each 5 s:", *p99_by_period, file=sys.stderr)
        return result

    def _read_cpu_seconds(self) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in (self._server, *self._server.children()))

    def _compute_errors(self, answers: list[tuple[bytes, PaymentReply]]) -> list[float]:
        """Return the relative differences from PyTorch's exact scores in the last reply's state."""
        last, directory, errors = answers[-1][1], self._config.state_directory, []
        graph, examples = (current := self._graphs.load_current()).graph, current.derived.examples
        path = max(directory.glob(f"epochs/{last.model_version:012}-*.epoch"))
        epoch = _decode_epoch(path.read_bytes(), path)
        predictor = PaymentPredictor(epoch.create_predictor(graph, examples))
        predictor.weights = None
        for body, reply in answers:
            if (reply.graph_version, reply.model_version) != (graph.version, epoch.version):
                continue
            payment = msgspec.json.decode(body, type=Payment)
            keys = compute_node_keys(pl.Series([payment.src, payment.dst]))
            nodes = np.minimum(graph.find_nodes(keys).view(np.uint32), graph.node_count)
            values = (
                np.float32([payment.amount]),
                np.array([payment.timestamp.replace(tzinfo=UTC).timestamp()]),
            )
            rows = resolve_account_ids(graph, [each.account_id for each in reply.scores])
            expected = predictor.predict_probabilities(
                Payments(nodes[None], keys[None], *values), np.zeros_like(rows), rows
            )[:, 1]
            errors.append(float(np.abs([each.score for each in reply.scores] / expected - 1).max()))
        return errors
