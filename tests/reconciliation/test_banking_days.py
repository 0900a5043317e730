"""What a bank books early or late on every banking day is no fault after a weekend."""

import numpy as np
import pytest

from fedspectra.reconciliation.series import CREDIT, DEBIT
from tests.support.reconciliation import DAY, Network, Rounds


def create_network(routine, days):
    """The largest bank has `routine` from 09:30 to 12:30 of `days`. The rounds are on day 4."""
    network = Network((4,) + (1,) * 7, 30, 0.1, 3000)
    counts, slots = network.counts, np.arange(len(network.counts))
    is_active = (slots % DAY >= 114) & (slots % DAY < 150) & np.isin(slots // DAY, days)
    if routine == "early_booking":
        for direction in (DEBIT, CREDIT):
            counts[is_active, 0, direction] += network.rng.poisson(
                0.3 * counts[is_active, 0, DEBIT]
            )
    else:
        counts[is_active, 0, CREDIT] -= network.rng.binomial(counts[is_active, 0, CREDIT], 0.6)
    return network


@pytest.mark.parametrize("routine", ["early_booking", "late_credits"])
@pytest.mark.parametrize(("days", "expected"), [((0, 1, 4), set()), ((4,), {"b00"})])
def test_difference_is_an_incident_unless_earlier_days_had_it_at_that_time(routine, days, expected):
    assert Rounds(create_network(routine, days)).run_steps().incidents.keys() == expected


def test_routine_hides_no_drop():
    network = create_network("late_credits", (0, 1, 4))
    network.scale_rows(0, 0.8, 10)
    assert Rounds(network).run_steps().incidents.keys() == {"b00"}
