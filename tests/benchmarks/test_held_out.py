from collections import Counter

import polars as pl
import pytest

from benchmarks.detection.held_out import generate_bank
from benchmarks.detection.held_out.faults import FAULT_NAMES, RATES, plan_fault


@pytest.fixture(scope="module", params=["sliding", "disjoint", "append"])
def consortium(request):
    """One bank per fault name, with its fault plan."""
    mode = request.param
    plans = [plan_fault(3, index, mode == "append", 4) for index in range(120)]
    indices = {plan.name: index for index, plan in enumerate(plans)}.values()
    return mode, [(index, plans[index], generate_bank(3, index, mode, 4)) for index in indices]


def test_same_arguments_give_the_same_bank(consortium):
    mode, banks = consortium
    for index, _, bank in banks:
        for first, second in zip(bank.faulty, generate_bank(3, index, mode, 4).faulty, strict=True):
            assert first.accounts.equals(second.accounts)
            assert first.transfers.equals(second.transfers)


def test_histories_differ_only_where_the_fault_rate_is_positive(consortium):
    for _, _, bank in consortium[1]:
        assert (bank.faulty[0].fault_rate > 0) == (bank.timing in ("from_start", "fixed"))
        for healthy, faulty in zip(bank.healthy, bank.faulty, strict=True):
            assert healthy.fault_rate == 0
            assert healthy.accounts.equals(faulty.accounts)
            assert healthy.transfers.equals(faulty.transfers) == (faulty.fault_rate == 0)


def test_fault_rate_equals_the_share_of_added_or_lost_rows(consortium):
    for _, plan, bank in consortium[1]:
        for rate, healthy, faulty in zip(plan.rates, bank.healthy, bank.faulty, strict=True):
            clean, delivered = healthy.transfers, faulty.transfers
            expected_count = round(faulty.fault_rate * len(clean))
            if bank.fault in ("wrong_join", "cancelling_mixture"):
                assert len(delivered) == len(clean)
                lost = Counter(clean.iter_rows()) - Counter(delivered.iter_rows())
                assert lost.total() <= expected_count
                # Without transfer_id, a faulty row can equal another clean row.
                if "transfer_id" in clean.columns:
                    assert lost.total() == expected_count
            else:
                sign = -1 if bank.kinds == ("drop",) else 1
                assert len(delivered) - len(clean) == sign * expected_count
            assert expected_count == pytest.approx(rate * len(clean), abs=2)


def test_all_banks_have_the_same_account_columns(consortium):
    schemas = {tuple(bank.healthy[-1].accounts.schema.items())[1:] for *_, bank in consortium[1]}
    assert len(schemas) == 1
    assert [dtype for _, dtype in schemas.pop()] == [pl.Int16] + [pl.Float32] * 8


def test_faults_rates_and_histories_are_balanced():
    plans = [plan_fault(0, index, False, 6) for index in range(120)]
    counts = Counter((plan.name, plan.rates.max()) for plan in plans)
    assert counts == {(name, rate): 3 for name in FAULT_NAMES for rate in RATES}
    assert sum(plan.rates[0] > 0 for plan in plans) == 40
