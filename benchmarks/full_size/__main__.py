"""Run the main job on this machine, or with a subcommand, one step of a run on many machines."""

import argparse
import sys
import tempfile
from pathlib import Path

from benchmarks.full_size.plan import Plan, add_plan_options, create_plan
from fedspectra.protocol.kit import ReplicaAddress

_LOCAL_PLAN = {
    "banks": 30,
    "smallest": 20_000,
    "largest": 200_000,
    "rows_per_account": 60,
    "rounds": 20,
    "interval": 100,
    "fault_stride": 8,
    "onset_part": 2,
}
_QUICK_PLAN = {"banks": 4, "smallest": 2000, "largest": 4000, "rounds": 4, "interval": 5}


def run_all_steps(options: argparse.Namespace) -> None:
    from benchmarks.full_size.local import run_locally

    plan = create_plan(options, **(_QUICK_PLAN if options.quick else _LOCAL_PLAN))
    with tempfile.TemporaryDirectory() as temporary:
        options.output = run_locally(plan, options.directory or Path(temporary))
        report_results(options)


def prepare_kits(options: argparse.Namespace) -> None:
    """Write the plan and the kits, for one replica on each of HOSTS. Every machine needs KITS."""
    from benchmarks.full_size.replica import write_kits

    addresses = [
        ReplicaAddress(f"replica-{index + 1}", host, port, port + 1)
        for index, host in enumerate(options.hosts)
        for port in [options.port + 2 * index]
    ]
    write_kits(create_plan(options), options.kits, addresses)


def supervise_replica(options: argparse.Namespace) -> None:
    """Run the replica of one host until SIGTERM, and record the machine's usage."""
    from benchmarks.full_size.replica import run_replica

    run_replica(options.kits, options.index, options.data, options.output)


def supervise_banks(options: argparse.Namespace) -> None:
    """Run this machine's banks until the last round, and record the machine's usage."""
    from benchmarks.full_size.banks import run_banks

    banks = Plan.read(options.kits).assign_banks(options.count)[options.index]
    run_banks(options.kits, banks, options.start_time, options.data, options.output)


def collect_results(options: argparse.Namespace) -> None:
    """Read the consortium's record from the running replicas, after the banks have stopped."""
    from benchmarks.full_size.collection import collect_record

    collect_record(options.kits, options.output)


def report_results(options: argparse.Namespace) -> None:
    """Check and print the run whose machines' output is in OUTPUT and its subdirectories."""
    from benchmarks.full_size.report import print_report
    from benchmarks.full_size.results import Results

    sys.exit(0 if print_report(Results.read(options.output)) else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="4 tiny banks, for under a minute")
    parser.add_argument("--directory", type=Path, help="keeps the data, and `output` for `report`")
    add_plan_options(parser)
    parser.set_defaults(function=run_all_steps)
    commands = parser.add_subparsers()

    def add_command(name: str, function, *paths: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        for path in paths:
            command.add_argument(path, type=Path)
        return command

    prepare = add_command("prepare", prepare_kits, "kits")
    prepare.add_argument("hosts", nargs="+")
    prepare.add_argument("--port", type=int, default=8443, help="the first of two per replica")
    add_plan_options(prepare)
    replica = add_command("replica", supervise_replica, "kits", "data", "output")
    replica.add_argument("index", type=int, help="of this machine in HOSTS, from 0")
    banks = add_command("banks", supervise_banks, "kits", "data", "output")
    banks.add_argument("index", type=int, help="of this machine among the banks' machines, from 0")
    banks.add_argument("count", type=int, help="of the banks' machines")
    banks.add_argument(
        "--start-time",
        type=int,
        required=True,
        help="Unix time of the first live row, equal on all machines; part 0 is due 300 s later",
    )
    add_command("collect", collect_results, "kits", "output")
    add_command("report", report_results, "output")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
