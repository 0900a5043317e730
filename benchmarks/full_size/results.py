"""The output of all machines of one run."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from benchmarks.full_size.events import Event, read_events, read_lines, select_events
from benchmarks.full_size.plan import Plan


@dataclass
class Results:
    """Events by process or machine. The machines' clocks must agree."""

    record: list[Event]
    """That of `collect_record`."""
    banks: dict[str, list[Event]]
    replicas: dict[str, list[Event]]
    machines: dict[str, list[Event]]
    logs: dict[str, list[str]]

    @classmethod
    def read(cls, directory: Path) -> Self:
        """Read the exported files in `directory` and its subdirectories."""

        def find_files(pattern: str) -> dict[str, Path]:
            paths = directory.rglob(f"{pattern}.zst")
            return dict(sorted((path.name.partition(".")[0], path) for path in paths))

        def read_all_events(pattern: str) -> dict[str, list[Event]]:
            return {name: read_events(path) for name, path in find_files(pattern).items()}

        if not (records := read_all_events("consortium.record")):
            raise FileNotFoundError(f"{directory} has no output of the subcommand `collect`")
        return cls(
            records["consortium"],
            read_all_events("bank-*.events"),
            read_all_events("replica-*.events"),
            read_all_events("*.usage"),
            {name: read_lines(path) for name, path in find_files("*.log").items()},
        )

    @cached_property
    def plan(self) -> Plan:
        return msgspec.convert(select_events(self.record, "plan")[0]["plan"], Plan)

    @cached_property
    def versions(self) -> list[Event]:
        return select_events(self.record, "version")

    @cached_property
    def manifests(self) -> list[Event]:
        """Those of the rounds, in order."""
        manifests = (each["manifest"] for each in self.versions)
        return [each for each in manifests if each["origin"] == "training"]

    @cached_property
    def round_starts(self) -> dict[int, float]:
        """By round: the start that the replicas announced with the version before it."""
        rounds = {each["header"]["version"]: each["header"]["round"] for each in self.versions}
        starts = {}
        for events in self.banks.values():
            for each in select_events(events, "download"):
                if each["version"] in rounds:
                    starts.setdefault(rounds[each["version"]] + 1, []).append(each["next_start"])
        return {number: float(np.percentile(starts[number], 5)) for number in sorted(starts)}
