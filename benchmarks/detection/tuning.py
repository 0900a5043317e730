"""Run `python -m benchmarks.detection.tuning [--quick]` to fit `detection.window.margins.MARGINS`.

A replay records each test's size and terms. Gradient descent then maximizes a smoothed recall less
a multiple of the smoothed false flags. The histories depend on the margins, so the two alternate.
"""

import argparse
import json
import math
import operator
import subprocess
import sys
import tempfile
from functools import partial
from importlib import import_module

import numpy as np
import torch

from benchmarks.detection.cases import convert_bank
from benchmarks.detection.consortia import (
    FAMILIES,
    SMALL_BANK_COUNT,
    SNAPSHOT_COUNT,
    Source,
    create_executor,
    list_jobs,
)
from benchmarks.detection.replay import CORRUPTED_SHARE, create_contribution
from fedspectra.detection.state import BankState
from fedspectra.detection.window.detector import WindowDetector
from fedspectra.detection.window.hypotheses import TESTS
from fedspectra.detection.window.margins import Margins
from fedspectra.detection.window.record import add_window

PRIOR = Margins(
    multiples={
        "consortium_error": 6.0,
        "duplicate_error": 4.0,
        "history_error": 4.0,
        "few_banks": 20.0,
        "skewness": 30.0,
        "unreported_event": 8.0,
        "merger": 1.5,
        "growth": 0.3,
        "own_variation": 1.5,
    },
    # Real account ids correlate with activity, and generated ones do not.
    floors={test.name: 0.025 for test in TESTS} | {"silent_ids consortium": 0.04},
)
"""The starting point, where a number stays unless the generators say otherwise."""
PRIOR_WEIGHT = 1.5e-3
FALSE_FLAG_COST = 8
RETIRED_GENERATORS = ("fc4dca8", "ef79329")
"""Commits with an earlier held-out generator. Without them, the fit does not carry over."""
SETTINGS = {(2, None): (1, 1), (1, None): (0.5, 0.7), (2, SMALL_BANK_COUNT): (0.25, 0.5)}
"""By rounds per snapshot and banks per consortium: the weights of recall and of false flags."""


def record_tests(cases, round_count, margins):
    """Return the sizes (window, test), terms (window, test, term) and weights of `cases`.

    Every bank is tested healthy and faulty, against one consortium in which 5% are faulty.
    """
    histories = [case.healthy for case in cases] + [case.faulty for case in cases]
    banks = [BankState() for _ in histories]
    start = math.ceil(CORRUPTED_SHARE * len(cases))
    members, version, sizes, terms = slice(start, start + len(cases)), 0, [], []
    for snapshot, reports in enumerate(zip(*histories, strict=True)):
        contributions = [create_contribution(0, snapshot, each, 0) for each in reports]
        for _ in range(round_count):
            records = [
                bank.window if version else add_window(bank.window, contribution, 1)
                for bank, contribution in zip(banks, contributions, strict=True)
            ]
            detector, version = WindowDetector(records[members], margins), version + 1
            detector.assess_banks(banks, contributions, version)
        scores = detector.score_records([bank.window for bank in banks])
        sizes.append(scores.sizes.T)
        terms.append(np.stack([scores.terms[name] for name in margins.multiples]).T)
    return np.concatenate(sizes), np.concatenate(terms), _weigh_windows(cases, histories)


def _weigh_windows(cases, histories):
    """Return a weight per window: positive if it should be flagged, negative if it should not."""
    is_faulty = np.array([[report.fault_rate > 0 for report in each] for each in histories]).T
    fault_counts = is_faulty.cumsum(axis=0)
    is_step = [case.timing != "ramp" for case in cases] * 2
    weights = np.where(
        is_faulty, is_step * (1 + 2.0 * (fault_counts == 1)), -0.05 * (fault_counts > 0)
    )
    weights[:, : len(cases)] = -1
    return weights.ravel()


def record_settings(consortia, margins, executor):
    """Return the results of `record_tests` for all `SETTINGS`, with normalized weights."""
    parts = []
    for (round_count, size), (recall_weight, false_weight) in SETTINGS.items():
        groups = consortia
        if size:
            groups = [
                each[start : start + size]
                for each in consortia
                for start in range(0, len(each), size)
            ]
        record = partial(record_tests, round_count=round_count, margins=margins)
        sizes, terms, weights = map(np.concatenate, zip(*executor.map(record, groups), strict=True))
        weights[weights > 0] *= recall_weight / weights[weights > 0].sum()
        weights[weights < 0] *= FALSE_FLAG_COST * false_weight / np.count_nonzero(weights == -1)
        parts.append((sizes, terms, weights))
    return [torch.tensor(np.concatenate(each)).float() for each in zip(*parts, strict=True)]


def fit_margins(margins, sizes, terms, weights):
    """Return the margins that gradient descent reaches from `margins`."""
    prior, logarithms = (
        torch.tensor([*each.floors.values(), *each.multiples.values()]).log()
        for each in (PRIOR, margins)
    )
    floor_count = len(PRIOR.floors)
    floor_indices = [[*PRIOR.floors].index(test.name) for test in TESTS]

    def compute_levels(sizes, terms):
        squares = (2 * logarithms).exp()
        thresholds = (squares[floor_indices] + terms.square() @ squares[floor_count:]).sqrt()
        return (sizes / thresholds).amax(dim=1).clamp(min=1e-3)

    is_close = compute_levels(sizes, terms).log().abs() < 1.5
    sizes, terms, weights = sizes[is_close], terms[is_close], weights[is_close]
    optimizer = torch.optim.Adam([logarithms.requires_grad_()], 0.03)
    for _ in range(150):
        gain = weights @ torch.sigmoid(10 * compute_levels(sizes, terms).log())
        optimizer.zero_grad()
        (PRIOR_WEIGHT * (logarithms - prior).square().sum() - gain).backward()
        optimizer.step()
    values = [float(f"{each:.2g}") for each in logarithms.exp().tolist()]
    return Margins(
        dict(zip(PRIOR.multiples, values[floor_count:], strict=True)),
        dict(zip(PRIOR.floors, values[:floor_count], strict=True)),
    )


def create_retired_case(archive, source, bank_index):
    """Return a case of the generator in the zip file `archive`."""
    if archive not in sys.path:
        sys.path.append(archive)
    generate_bank = import_module(source.generator).generate_bank
    return convert_bank(generate_bank(source.seed, bank_index, source.mode, SNAPSHOT_COUNT), False)


def list_consortia(temporary_directory):
    """Yield the jobs of each consortium of 100 banks."""
    for seed in (100, 110):
        for index, (generator, mode) in enumerate(FAMILIES["windows"]):
            yield list_jobs(Source(generator, mode, seed + index), 100, None, False)
    for commit in RETIRED_GENERATORS:
        archive, tree = (
            f"{temporary_directory}/{commit}.zip",
            f"{commit}:benchmarks/detection/held_out",
        )
        subprocess.run(["git", "archive", f"--prefix={commit}/", "-o", archive, tree], check=True)
        for seed, mode in zip((100, 101, 110, 111), ("sliding", "disjoint") * 2, strict=True):
            source = Source(commit, mode, seed)
            yield [partial(create_retired_case, archive, source, index) for index in range(100)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="20 banks of one generator")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    margins = PRIOR
    with (
        create_executor(arguments.processes) as executor,
        tempfile.TemporaryDirectory() as directory,
    ):
        quick_jobs = list_jobs(Source("contacts", "disjoint", 101), 20, None, False)
        consortia = [
            list(executor.map(operator.call, jobs))
            for jobs in ([quick_jobs] if arguments.quick else list_consortia(directory))
        ]
        for _ in range(2):
            margins = fit_margins(margins, *record_settings(consortia, margins, executor))
    print(json.dumps(margins._asdict()))


if __name__ == "__main__":
    main()
