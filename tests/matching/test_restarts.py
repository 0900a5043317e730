"""When a restarted bank starts its exchange, and has a verdict again."""

import polars as pl
import pytest

from tests.support.matching import Consortium, create_payments

STEP = pl.col("step")


def test_part_that_arrives_during_a_restart_starts_the_exchange():
    consortium = Consortium(payments=create_payments(4, 100, 12)).run_steps(7)
    consortium.network.restart_bank("banka")
    for _ in range(3):  # Clients also exchange between their rounds, until the pairs have started.
        consortium.step = 8
        consortium.run_steps(8)
    assert not consortium.run_steps(12).get_incidents()
    assert consortium.scored_steps["banka"][-5:] == [7, 9, 10, 11, 12]


@pytest.mark.parametrize("event", ["long_downtime", "no_new_rows", "no_new_snapshot"])
def test_part_with_an_unknown_arrival_slot_starts_no_exchange(event):
    payments = create_payments(4, 100, 12).filter((STEP != 8) | (event != "no_new_rows"))
    consortium = Consortium(payments=payments).run_steps(7)
    consortium.network.restart_bank("banka")
    if event == "long_downtime":
        consortium.step = 10
    if event == "no_new_snapshot":
        consortium.reported_snapshots["banka"] += 1
    session = consortium.run_steps(consortium.step).network.sessions["banka"].matching
    assert session._exchange is None
    consortium.run_steps(consortium.step)
    assert session._exchange is not None
