import pytest
from msgspec.structs import replace

from fedspectra.protocol.model import Direction
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.weighting.rounds import create_contribution, create_policy

HEALTHY = Direction(restoring=0.1, decay=0.01, overlap=0.45, size=0.03)
REVERSED = replace(HEALTHY, restoring=-0.1, decay=-0.01)
FAULTS = {
    "reversed_update": REVERSED,
    "random_update": Direction(0.005, 0.001, 0.01, 0.03),
    "oversized_update": replace(HEALTHY, decay=0.0, size=0.3),
}


class Consortium:
    def __init__(self, others=HEALTHY, other_ids="bcd"):
        self.other_ids = other_ids
        self.state, self.version, self.others = create_initial_state(), 0, others

    def run_rounds(self, count, direction=HEALTHY, accepted=(), **fields):
        """Return the entries of the bank `a`, whose updates have `direction` and `fields`."""
        entries = []
        for _ in range(count):
            own = {"base_version": self.version, "direction": direction} | fields
            contributions = [create_contribution("a", **own)] + [
                create_contribution(key, base_version=self.version, direction=self.others)
                for key in self.other_ids
            ]
            weights = weigh_round(
                contributions, self.state, create_policy(), self.version, accepted
            )
            self.state, self.version = weights.state, self.version + 1
            assert not any(each.flagged for each in weights.contributors[1:])
            entries.append(weights.contributors[0])
        return entries


@pytest.mark.parametrize("name", FAULTS)
def test_sustained_fault_opens_an_incident_that_healthy_updates_end(name):
    consortium = Consortium()
    assert not any(
        each.flagged for each in consortium.run_rounds(3) + consortium.run_rounds(2, FAULTS[name])
    )

    entry = consortium.run_rounds(4, FAULTS[name])[-1]

    assert (entry.diagnosis.kind, [*entry.diagnosis.evidence], entry.trust) == (
        "update",
        [name],
        0.01,
    )
    assert consortium.run_rounds(20, None)[-1].flagged
    assert [each.flagged for each in consortium.run_rounds(4)] == [True, True, True, False]
    assert consortium.run_rounds(1)[0].trust == 1


@pytest.mark.parametrize(
    ("direction", "others", "fields"),
    [
        pytest.param(replace(REVERSED, decay=0.004), HEALTHY, {}, id="new pattern"),
        pytest.param(Direction(0.0, 0.9, 0.05, 0.004), HEALTHY, {}, id="only weight decay"),
        pytest.param(HEALTHY, Direction(0.0, 0.9, 0.05, 0.004), {}, id="the only bank with fraud"),
        pytest.param(REVERSED, replace(HEALTHY, restoring=0.03), {}, id="weak median"),
        pytest.param(FAULTS["random_update"], FAULTS["random_update"], {}, id="no median"),
        pytest.param(REVERSED, HEALTHY, {"release": "0.3.0"}, id="cannot decode the incident"),
    ],
)
def test_bank_is_not_flagged(direction, others, fields):
    assert not any(each.flagged for each in Consortium(others).run_rounds(30, direction, **fields))


def test_accepted_direction_is_not_flagged_again_unlike_another_fault():
    consortium = Consortium()
    assert consortium.run_rounds(10, REVERSED)[-1].flagged

    entries = consortium.run_rounds(1, REVERSED, accepted=["a"]) + consortium.run_rounds(
        10, REVERSED
    )

    assert not any(each.flagged for each in entries)
    assert consortium.run_rounds(6, FAULTS["oversized_update"])[-1].flagged


def test_reported_columns_flag_the_bank_except_in_an_update_from_before_an_acceptance():
    consortium = Consortium()
    (entry,) = consortium.run_rounds(1, has_faulty_columns=True)
    assert (entry.diagnosis.kind, [*entry.diagnosis.evidence]) == ("features", ["feature_columns"])

    assert not consortium.run_rounds(1, accepted=["a"], has_faulty_columns=True)[0].flagged
    assert not consortium.run_rounds(1, base_version=1, has_faulty_columns=True)[0].flagged
    assert consortium.run_rounds(1, has_faulty_columns=True)[0].flagged
    assert not consortium.run_rounds(1)[0].flagged


@pytest.mark.parametrize("name", FAULTS)
def test_incident_of_one_of_three_banks_lasts_as_long_as_its_fault(name):
    consortium = Consortium(other_ids="bc")
    consortium.run_rounds(3)
    (incident,) = consortium.run_rounds(30, FAULTS[name])[-1].incidents
    assert incident.is_open
    assert not consortium.run_rounds(5)[-1].flagged
