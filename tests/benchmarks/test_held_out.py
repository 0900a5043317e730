"""The held-out generator is deterministic, and its ground truth matches its rows."""

import math
from collections import Counter

import polars as pl
import pytest

from benchmarks.detection.held_out import MODES, generate_bank
from benchmarks.detection.held_out.faults import FAULTS, RATES, plan_fault

SEED = 987_001
SNAPSHOT_COUNT = 4


def count_excess_rows(left, right):
    """Return the size of the multiset difference `left` - `right`."""
    signed = pl.concat([left.with_columns(sign=1), right.with_columns(sign=-1)])
    return signed.group_by(left.columns).agg(pl.sum("sign"))["sign"].clip(0).sum()


@pytest.fixture(scope="module", params=MODES)
def cases(request):
    """One (plan, bank) pair for each fault."""
    plans = [plan_fault(SEED, index, request.param, SNAPSHOT_COUNT) for index in range(120)]
    indices = {plan.fault: index for index, plan in enumerate(plans)}
    return [
        (plans[index], generate_bank(SEED, index, request.param, SNAPSHOT_COUNT))
        for index in indices.values()
    ]


@pytest.mark.parametrize("mode", MODES)
def test_output_depends_only_on_the_arguments(mode):
    first, other_seed, second = (generate_bank(seed, 3, mode, 3) for seed in (SEED, SEED + 1, SEED))
    for left, right in zip(
        first.healthy + first.faulty, second.healthy + second.faulty, strict=True
    ):
        assert left.accounts.equals(right.accounts)
        assert left.transfers.equals(right.transfers)
    assert not first.healthy[0].transfers.equals(other_seed.healthy[0].transfers)
    assert [snapshot.is_append for snapshot in first.faulty] == [False] + [mode == "append"] * 2


def test_histories_agree_while_the_fault_is_inactive(cases):
    for plan, bank in cases:
        assert (bank.faulty[0].fault_rate > 0) == (bank.timing in ("from_start", "fixed"))
        for rate, healthy, faulty in zip(plan.rates, bank.healthy, bank.faulty, strict=True):
            assert healthy.fault_rate == 0
            assert healthy.accounts.equals(faulty.accounts)
            assert healthy.transfers.equals(faulty.transfers) == (rate == 0)


def test_fault_rate_matches_the_plan_and_the_rows(cases):
    for plan, bank in cases:
        for rate, healthy, faulty in zip(plan.rates, bank.healthy, bank.faulty, strict=True):
            row_count = healthy.transfers.height
            stated_count = round(faulty.fault_rate * row_count)
            assert stated_count == pytest.approx(math.ceil(rate * row_count), rel=0.01, abs=1)
            added_count = count_excess_rows(faulty.transfers, healthy.transfers)
            lost_count = count_excess_rows(healthy.transfers, faulty.transfers)
            if bank.fault in ("wrong_join", "cancelling_mixture"):
                assert added_count == lost_count <= stated_count
                # Without ids, an added row can equal a lost row and cancel it.
                if "transfer_id" in healthy.transfers.columns:
                    assert added_count == stated_count
            else:
                expected = (0, stated_count) if bank.kinds == ("drop",) else (stated_count, 0)
                assert (added_count, lost_count) == expected


def test_every_row_has_an_endpoint_in_the_accounts_table(cases):
    for _, bank in cases:
        for snapshot in bank.healthy + bank.faulty:
            account_ids = snapshot.accounts["account_id"]
            assert account_ids.n_unique() == len(account_ids) >= 1_000
            is_known = pl.any_horizontal(pl.col("src", "dst").is_in(account_ids.implode()))
            assert snapshot.transfers.filter(~is_known).is_empty()


@pytest.mark.parametrize("mode", MODES)
def test_faults_rates_and_histories_are_balanced(mode):
    plans = [plan_fault(SEED, index, mode, 6) for index in range(240)]
    counts = Counter((plan.fault, max(plan.rates), plan.rates[0] > 0) for plan in plans)
    assert counts == {
        (fault, rate, starts_faulty): 2 if starts_faulty else 4
        for fault in FAULTS
        for rate in RATES
        for starts_faulty in (False, True)
    }
    timings = {"from_start", "later", "ramp"}
    if mode != "append":
        timings |= {"fixed", "recovering", "intermittent"}
    assert {plan.timing for plan in plans} == timings
