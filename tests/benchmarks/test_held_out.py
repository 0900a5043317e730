from collections import Counter

import numpy as np
import polars as pl
import pytest

from benchmarks.detection.held_out import generate_bank
from benchmarks.detection.held_out.faults import DIAGNOSES, RATES, choose_fault
from benchmarks.detection.held_out.schedule import MODES, build_schedule


@pytest.fixture(scope="module", params=MODES)
def banks(request):
    return [generate_bank(3, index, request.param, 4) for index in range(24)]


@pytest.mark.parametrize("mode", MODES)
def test_generation_is_deterministic(mode):
    first, second = (generate_bank(1, 5, mode, 4) for _ in range(2))
    for left, right in zip(first.faulty, second.faulty, strict=True):
        assert left.accounts.equals(right.accounts)
        assert left.transfers.equals(right.transfers)


def test_histories_differ_only_in_faulty_snapshots(banks):
    for bank in banks:
        assert (bank.faulty[0].fault_rate > 0) == (bank.timing in ("from_start", "fixed"))
        for clean, faulty in zip(bank.healthy, bank.faulty, strict=True):
            assert clean.accounts.equals(faulty.accounts)
            assert clean.transfers.equals(faulty.transfers) == (faulty.fault_rate == 0)


def test_fault_rate_matches_the_row_count_change(banks):
    for bank in banks:
        for clean, faulty in zip(bank.healthy, bank.faulty, strict=True):
            change = faulty.transfers.height - clean.transfers.height
            if len(bank.kinds) == 1:
                sign = -1 if bank.kinds == ("drop",) else 1
                assert sign * change == pytest.approx(faulty.fault_rate * clean.transfers.height)
            elif faulty.fault_rate == bank.faulty[0].fault_rate:
                assert change == 0
        if bank.timing == "from_start":
            rate = bank.faulty[0].fault_rate
            assert any(rate == pytest.approx(nominal, rel=0.1) for nominal in RATES)


def test_healthy_rows_have_a_local_endpoint_and_unique_ids(banks):
    for bank in banks:
        for snapshot in bank.healthy:
            ids = snapshot.accounts["account_id"].implode()
            is_local = pl.col("src").is_in(ids) | pl.col("dst").is_in(ids)
            assert snapshot.transfers.select(is_local.all()).item()
            if "transfer_id" in snapshot.transfers.columns:
                assert snapshot.transfers["transfer_id"].is_unique().all()


def test_faults_rates_and_histories_are_balanced():
    schedule = build_schedule(0, "sliding", 6)
    faults = [choose_fault(np.random.default_rng(i), 0, i, schedule) for i in range(120)]
    cells = Counter((fault.name, fault.rates.max()) for fault in faults)
    assert cells == {(name, rate): 3 for name in DIAGNOSES for rate in RATES}
    assert sum(fault.rates[0] > 0 for fault in faults) == 40
