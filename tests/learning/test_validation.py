import numpy as np
import pytest
from sklearn.metrics import average_precision_score, log_loss

from fedspectra.learning.validation import compute_metrics


@pytest.mark.parametrize("class_count", [2, 4])
def test_metrics_match_scikit_learn_with_ties_and_weights(class_count):
    generator = np.random.default_rng(0)
    labels = generator.integers(class_count, size=20_000)
    probabilities = generator.dirichlet(np.ones(class_count), 30)[
        generator.integers(30, size=20_000)
    ]
    weights = generator.uniform(1, 50, 20_000)
    metrics = compute_metrics(labels, probabilities, weights)
    scores = probabilities[:, 1] if class_count == 2 else probabilities
    assert metrics.auprc == pytest.approx(
        average_precision_score(labels, scores, sample_weight=weights), abs=2e-3
    )
    assert metrics.loss == pytest.approx(log_loss(labels, probabilities, sample_weight=weights))


def test_metrics_of_too_few_labels_are_not_reported():
    labels, probabilities = np.append(1, np.zeros(19, int)), np.full((20, 2), 0.5)
    assert compute_metrics(labels[:9], probabilities[:9], np.ones(9)).loss is None
    assert compute_metrics(labels, probabilities, np.ones(20)).auprc is None


def test_auprc_of_few_positives_is_not_inflated():
    generator, labels = np.random.default_rng(0), (np.arange(60) < 3).astype(int)
    samples = generator.dirichlet(np.ones(2), (500, 60))
    assert np.mean([average_precision_score(labels, each[:, 1]) for each in samples]) > 0.1
    assert np.mean([compute_metrics(labels, each, np.ones(60)).auprc for each in samples]) < 0.075


def test_fraud_that_awaits_its_label_is_no_false_alert():
    scores = np.concatenate([np.linspace(0.6, 0.9, 300), np.zeros(1000)])
    labels = ((scores > 0) & (np.arange(1300) % 3 > 0)).astype(int)
    arguments = (labels, np.stack([1 - scores, scores], axis=1), np.ones(1300))
    assert compute_metrics(*arguments).auprc < 0.7
    assert compute_metrics(*arguments, pending_share=0.5).auprc > 0.98
