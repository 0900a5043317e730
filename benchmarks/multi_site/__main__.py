"""Run one step of the benchmark on this machine."""

import argparse
from pathlib import Path

from benchmarks.consortium.options import add_workload_options
from benchmarks.multi_site import synthetic


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, function) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(function=function)
        return command

    synthetic_kits = add_command("prepare-synthetic", synthetic.write_kits)
    synthetic_kits.add_argument("hosts", nargs="+")
    add_workload_options(synthetic_kits)
    banks = add_command("synthetic-banks", synthetic.run_shard)
    banks.add_argument("--shard", type=int, default=0)
    banks.add_argument("--shards", type=int, default=1)
    add_command("check", synthetic.check_shard)
    add_command("rounds", synthetic.report_rounds)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
