"""`fedspectra serve` as real processes, and the commands that it answers."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
from urllib.error import URLError
from urllib.request import ProxyHandler, Request, build_opener

import polars as pl
import pytest

from fedspectra.cli.served_commands import PredictCommand, request_answer
from fedspectra.client.model_cache import save_model_version
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.system.locks import try_lock_state
from tests.support.polling import wait_until

COMMAND = (sys.executable, "-m", "fedspectra")


class Server:
    def __init__(self, bank):
        self.address = allocate_local_addresses(1)[0].url.removeprefix("https://")
        self.config_path, self.log_path = bank.directory / "serve.toml", bank.directory / "log"
        tables = (
            name for name in ("accounts", "transfers", "labels") if getattr(bank.source, name)
        )
        self.config_path.write_text(
            f'[serving]\nlisten = "{self.address}"\ntoken_file = "token"\nworkers = 2\n'
            f"[input]\nsettle_seconds = {bank.source.settle_seconds}\n"
            f"account_updates = {json.dumps(bank.source.account_updates)}\n"
            + "".join(f'{name} = "{getattr(bank.source, name)}"\n' for name in tables)
        )
        (bank.directory / "token").write_text("secret")
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen([*COMMAND, "serve", self.config_path], stderr=log)

    def read_page(self, path):
        """Return the body of a successful reply on a new connection, or else ""."""
        request = Request(f"http://{self.address}{path}", None, {"Authorization": "Bearer secret"})
        try:
            with build_opener(ProxyHandler({})).open(request) as response:
                return response.read().decode()
        except (URLError, ConnectionError):
            return ""

    def read_scores(self):
        """Return account 5's score on 40 connections, which reach both workers."""
        return [json.loads(self.read_page("/v1/accounts/5/score"))["score"] for _ in range(40)]

    def list_workers(self):
        return [*map(int, re.findall(r"Worker (\d+) is listening", self.log_path.read_text()))]

    def is_listening(self):
        host, port = self.address.split(":")
        with socket.socket() as connection:
            return connection.connect_ex((host, int(port))) == 0

    def run_command(self, name, *arguments):
        environment = os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}
        command = [*COMMAND, name, self.config_path, *arguments]
        return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)


@pytest.fixture
async def server(bank):
    save_model_version(bank.directory / "state", bank.model_version)
    server = Server(bank)
    with server.process:
        try:
            await wait_until(lambda: server.process.poll() or server.read_page("/readyz"))
            assert len(server.list_workers()) == 2, server.log_path.read_text()
            yield server
        finally:
            server.process.kill()


async def test_workers_share_the_address_and_the_metrics_and_survive_a_kill(bank, server):
    expected = pytest.approx([bank.predict_scores()["score"][5]] * 40, rel=1e-5)
    assert server.read_scores() == expected
    assert 'count{route="/v1/accounts/{id}/score",status="200"} 40' in server.read_page("/metrics")
    assert "error: cannot listen on serving.listen" in server.run_command("serve").stderr

    (bank.directory / "token").write_text("valid only after a restart")
    os.kill(server.list_workers()[0], signal.SIGKILL)
    await wait_until(lambda: 'failures_total{step="worker"} 1' in server.read_page("/metrics"))
    assert server.read_scores() == expected
    await wait_until(lambda: len(server.list_workers()) == 3)
    bank.deliver_transfer(5, 9)
    scores = [bank.predict_scores()["score"][5]] * 40
    assert scores != expected
    await wait_until(lambda: server.read_scores() == pytest.approx(scores, rel=1e-5))

    server.process.kill()
    await wait_until(lambda: not server.is_listening())


async def test_commands_get_their_own_result_from_the_server_without_pytorch(bank, server):
    output_path, state_directory = bank.directory / "chosen.csv", bank.directory / "state"
    command = PredictCommand(str(server.config_path), ["5"], str(output_path))
    assert (state_directory / "serve.sock").stat().st_mode & 0o777 == 0o600
    assert request_answer(command) is None  # Without a client, the command ingests by itself.
    with try_lock_state(state_directory):
        predicted = server.run_command("predict", "--account", "5", "--output", output_path)
        explained = server.run_command("explain", "5")
        refused = server.run_command("explain", "650")
        assert not any("torch" in each.stderr for each in (predicted, explained, refused))
        assert predicted.stdout.startswith(f"Wrote 1 scores to {output_path} (model version 1,")
        expected = bank.predict_scores()["score"][5]
        assert pl.read_csv(output_path)["score"].item() == pytest.approx(expected, rel=1e-5)
        assert refused.returncode == 1 and "'650'" in refused.stderr

        path = min(bank.source.transfers.iterdir())
        pl.read_parquet(path).tail(1).write_parquet(path.with_stem("unread"))
        assert request_answer(command) is None  # It must wait for the client's ingest.

        server.process.kill()
        computed = server.run_command("explain", "5")
        assert "torch" in computed.stderr and computed.stdout == explained.stdout != ""
