"""The consortia of the benchmark, each as a list of cases."""

import os
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing import get_context

from benchmarks.detection import held_out
from benchmarks.detection.cases import (
    RATES,
    TIMINGS,
    Case,
    convert_bank,
    create_case,
    measure_snapshots,
)
from benchmarks.detection.generators import economy
from benchmarks.detection.generators.public import BANK_COUNT, PUBLIC_GRAPHS, partition_public
from fedspectra.simulation.dataset import Snapshot
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium

FAMILIES = {
    "held_out": [("held_out", "sliding"), ("held_out", "disjoint")],
    "generated": [("product", "sliding"), ("economy", "sliding"), ("economy", "disjoint")],
    "public": [("public", name) for name in PUBLIC_GRAPHS],
}
SMALL_BANK_COUNT = 10
SNAPSHOT_COUNT = 6


@dataclass(frozen=True)
class Source:
    """One consortium. For a public graph, `mode` is its name."""

    generator: str
    mode: str
    seed: int


def create_executor(process_count):
    """Return a pool of single-threaded processes."""
    for name in ("OMP_NUM", "NUMBA_NUM", "POLARS_MAX", "OPENBLAS_NUM"):
        os.environ[name + "_THREADS"] = "1"
    return ProcessPoolExecutor(process_count, get_context("spawn"))


def list_jobs(source, bank_count, data_directory):
    """Yield, per bank, a picklable function that returns its case."""
    if source.generator == "held_out":
        for index in range(bank_count):
            yield partial(_create_held_out_case, source, index)
    elif source.generator == "economy":
        settings = economy.Settings(
            seed=source.seed,
            bank_count=bank_count,
            snapshot_count=SNAPSHOT_COUNT,
            mode=source.mode,
            corrupted_fraction=1.0,
            fault_rates=RATES,
            timings=tuple("from_start" if each == "fixed" else each for each in TIMINGS),
        )
        healthy = economy.plan_consortium(replace(settings, corrupted_fraction=0.0))
        for plans in zip(healthy, economy.plan_consortium(settings), strict=True):
            yield partial(_create_economy_case, *plans)
    elif source.generator == "product":
        settings = GenerationSettings(
            bank_count=bank_count,
            size_ratio=10,
            snapshot_count=SNAPSHOT_COUNT,
            columns=None,
            faults=FaultSettings(corrupted_share=0),
            seed=source.seed,
        )
        for index, bank in enumerate(generate_consortium(settings)):
            yield partial(create_case, bank.snapshots, source.seed, index)
    else:
        banks = partition_public(data_directory, source.mode, source.seed, SNAPSHOT_COUNT)
        for index, snapshots in enumerate(banks):
            yield partial(create_case, snapshots, source.seed, BANK_COUNT * source.seed + index)


def _create_held_out_case(source, index):
    bank = held_out.generate_bank(source.seed, index, source.mode, SNAPSHOT_COUNT)
    return convert_bank(bank)


def _create_economy_case(healthy_plan, faulty_plan):
    def measure_plan(plan, known=()):
        snapshots = list(economy.generate_snapshots(plan))
        rates = [each.fault_rate if each.fault_kind else 0.0 for each in snapshots]
        converted = [
            Snapshot(
                each.accounts,
                each.transfers,
                each.clean_transfers,
                each.is_append,
                event="+".join(each.benign_events) or None,
            )
            for each in snapshots
        ]
        start = next((index for index, rate in enumerate(rates) if rate), len(rates))
        return measure_snapshots(converted, rates, known[:start])

    healthy = measure_plan(healthy_plan)
    kinds = tuple(economy.FAULT_CATEGORIES[faulty_plan.fault_kind])
    faulty = measure_plan(faulty_plan, healthy)
    return Case(healthy, faulty, faulty_plan.fault_kind, kinds, faulty_plan.timing)
