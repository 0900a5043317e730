import numpy as np
import pytest

from fedspectra.learning.intercept import fit_intercept


def fit_shift(account_count, labelled_count):
    """Return the fitted log-odds shift of a bank with 20% fraud whose logits say 2%."""
    logits = np.tile(np.log([0.98, 0.02], dtype=np.float32), (account_count, 1))
    labels = (np.arange(account_count) % 5 == 0).astype(np.int16)
    labels[labelled_count:] = -1
    return float(fit_intercept(logits, labels, np.zeros(2)).diff())


def test_many_labels_correct_the_rate_fully():
    assert fit_shift(300_000, 200_000) == pytest.approx(np.log(0.25 / (2 / 98)), abs=0.03)


def test_few_labels_correct_it_little_and_none_not_at_all():
    assert 0 < fit_shift(100, 5) < 0.3
    assert fit_shift(100, 0) == 0
