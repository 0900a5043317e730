import numpy as np
import pytest

from fedspectra.simulation.fault_schedule import FaultSettings, schedule_faults
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE


def create_schedule(bank_count, **settings):
    rng = np.random.default_rng(3)
    return schedule_faults(range(bank_count), 6, FaultSettings(**settings), rng)


def test_twenty_of_400_banks_are_corrupted_and_cover_every_mode():
    corrupted = [faults for faults in create_schedule(400) if any(faults)]
    assert len(corrupted) == 20
    assert {fault.mode for faults in corrupted for fault in faults if fault} == set(
        FAULT_KINDS_BY_MODE
    )


@pytest.mark.parametrize("timing", ["from_start", "later", "ramp", "intermittent", "recovering"])
def test_rates_follow_the_timing(timing):
    for faults in create_schedule(10, corrupted_share=1, rates=(0.4,), timings=(timing,)):
        rates = [fault.rate if fault else 0 for fault in faults]
        start = np.flatnonzero(rates)[0]
        assert (start == 0) == (timing == "from_start")
        assert max(rates) == 0.4
        assert (rates == sorted(rates)) == (timing not in ("intermittent", "recovering"))
        assert (rates[start] < 0.4) == (timing == "ramp")
        assert timing != "recovering" or rates[-1] == 0


def test_shared_defect_in_the_largest_banks():
    schedule = create_schedule(40, corrupt_largest=True, shared_defect=True)
    assert [index for index, faults in enumerate(schedule) if any(faults)] == [38, 39]
    assert schedule[38] == schedule[39]
