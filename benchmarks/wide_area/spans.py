"""Runs a replica or a group of banks, and records the duration of each step of a round.

Usage: `spans DIRECTORY NAME KEEPALIVE_TIMEOUT MODULE ARGUMENT...`
"""

import functools
import json
import pkgutil
import runpy
import sys
import time
from pathlib import Path

from fedspectra.transport import pool

REPLICA_STEPS = {
    "window": "load.window:TransferWindow.start_transfer",
    "accept": "pipeline.acceptor:Acceptor.accept_update",
    "segment": "storage.replication:ReplicatedStore.store_segment",
    "record": "storage.metadata:MetadataStore.append_record",
    "seal": "storage.metadata:MetadataStore.seal_round",
    "aggregate": "pipeline.aggregator:Aggregator.aggregate_round",
    "publish": "storage.replication:ReplicatedStore.store_blobs",
    "commit": "storage.metadata:MetadataStore.commit_version",
    "load": "storage.chain:VersionChain.advance",
    "announce": "concurrency:GradualSignal.notify",
}
_STEPS = {
    "handshake": "aiohttp:TCPConnector._create_connection",
    "upload": "fedspectra.client.participant:Participant._send_update",
} | {step: f"fedspectra.coordinator.{path}" for step, path in REPLICA_STEPS.items()}


def _trace_method(file, step: str, path: str) -> None:
    owner_path, _, name = path.rpartition(".")
    method = getattr(owner := pkgutil.resolve_name(owner_path), name)

    @functools.wraps(method)
    async def run_traced(self, *arguments, **options):
        started_at, label = time.time(), step
        result = await method(self, *arguments, **options)
        if step == "window":
            label += f" {sys._getframe(1).f_code.co_name}"
        file.write(json.dumps([label, started_at, time.time()]).encode() + b"\n")
        return result

    setattr(owner, name, run_traced)


def main() -> None:
    directory, name, keepalive_timeout, *sys.argv = sys.argv[1:]
    pool._KEEPALIVE_TIMEOUT = float(keepalive_timeout)
    with Path(directory, f"spans-{name}.jsonl").open("ab", buffering=0) as file:
        for step, path in _STEPS.items():
            if name.startswith("replica") or step not in REPLICA_STEPS:
                _trace_method(file, step, path)
        runpy.run_module(sys.argv[0], run_name="__main__")


if __name__ == "__main__":
    main()
