"""The settings of one run, which every machine reads from the directory of the kits."""

import argparse
import math
from pathlib import Path
from typing import Literal, NamedTuple, Self

import msgspec
import numpy as np

from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.policy import RoundPolicy

PLAN_FILE = "plan.json"
_SETUP_PART_COUNT = 6
"""Parts for the time before the first round, and for rounds that overrun."""
_CLIENT_OVERHEAD_ROWS = 5_000_000
"""A client without rows needs about as much memory as so many rows add."""


class Fault(NamedTuple):
    """A defect of a bank's export that affects the share `rate` of the rows from `onset_part`."""

    kind: str
    rate: float
    onset_part: int


_FAULT_CYCLE = (("duplicate", 0.1), ("phantom", 0.2), ("drop", 0.2), ("drop", 0.5))


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The workload and the scenarios. Parts count from 0, and each has one slot of 5 minutes."""

    banks: int = 400
    smallest: int = 1_000_000
    largest: int = 12_000_000
    """Bank `index` has `largest / (index + 1)` accounts, and at least `smallest`."""
    rows_per_account: int = 15
    """In the history of 28 days."""
    rounds: int = 10
    interval: float = RoundPolicy().round_interval
    seed: int = 1
    fault_stride: int = 20
    onset_part: int = 4
    """From this part on, one of every `fault_stride` banks has a fault."""
    defect_part: int | None = None
    """From this part on, 30% of the banks share one defect."""
    defect_kind: Literal["duplicate", "phantom", "drop"] = "drop"
    defect_rate: float = 0.2
    large_part: int | None = None
    """This part has `large_factor` times the usual rows at every bank."""
    large_factor: int = 30
    kill_aggregator_round: int | None = None
    kill_follower_round: int | None = None
    """In these rounds, SIGKILL ends that replica once a tenth of the banks have reported."""
    replica_downtime: float = 20.0
    restart_round: int | None = None
    """SIGKILL ends 30% of the clients in this round, once their machine's first update is ready."""

    @classmethod
    def read(cls, directory: Path) -> Self:
        return msgspec.json.decode((directory / PLAN_FILE).read_bytes(), type=cls)

    def write(self, directory: Path) -> None:
        (directory / PLAN_FILE).write_bytes(msgspec.json.encode(self))

    @property
    def account_counts(self) -> np.ndarray:
        return np.maximum(self.smallest, self.largest // np.arange(1, self.banks + 1))

    @property
    def part_count(self) -> int:
        return math.ceil(self.rounds * self.interval / SLOT_SECONDS) + _SETUP_PART_COUNT

    def get_fault(self, bank: int) -> Fault | None:
        if bank % self.fault_stride == 7 % self.fault_stride:
            return Fault(*_FAULT_CYCLE[bank // self.fault_stride % 4], self.onset_part)
        if self.defect_part is not None and bank % 10 in (2, 5, 8):
            return Fault(self.defect_kind, self.defect_rate, self.defect_part)
        return None

    def is_restarted(self, bank: int) -> bool:
        return self.restart_round is not None and bank % 10 in (0, 3, 5)

    def assign_banks(self, machine_count: int) -> list[list[int]]:
        """Return each machine's banks. The next largest goes to the least loaded machine."""
        machines, loads = [[] for _ in range(machine_count)], np.zeros(machine_count)
        for bank, account_count in enumerate(self.account_counts):
            machines[index := loads.argmin()].append(bank)
            loads[index] += account_count * self.rows_per_account + _CLIENT_OVERHEAD_ROWS
        return machines


def get_bank_id(bank: int) -> str:
    return f"bank-{bank:03}"


def add_plan_options(parser: argparse.ArgumentParser) -> None:
    """Add one option for each field of `Plan`."""
    group = parser.add_argument_group("plan", "benchmarks/full_size/plan.py describes these.")
    for field in msgspec.structs.fields(Plan):
        group.add_argument(
            f"--{field.name.replace('_', '-')}",
            default=argparse.SUPPRESS,
            help=f"default: {field.default}",
        )


def create_plan(options: argparse.Namespace, **defaults: object) -> Plan:
    """Return the plan in `options`. `defaults` replace those of `Plan`."""
    given = {key: value for key, value in vars(options).items() if key in Plan.__struct_fields__}
    return msgspec.convert(defaults | given, Plan, strict=False)
