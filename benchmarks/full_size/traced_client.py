"""Run `fedspectra ARGUMENTS`, and append the client's phases to EVENTS. It changes no behaviour.

Usage: python -m benchmarks.full_size.traced_client EVENTS ARGUMENTS...
"""

import functools
import inspect
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.full_size.events import Event, write_event
from fedspectra.cli.main import main
from fedspectra.protocol.base import compute_digest
from fedspectra.system.allocator import freeze_imported_objects, share_malloc_arena

_MIN_STEP_SECONDS = 0.05
"""Shorter steps, such as the polls of unchanged files, are not recorded."""


def install_hooks(path: Path) -> None:
    """Wrap the traced methods. Raise AttributeError if one of them has changed."""
    from fedspectra.client.bank import Client
    from fedspectra.client.downloads import VersionClient
    from fedspectra.client.participant import Participant
    from fedspectra.client.scoring.directory import ScoreDirectory
    from fedspectra.client.steps import StepRunner
    from fedspectra.transport.pool import ConnectionPool

    trace = functools.partial(_trace_method, path)
    trace(StepRunner, "run_step", "step", _describe_step)
    trace(Client, "observe_version", "observation", _describe_observation)
    trace(Client, "produce_update", "update", _describe_update)
    trace(Participant, "_send_update", "receipt", _describe_receipt)
    trace(Participant, "_wait_for_commit", "commit", _describe_commit)
    trace(Participant, "post_to_mailbox", "post", lambda reply, seconds: {})
    trace(VersionClient, "_verify_download", "download", _describe_download)
    trace(ConnectionPool, "send_request", "request", _describe_request)
    trace(ScoreDirectory, "publish_scores", "scores", _describe_scores)


def _trace_method(path: Path, owner: type, name: str, event: str, describe: Callable) -> None:
    """Record each call of a method as `event`, unless `describe` returns None.

    `describe` takes the result, which is None after an error, the call's duration, and those of
    the method's parameters that it names.
    """
    original = getattr(owner, name)
    signature = inspect.signature(original)
    names = [*inspect.signature(describe).parameters][2:]
    if missing := set(names) - signature.parameters.keys():
        raise AttributeError(f"{original.__qualname__} has no parameter {missing}")

    def record_call(start: float, arguments: tuple, keywords: dict, result, **error: str) -> None:
        call = signature.bind(*arguments, **keywords)
        call.apply_defaults()
        fields = describe(result, time.time() - start, *(call.arguments[each] for each in names))
        if fields is not None:
            write_event(path, event, start=round(start, 3), **fields, **error)

    def call_function(*arguments, **keywords):
        start = time.time()
        result = original(*arguments, **keywords)
        record_call(start, arguments, keywords, result)
        return result

    async def call_coroutine(*arguments, **keywords):
        start = time.time()
        try:
            result = await original(*arguments, **keywords)
        except Exception as error:
            record_call(start, arguments, keywords, None, error=repr(error)[:160])
            raise
        record_call(start, arguments, keywords, result)
        return result

    wrapper = call_coroutine if inspect.iscoroutinefunction(original) else call_function
    setattr(owner, name, functools.wraps(original)(wrapper))


def _describe_step(_, seconds, step) -> Event | None:
    return {"step": step} if seconds > _MIN_STEP_SECONDS or step == "training" else None


def _describe_observation(_, seconds, model_version) -> Event:
    return {"version": model_version.version}


def _describe_update(update, seconds, model_version) -> Event | None:
    return update and {"base": model_version.version}


def _describe_receipt(receipt, seconds, body) -> Event:
    fields = {"digest": compute_digest(body), "bytes": len(body)}
    if receipt:
        fields |= {"round": receipt.round, "update_id": receipt.update_id}
        fields |= {"is_own": receipt.update_digest == fields["digest"]}
    return fields


def _describe_commit(download, seconds, round_number) -> Event | None:
    return download and {"round": round_number, "version": download.model_version.version}


def _describe_download(download, seconds, response) -> Event | None:
    from fedspectra.protocol.wire import MODEL_LENGTH_HEADER

    return download and {
        "version": download.known.header.version,
        "header": compute_digest(download.known.signed_header.header.encode()),
        "model": compute_digest(response.body[: int(response.headers[MODEL_LENGTH_HEADER])]),
        "next_start": round(time.time() + download.round_starts_at - time.monotonic(), 3),
    }


def _describe_request(response, seconds, self, path, body) -> Event | None:
    resource = path.removeprefix("/v1/").partition("/")[0].partition("?")[0]
    if not resource.startswith(("mailbox", "updates")):
        return None
    return {
        "resource": "updates" if resource == "updates" else "mailbox",
        "replica": f"{self.host}:{self.port}",
        "status": response and response.status,
        "sent": sum(map(len, body)),
        "received": len(response.body) if response else 0,
    }


def _describe_scores(_, seconds, scores, shard_count) -> Event:
    return {"rows": len(scores), "shards": shard_count, "version": scores["model_version"].min()}


if __name__ == "__main__":
    # The command makes the same settings, but the hooks import the client before it runs.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    share_malloc_arena()
    with freeze_imported_objects():
        install_hooks(Path(sys.argv.pop(1)))
    main()
