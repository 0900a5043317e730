"""The measured client process: `python -m benchmarks.bank_scale.bank CONFIG ROUND_COUNT`."""

import sys
from pathlib import Path

from fedspectra.system.allocator import freeze_imported_objects, share_malloc_arena

if __name__ == "__main__":
    # As in `fedspectra client`, this precedes the imports that start threads.
    share_malloc_arena()
    with freeze_imported_objects():
        from benchmarks.bank_scale.measured_client import run_rounds

    run_rounds(Path(sys.argv[1]), int(sys.argv[2]))
