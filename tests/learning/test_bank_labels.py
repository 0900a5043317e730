import numpy as np
import pytest

from fedspectra.learning.bank_labels import compute_implied_share


@pytest.mark.parametrize("fraud_count", [1, 20, 200])
def test_implied_share_falls_from_one_to_zero_without_a_jump(fraud_count):
    other_count = 1000 - fraud_count
    shares = [
        compute_implied_share(count, fraud_count, other_count - count)
        for count in range(other_count)
    ]
    assert (shares[0], shares[-1]) == (1, 0)
    assert -0.3 / fraud_count - 0.005 < np.diff(shares).min() <= np.diff(shares).max() <= 0


@pytest.mark.parametrize("counts", [(980, 20, 9000), (470, 130, 400)])
def test_random_sample_of_labels_implies_none(counts):
    assert compute_implied_share(*counts) == 0
