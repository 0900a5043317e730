"""After a restore has lost an acceptance, the reopened incident follows the original baseline."""

import pytest

from tests.support.signature.stream.running_bank import RunningBank


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize("fault", ["random_drop", "duplicate"])
def test_reopened_incident_closes_exactly_if_the_change_has_ended(tmp_path, fault, is_fixed):
    bank = RunningBank(tmp_path)
    bank.run_steps(2)
    bank.run_steps(10, fault)
    ((kind, is_open),) = bank.describe_incidents()
    assert is_open
    backup = bank._state, bank.entry
    bank.run_round(accepted_baselines=["0"])
    bank.run_steps(24, fault)
    assert bank.entry.incidents[-1].is_accepted

    bank._state, bank.entry = backup
    bank.run_steps(30, "healthy" if is_fixed else fault)

    assert bank.describe_incidents() == [(kind, not is_fixed)]
