"""`python -m benchmarks.bank_scale [--quick] [--suite peer|scale] [--accounts N ...]`"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.bank_scale.processes import limit_cores, limit_memory, print_result, run_measured


def main() -> None:
    parser = argparse.ArgumentParser(description="One large bank on 8 cores. Needs Linux.")
    parser.add_argument("--quick", action="store_true", help="1M accounts instead of 4M")
    parser.add_argument("--suite", choices=["peer", "scale"], default="peer")
    parser.add_argument("--accounts", type=int, nargs="+", help="15 transfers are added for each")
    parser.add_argument("--late-labels", action="store_true", help="only dated fraud labels")
    parser.add_argument("--directory", type=Path, help="needs 1.5 GB per million accounts")
    parser.add_argument(
        "--memory-gib", type=float, help="occupy all other memory; only for an idle machine"
    )
    arguments = parser.parse_args()
    # Polars and Numba read their thread counts when they are imported.
    limit_cores()
    from benchmarks.bank_scale.comparison import compare_with_peer
    from benchmarks.bank_scale.dataset import Dataset
    from benchmarks.bank_scale.scaling import measure_size

    suites = {"peer": compare_with_peer, "scale": measure_size}
    run_measured("-m", "fedspectra.simulation.prepare")
    results = {}
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        limit_memory(arguments.memory_gib),
    ):
        for count in arguments.accounts or [1_000_000 if arguments.quick else 4_000_000]:
            dataset = Dataset(Path(directory, "bank"), count, has_late_labels=arguments.late_labels)
            results[count] = suites[arguments.suite](dataset)
    print_result(results if len(results) > 1 else results[count])


if __name__ == "__main__":
    main()
