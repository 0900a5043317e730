"""Failpoints, installed by wrapping functions by name. The product contains no switch for them."""

import functools
import inspect
import os
import pkgutil
import signal
import threading
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from typing import Literal

Moment = Literal["before", "after"]
Action = Literal["crash", "pause"]
_SIGNALS = {"crash": signal.SIGKILL, "pause": signal.SIGSTOP}

_COORDINATOR = "fedspectra.coordinator."
ACCEPT_STEPS = {
    "validate_update": _COORDINATOR + "pipeline.validation:validate_update",
    "write_segment": _COORDINATOR + "storage.disk:DiskStore.write_segment",
    "replicate_segment": _COORDINATOR + "storage.replication:ReplicatedStore.store_segment",
    "record_update": _COORDINATOR + "storage.metadata:MetadataStore.append_record",
    "issue_receipt": _COORDINATOR + "pipeline.acceptor:Acceptor.accept_update",
}
COMMIT_STEPS = {
    "seal_round": _COORDINATOR + "storage.metadata:MetadataStore.seal_round",
    "weigh_round": _COORDINATOR + "weighting.process:WeightingProcess.weigh_updates",
    "merge_update": _COORDINATOR + "pipeline.aggregation:merge_update",
    "write_blob": _COORDINATOR + "storage.disk:DiskStore.write_blob",
    "replicate_version": _COORDINATOR + "storage.replication:ReplicatedStore.store_blobs",
    "commit_version": _COORDINATOR + "storage.metadata:MetadataStore.commit_version",
    "delete_segments": _COORDINATOR + "storage.disk:DiskStore.delete_segments",
}
PACK_STEPS = {
    "write_pack": _COORDINATOR + "storage.disk:DiskStore.write_pack",
    "delete_packed_blobs": _COORDINATOR + "storage.disk:DiskStore.delete_packed_blobs",
}
OPERATOR_STEPS = {
    "switch_model": _COORDINATOR + "pipeline.amender:Amender.switch_model",
    "publish_configuration": _COORDINATOR + "storage.metadata:MetadataStore.publish_configuration",
}
CLIENT_STEPS = {
    "save_update": "fedspectra.client.outbox:Outbox.save",
    "send_update": "fedspectra.client.participant:Participant._send_update",
    "download_version": "fedspectra.client.downloads:VersionClient._download_next",
}


def replace_function(target: str, create_replacement: Callable[[Callable], Callable]) -> None:
    """Replace `module:Class.method` or `module:function` by `create_replacement(original)`."""
    owner_name, _, name = target.replace(":", ".").rpartition(".")
    owner = pkgutil.resolve_name(owner_name)
    original = getattr(owner, name)
    setattr(owner, name, functools.wraps(original)(create_replacement(original)))


class Failpoints:
    """Stops the process group once, at the armed step."""

    def __init__(self, steps: Mapping[str, str]) -> None:
        self._lock = threading.RLock()
        self._armed = None
        for step, target in steps.items():
            replace_function(target, functools.partial(self._wrap_step, step))

    def arm_failpoint(self, step: str, moment: Moment, action: Action, call_count: int = 1) -> None:
        """Apply `action` at `moment` of the `call_count`-th call of `step` from now."""
        with self._lock:
            self._armed, self._action, self._remaining_calls = (step, moment), action, call_count

    def _reach_step(self, step: str, moment: Moment) -> None:
        if self._armed != (step, moment):
            return
        with self._lock:
            self._remaining_calls -= 1
            if self._remaining_calls == 0:
                self._armed = None
                os.write(1, f"{moment} {step}\n".encode())
                os.killpg(0, _SIGNALS[self._action])

    def _wrap_step(self, step: str, function: Callable) -> Callable:
        async def call_coroutine(*arguments, **options):
            self._reach_step(step, "before")
            result = await function(*arguments, **options)
            self._reach_step(step, "after")
            return result

        def call_function(*arguments, **options):
            # Calls of the armed step run one at a time, so that `call_count` is exact.
            with self._lock if self._armed and self._armed[0] == step else nullcontext():
                self._reach_step(step, "before")
                result = function(*arguments, **options)
                self._reach_step(step, "after")
            return result

        return call_coroutine if inspect.iscoroutinefunction(function) else call_function
