"""Run `python -m benchmarks.detection.tuning [--quick] [--data DIRECTORY]` to fit the margins.

The coefficients of the allowances maximize recall less a multiple of the false flags, on the
tuning generators. The histories come from the current coefficients, so repeat the fit after
copying its result into `fedspectra.weighting`.
"""

import argparse
import json
import operator
from pathlib import Path

import numpy as np
import torch

from benchmarks.detection.consortia import (
    FAMILIES,
    SMALL_BANK_COUNT,
    Source,
    create_executor,
    list_jobs,
)
from benchmarks.detection.replay import POLICY, create_contribution, list_trials
from fedspectra.protocol.signature import STATISTIC_NAMES
from fedspectra.weighting.allowances import COEFFICIENTS
from fedspectra.weighting.detector import PreparedRound, advance_state, decide_contributions
from fedspectra.weighting.fault_tests import IS_HISTORY, TESTS
from fedspectra.weighting.history import create_first_state
from fedspectra.weighting.hypotheses import COMPARISONS, HYPOTHESES
from fedspectra.weighting.scoring import score_signatures

FALSE_FLAG_COST = 4.5
"""Points of recall that one point of false flags is worth."""
NEAR_FLAG_COST = 0.2
"""The same for healthy scores just below the threshold, which other data would push over it."""
BETWEEN_BANK_MULTIPLE = 7
"""That cost is higher in tests against other banks, whose tails vary most between generators."""
STEP_COST = 2e-4
STEP_COUNT = 200
ROUND_COUNT = 2


def collect_trial(cases, corrupted, healthy):
    """Yield `(healthy weight, fault weight, sizes, causes)` for the given banks in each round."""
    histories = [
        case.faulty if index in corrupted else case.healthy for index, case in enumerate(cases)
    ]
    state, version = None, 0
    for snapshot, reports in enumerate(zip(*histories, strict=True)):
        for round_index in range(ROUND_COUNT):
            contributions = [
                create_contribution(index, snapshot, report, version)
                for index, report in enumerate(reports)
            ]
            version += 1
            parent = state or create_first_state(contributions, version)
            prepared = PreparedRound(parent, POLICY.weighting)
            banks = decide_contributions(contributions, prepared, version, ())[1]
            state = advance_state(prepared, banks, ())
            evidence = score_signatures(prepared.reference, banks.latest, banks)
            # The rules about peers and fixes only lower a score.
            is_counted = evidence.scores >= evidence.sizes / evidence.allowances
            causes = np.stack(np.broadcast_arrays(*evidence.causes), axis=2).astype(np.float32)
            for index in (*corrupted, *healthy):
                rates = [each.fault_rate for each in histories[index][: snapshot + 1]]
                is_onset = rates[-1] > 0 and not any(rates[:-1]) and cases[index].timing != "ramp"
                sizes = (evidence.sizes * is_counted)[:, index]
                yield not any(rates), is_onset * (1 + round_index), sizes, causes[:, index]


def collect_consortium(cases):
    """Return the samples of `cases` as one consortium, and as several small ones."""
    trials = list_trials(len(cases))
    samples = []
    for corrupted, healthy in zip(trials, [*trials[1:], trials[0]], strict=True):
        samples += collect_trial(cases, corrupted, healthy)
    for start in range(0, len(cases), SMALL_BANK_COUNT):
        samples += collect_trial(cases[start : start + SMALL_BANK_COUNT], [0], [1, 2, 3])
    return [np.array(column, np.float32) for column in zip(*samples, strict=True)]


def index_parameters():
    """Return, per test and cause, the index of the parameter that scales its coefficient."""
    keys = []
    for test in TESTS:
        row = HYPOTHESES.index(test.hypothesis), test.comparison
        keys += [(0, *row), (1, *row), (2, row[0])]
        keys += [(cause, test.comparison) for cause in range(3, COEFFICIENTS.shape[1])]
    indices = {key: index for index, key in enumerate(dict.fromkeys(keys))}
    return torch.tensor([indices[key] for key in keys]).view(COEFFICIENTS.shape)


def fit_coefficients(healthy_weights, fault_weights, sizes, causes):
    """Return the fitted coefficients, and the false flags and recall before and after the fit."""
    samples, tests = torch.nonzero(sizes > causes[:, :, 0], as_tuple=True)
    sizes, squares = sizes[samples, tests], causes[samples, tests].square()
    weights = torch.stack([each / each.sum() for each in (healthy_weights, fault_weights)])
    initial, indices = torch.tensor(COEFFICIENTS, dtype=torch.float32), index_parameters()
    # An allowance for an event that no generator has must not shrink.
    lower_limits = initial * (torch.arange(initial.shape[1]) == 2)
    multiples = torch.tensor(np.where(IS_HISTORY, 1, BETWEEN_BANK_MULTIPLE))
    near_weights = weights[0, samples] * multiples[tests]
    steps = torch.zeros(int(indices.max()) + 1, requires_grad=True)
    optimizer = torch.optim.Adam([steps], 0.05)
    threshold, rates = POLICY.weighting.flag_threshold, []
    for temperature in np.linspace(0.6, 0.25, STEP_COUNT):
        coefficients = torch.maximum(initial * steps[indices].exp(), lower_limits)
        scores = sizes / (squares * coefficients.square()[tests]).sum(dim=1).sqrt()
        passes = torch.nn.functional.logsigmoid((threshold - scores) / temperature)
        flags = 1 - torch.zeros(weights.shape[1]).index_add(0, samples, passes).exp()
        false_flags, recall = weights @ flags
        near_flags = near_weights @ (scores / threshold).clamp(max=1) ** 5
        loss = FALSE_FLAG_COST * false_flags + NEAR_FLAG_COST * near_flags - recall
        optimizer.zero_grad()
        (loss + STEP_COST * steps.square().sum()).backward()
        optimizer.step()
        rates.append(weights[:, samples[scores >= threshold].unique()].sum(dim=1).tolist())
    return coefficients.detach().numpy(), rates[0], rates[-1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="40 banks per consortium")
    parser.add_argument("--data", type=Path, help="directory of the public graphs")
    parser.add_argument("--seed", type=int, default=100, help="the first seed")
    parser.add_argument("--processes", type=int, default=8)
    arguments = parser.parse_args()
    names = ("windows", "appends", *(["public"] if arguments.data else []))
    futures = []
    with create_executor(arguments.processes) as executor:
        for seed, each in enumerate(each for name in names for each in FAMILIES[name]):
            source = Source(*each, arguments.seed + seed)
            jobs = list_jobs(source, 40 if arguments.quick else 160, arguments.data, False)
            cases = list(executor.map(operator.call, jobs))
            futures.append(executor.submit(collect_consortium, cases))
    columns = zip(*(future.result() for future in futures), strict=True)
    coefficients, before, after = fit_coefficients(
        *(torch.tensor(np.concatenate(column)) for column in columns)
    )
    shared = dict.fromkeys(COMPARISONS)
    for test, row in zip(TESTS, coefficients.astype(float).round(3).tolist(), strict=True):
        print(f"{STATISTIC_NAMES[test.indices[0]]:24} {test.comparison:11}", *row[:3])
        shared[test.comparison] = row[3:]
    print(json.dumps({"shared": shared, "false_flags_and_recall": [before, after]}))


if __name__ == "__main__":
    main()
