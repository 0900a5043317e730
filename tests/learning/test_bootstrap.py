import numpy as np
import pytest
from sklearn.metrics import average_precision_score

from fedspectra.learning.bootstrap import bootstrap_metrics


def draw_accounts(seed, count=4000):
    generator = np.random.default_rng(seed)
    is_positive = generator.random(count) < 0.03
    return is_positive, generator.normal(2 * is_positive)


@pytest.mark.parametrize("decimal_count", [0, 9], ids=["ties", "distinct"])
def test_first_sample_has_the_exact_metrics(decimal_count):
    is_positive, scores = draw_accounts(0)
    rounded = scores.round(decimal_count)

    exact, other = bootstrap_metrics(is_positive, [scores, rounded], 40)[0]

    assert other[0] == pytest.approx(average_precision_score(is_positive, rounded))
    assert exact[1] == pytest.approx(is_positive[scores.argsort()[-40:]].mean())


def test_resamples_vary_as_much_as_new_samples_and_are_paired():
    expected = np.std([average_precision_score(*draw_accounts(seed)) for seed in range(100)])
    is_positive, scores = draw_accounts(100)

    auprcs = bootstrap_metrics(is_positive, [scores, 2 * scores], 40)[1:, :, 0]

    assert auprcs[:, 0].std() == pytest.approx(expected, rel=0.25)
    np.testing.assert_array_equal(auprcs[:, 0], auprcs[:, 1])
