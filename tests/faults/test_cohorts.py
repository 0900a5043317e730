from random import Random

import pytest

from benchmarks.detection.generators.economy import Settings
from tests.faults.cluster import create_policy
from tests.faults.cohorts import compare_cohorts, create_rounds


@pytest.fixture(scope="module")
def rounds():
    settings = Settings(
        bank_count=40,
        snapshot_count=5,
        account_count_range=(1000, 2000),
        corrupted_fraction=0.2,
        fault_rates=(0.2, 0.5),
    )
    return create_rounds(settings)


def test_absent_banks_change_no_other_trust_and_no_weight_ratio(rounds):
    flags = set()
    for absent_share in (0.025, 0.1, 0.4, 0.975):
        for pairs in compare_cohorts(rounds, create_policy(), absent_share, Random(0)):
            divisor = pairs[0][1].weight / pairs[0][0].weight
            for complete, partial in pairs:
                for name in ("suspicion", "flagged", "diagnosis", "trust", "clip_factor"):
                    assert getattr(partial, name) == getattr(complete, name)
                assert partial.weight == pytest.approx(complete.weight * divisor, rel=1e-12)
                flags.add(complete.flagged)
    assert flags == {False, True}
