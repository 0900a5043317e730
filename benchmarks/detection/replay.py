"""Runs `weigh_round` over consortia in which 5% of the banks have their fault."""

import math

import polars as pl

from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ModelSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.weighting import create_initial_state, weigh_round

CORRUPTED_SHARE = 0.05
POLICY = Policy(model=ModelSpec(feature_names=()))


def list_trials(bank_count):
    """Return sets of corrupted banks that together have every bank once."""
    size = math.ceil(CORRUPTED_SHARE * bank_count)
    return [range(start, min(start + size, bank_count)) for start in range(0, bank_count, size)]


def replay_consortium(cases, source, setting, round_count, omitted_names=()):
    """Return the rows of all trials without the statistics `omitted_names`, labelled with `source`
    and `setting`."""
    trials = [
        replay_trial(cases, corrupted, round_count, omitted_names)
        for corrupted in list_trials(len(cases))
    ]
    rows = pl.concat(trials, how="vertical_relaxed")
    return rows.with_columns(source=pl.lit(source), setting=pl.lit(setting))


def replay_trial(cases, corrupted, round_count, omitted_names=()):
    """Return one row per bank and snapshot, with the decisions of its first and last round."""
    histories = [
        case.faulty if index in corrupted else case.healthy for index, case in enumerate(cases)
    ]
    state, version, rows = create_initial_state(), 0, []
    for snapshot, reports in enumerate(zip(*histories, strict=True)):
        rounds = []
        for _ in range(round_count):
            contributions = [
                create_contribution(index, snapshot, report, version, omitted_names)
                for index, report in enumerate(reports)
            ]
            result = weigh_round(contributions, state, POLICY, version)
            state, version = result.state, version + 1
            rounds.append(result.contributors)
        total = sum(report.account_count for report in reports)
        for index, (report, first, last) in enumerate(
            zip(reports, rounds[0], rounds[-1], strict=True)
        ):
            rates = [each.fault_rate for each in histories[index][: snapshot + 1]]
            case, diagnosis = cases[index], last.diagnosis
            rows.append(
                {
                    "trial": corrupted[0],
                    "bank": index,
                    "snapshot": snapshot,
                    "mode": case.mode if any(rates) else None,
                    "timing": case.timing,
                    "event": report.event,
                    "rate": report.fault_rate,
                    "has_history": rates[0] == 0,
                    "affected_count": sum(rate > 0 for rate in rates),
                    "clean_count": len(rates)
                    - max((i + 1 for i, r in enumerate(rates) if r), default=0),
                    "suspicion": last.suspicion,
                    "flagged": last.flagged,
                    "first_round_flagged": first.flagged,
                    "trust": last.trust,
                    "weight_ratio": last.weight * total / report.account_count,
                    "evidence": diagnosis and " ".join(diagnosis.evidence),
                    "is_kind_correct": diagnosis is not None and diagnosis.kind in case.kinds,
                }
            )
    return pl.DataFrame(rows, infer_schema_length=None)


def create_contribution(index, snapshot, report, version, omitted_names=()):
    return Contribution(
        client_id=f"{index:04d}",
        update_id="",
        update_digest="",
        base_version=version,
        graph_version=str(snapshot),
        account_count=report.account_count,
        snapshot=snapshot + 1,
        snapshot_id=str(snapshot),
        scores={
            name: value
            for name, value in report.scores.items()
            if not name.startswith(omitted_names)
        },
        repaired_scores=None,
        update_norm=1.0,
        validation=ValidationMetrics(),
    )
