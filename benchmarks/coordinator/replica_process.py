"""One replica that records when it sees each event: `replica_process DIRECTORY NAME DATA`."""

import asyncio
import json
import logging
import re
import signal
import sys
import time
from collections import defaultdict
from pathlib import Path

import psutil
import uvloop

from fedspectra.coordinator import server
from fedspectra.coordinator.config import load_replica_config
from fedspectra.coordinator.replica import Replica

versions: dict[int, dict[str, float]] = defaultdict(dict)


class RecordingReplica(Replica):
    """Observes the replicated state, and changes nothing."""

    async def run(self) -> None:
        observer = asyncio.create_task(self._record_events())
        try:
            await super().run()
        finally:
            observer.cancel()

    async def _record_events(self) -> None:
        while len(children := psutil.Process().children()) < 2 or not self.is_caught_up:
            await asyncio.sleep(0.05)  # Until both etcd and the weighting process run.
        update_count = 0
        while True:
            await self.metadata.changed.wait()
            state, now = self.state, time.time()
            if "available" not in versions[state.version]:
                cpu_seconds = time.process_time()
                cpu_seconds += sum(sum(child.cpu_times()[:2]) for child in children)
                versions[state.version] |= {"available": now, "cpu": cpu_seconds}
                update_count = 0
            if len(state.updates) > update_count:
                update_count = len(state.updates)
                versions[state.round] |= {"accepted": now, "update_count": update_count}


def read_peak_bytes(process: psutil.Process) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10


async def main(directory: Path, name: str, data_directory: Path) -> None:
    server.Replica = RecordingReplica
    config = load_replica_config(directory / "replicas" / name, data_directory / name)
    task = asyncio.create_task(server.run_replica(config))

    def stop() -> None:
        processes = [psutil.Process(), *psutil.Process().children()]
        trace = {"versions": versions, "peak_bytes": sum(map(read_peak_bytes, processes))}
        (directory / f"server-{name}.json").write_text(json.dumps(trace))
        task.cancel()

    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop)
    await asyncio.wait([task])
    if not task.cancelled():
        task.result()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(name)s %(message)s")
    uvloop.run(main(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[3])))
