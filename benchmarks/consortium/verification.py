"""Time `fedspectra verify` on the versions of a run, and project that to a year."""

import subprocess
import sys
import time
from pathlib import Path

from benchmarks.pack_size import VERSIONS_PER_YEAR
from fedspectra.protocol.kit import read_kit


def measure_verification(operator_kit: Path, version_count: int) -> dict[str, float]:
    """Return the seconds for all versions and for their second half, and the minutes for a year.

    The difference omits the start of the workers, and has mostly packed versions, as a year does.
    """
    url, seconds = read_kit(operator_kit).replicas[0].url, []
    for first_version in (0, version_count // 2):
        command = [sys.executable, "-m", "fedspectra", "verify", url, "--kit", operator_kit]
        started_at = time.monotonic()
        subprocess.run([*command, f"--from-version={first_version}"], check=True, stdout=sys.stderr)
        seconds.append(time.monotonic() - started_at)
    per_version = (seconds[0] - seconds[1]) / (version_count // 2)
    return {
        "all_seconds": round(seconds[0], 2),
        "second_half_seconds": round(seconds[1], 2),
        "minutes_per_year": round(per_version * VERSIONS_PER_YEAR / 60, 1),
    }
