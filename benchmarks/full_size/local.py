"""All steps on this machine."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.full_size.banks import run_banks
from benchmarks.full_size.collection import collect_record
from benchmarks.full_size.machine import REPOSITORY
from benchmarks.full_size.plan import Plan
from benchmarks.full_size.replica import write_kits
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.protocol.evidence import SLOT_SECONDS

_REPLICA_COUNT = 3


def run_locally(plan: Plan, directory: Path) -> Path:
    """Run `plan` in the new or empty `directory`, and return the output directory."""
    kits, data, output = (directory.absolute() / name for name in ("kits", "data", "output"))
    write_kits(plan, kits, allocate_local_addresses(_REPLICA_COUNT))
    with contextlib.ExitStack() as stack:
        for index in range(_REPLICA_COUNT):
            command = [sys.executable, "-m", __package__, "replica", kits, data, output, str(index)]
            stack.callback(stack.enter_context(subprocess.Popen(command, cwd=REPOSITORY)).terminate)
        # The first part is due when the set-up has ended.
        start_time = int(time.time() + min(1.5 * plan.interval, 150)) - SLOT_SECONDS
        run_banks(kits, [*range(plan.banks)], start_time, data, output)
        collect_record(kits, output)
    return output
