"""Lets a running `serve` answer `explain` and `predict --account`, which then import no PyTorch.

They exchange one MessagePack message each way over a Unix socket in the state directory. Without an
answer, the command computes its result itself.
"""

import asyncio
import io
import logging
import os
import socket
import tomllib
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from fedspectra.protocol.errors import FedspectraError, InputError
from fedspectra.system.locks import try_lock_state

if TYPE_CHECKING:
    from fedspectra.client.serving.state import StateFollower

logger = logging.getLogger(__name__)

_SOCKET_NAME = "serve.sock"
_TIMEOUT = 10.0
MAX_ID_COUNT = 10_000


class PredictCommand(msgspec.Struct, tag=True):
    """Both paths are absolute. The command, and not the server, writes `output_path`."""

    config_path: str
    account_ids: list[str]
    output_path: str


class ExplainCommand(msgspec.Struct, tag=True):
    config_path: str
    account_id: str
    count: int
    as_json: bool


class Answer(msgspec.Struct):
    content: bytes = b""
    """The output file of `predict`, or the text of `explain`."""
    summary: str = ""
    """The result of `describe_sources`."""
    problems: list[str] = []
    error: str | None = None


def describe_sources(model_version: int, snapshot: int, delivered_at: float | None) -> str:
    """Return the end of the message of `predict`."""
    from fedspectra.client.health import format_age

    age = f"\nThe newest transfer file is {format_age(delivered_at)} old." if delivered_at else ""
    return f"(model version {model_version}, snapshot {snapshot}).{age}"


def request_answer(command: PredictCommand | ExplainCommand) -> Answer | None:
    """Return the answer of a running `serve` after logging its problems, or else None."""
    path = Path(command.config_path)
    try:
        name = tomllib.loads(path.read_text("utf-8-sig")).get("state_directory", "state")
        with (
            _open_address(path.parent / Path(str(name)).expanduser()) as address,
            socket.socket(socket.AF_UNIX) as connection,
        ):
            connection.settimeout(_TIMEOUT)
            connection.connect(str(address))
            connection.sendall(msgspec.msgpack.encode(command))
            connection.shutdown(socket.SHUT_WR)
            with connection.makefile("rb") as file:
                answer = msgspec.msgpack.decode(file.read(), type=Answer)
    except (OSError, ValueError):
        return None
    for problem in answer.problems:
        logger.warning("%s", problem)
    if answer.error:
        raise InputError(answer.error)
    return answer


async def serve_commands(state_directory: Path, follower: "StateFollower") -> None:
    """Answer the commands of this user and of root from the state of `follower`."""

    async def answer_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # After an error there is no answer, so the command meets that error itself and reports it.
        with closing(writer), suppress(FedspectraError, OSError, msgspec.DecodeError):
            command = decoder.decode(await reader.read())
            answer = await asyncio.to_thread(_answer_command, command, state_directory, follower)
            writer.write(msgspec.msgpack.encode(answer) if answer else b"")
            await writer.drain()

    decoder = msgspec.msgpack.Decoder(PredictCommand | ExplainCommand)
    with socket.socket(socket.AF_UNIX) as listener:
        try:
            with _open_address(state_directory) as address:
                address.unlink(missing_ok=True)
                listener.bind(str(address))
                address.chmod(0o600)
        except OSError as error:
            logger.warning("Cannot create %s: %s", state_directory / _SOCKET_NAME, error.strerror)
            return
        async with await asyncio.start_unix_server(answer_request, sock=listener) as server:
            await server.serve_forever()


@contextmanager
def _open_address(state_directory: Path) -> Iterator[Path]:
    """Yield a path of the socket within the limit of 108 bytes, for any `state_directory`."""
    descriptor = os.open(state_directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield Path(f"/proc/self/fd/{descriptor}", _SOCKET_NAME)
    finally:
        os.close(descriptor)


def _answer_command(
    command: PredictCommand | ExplainCommand, state_directory: Path, follower: "StateFollower"
) -> Answer | None:
    """Return None if `command` must ingest the files itself, or wait for the client's ingest."""
    from fedspectra.cli.score_reports import format_explanation
    from fedspectra.client import prediction
    from fedspectra.client.account_keys import UnknownAccountError
    from fedspectra.client.config import load_client_config
    from fedspectra.client.health import Health
    from fedspectra.client.scoring.explanation import explain_score

    with try_lock_state(state_directory) as is_client_stopped:
        if is_client_stopped:
            return None
    config, health = load_client_config(command.config_path), Health.load(state_directory)
    state, problems = follower.refresh_state(), health.list_problems()
    if state.selection_problem:
        return None
    try:
        if isinstance(command, ExplainCommand):
            explanation = explain_score(
                state.scorer, command.account_id, command.count, config.source
            )
            text = format_explanation(explanation).encode()
            return Answer(
                msgspec.json.encode(explanation) if command.as_json else text, "", problems
            )
        prediction.check_output_path(output_path := Path(command.output_path))
        config.check_outside_input(output_path, "--output")
        is_stale = health.is_overdue("ingest") or health.failed_at > health.checked_at
        if is_stale or not follower.has_ingested(config.source, state):
            return None
        scores = prediction.compute_scores(state.scorer, None, command.account_ids, config.source)
    except UnknownAccountError as error:
        return Answer(problems=problems, error=str(error))
    prediction.encode_scores(scores, output_path.suffix, file := io.BytesIO())
    summary = describe_sources(state.scorer.epoch.version, state.graph.snapshot, state.delivered_at)
    return Answer(file.getvalue(), summary, problems)
