import numpy as np
import pytest
from sklearn.metrics import average_precision_score, log_loss

from fedspectra.learning.validation import compute_metrics


@pytest.mark.parametrize("class_count", [2, 4])
def test_metrics_match_scikit_learn_with_ties_and_weights(class_count):
    generator = np.random.default_rng(0)
    labels = generator.integers(class_count, size=200)
    probabilities = generator.dirichlet(np.ones(class_count), 30)[generator.integers(30, size=200)]
    weights = generator.uniform(1, 50, 200)
    metrics = compute_metrics(labels, probabilities, weights)
    scores = probabilities[:, 1] if class_count == 2 else probabilities
    assert metrics.auprc == pytest.approx(
        average_precision_score(labels, scores, sample_weight=weights)
    )
    assert metrics.loss == pytest.approx(log_loss(labels, probabilities, sample_weight=weights))


def test_metrics_of_too_few_labels_are_not_reported():
    labels, probabilities = np.append(1, np.zeros(19, int)), np.full((20, 2), 0.5)
    assert compute_metrics(labels[:9], probabilities[:9], np.ones(9)).loss is None
    assert compute_metrics(labels, probabilities, np.ones(20)).auprc is None
