"""What joining is worth: the shared model against one that the bank trains alone."""

import logging
from collections import deque
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.client.averaging import average_parameters, list_averaged_versions
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.client.scoring.transfer_details import convert_time
from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.learning.backtest import Backtest
from fedspectra.learning.bootstrap import bootstrap_metrics
from fedspectra.learning.label_log import LabelLog, update_label_log
from fedspectra.learning.labels import HELD_OUT_PERCENT
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.tensors import Tensors

logger = logging.getLogger(__name__)

_ROUND_COUNT = 40
_MIN_FRAUD_COUNT = 3
_DEFAULT_ALERT_SHARE = 0.01


class Estimate(msgspec.Struct, frozen=True):
    """A value and its 95% interval."""

    value: float
    low: float
    high: float


class MetricComparison(msgspec.Struct, frozen=True):
    """One metric under both models. `gain` is `shared` minus `alone`, on the same accounts."""

    shared: Estimate
    alone: Estimate
    gain: Estimate


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """Both models on `account_count` held-out accounts, of which `fraud_count` are fraud."""

    model_version: int
    cutoff: datetime | float | None
    """The fraud was labelled after this time, and the models' inputs end at it."""
    account_count: int
    fraud_count: int
    alert_count: int
    auprc: MetricComparison
    precision: MetricComparison
    """Among the whole bank's `alert_count` highest scores."""


def compare_models(
    scorer: AccountScorer,
    day_count: float | None = None,
    alert_count: int | None = None,
    temporary_directory: Path | None = None,
) -> Comparison:
    """Compare on the labels of the last `day_count` days. By default 1% of the accounts alert."""
    graph, model, examples = scorer.graph, scorer.model_version.policy.model, scorer.examples
    log = examples.log if examples else update_label_log(LabelLog(), graph, None, model.class_count)
    backtest = Backtest(graph, model, log, day_count)
    account_count, fraud_count = len(backtest.is_fraud), int(backtest.is_fraud.sum())
    cutoff = None if backtest.cutoff is None else convert_time(graph, backtest.cutoff)
    if fraud_count < _MIN_FRAUD_COUNT:
        raise InputError(
            f"{fraud_count} of the {account_count:,} held-out accounts have a fraud label"
            f"{'' if cutoff is None else f' from after {cutoff}'}, but a comparison needs at least "
            f"{_MIN_FRAUD_COUNT}. Use more days, or wait for more labels."
        )
    rankings = [
        backtest.compute_log_odds(parameters, temporary_directory)
        for parameters in (scorer.epoch.parameters, _train_alone(scorer))
    ]
    tested_share = HELD_OUT_PERCENT / 100
    alert_count = alert_count or max(round(_DEFAULT_ALERT_SHARE * account_count / tested_share), 1)
    metrics = bootstrap_metrics(backtest.is_fraud, rankings, tested_share * alert_count)
    return Comparison(
        model_version=scorer.model_version.version,
        cutoff=cutoff,
        account_count=account_count,
        fraud_count=fraud_count,
        alert_count=alert_count,
        auprc=_summarize_samples(metrics[:, :, 0]),
        precision=_summarize_samples(metrics[:, :, 1]),
    )


def _train_alone(scorer: AccountScorer) -> Tensors:
    """Return the averaged parameters that a consortium of this one bank would converge to."""
    logger.info("Training a model on this bank alone, for %d rounds", _ROUND_COUNT)
    model, training = scorer.model_version.policy.model, scorer.model_version.adaptation_training
    parameters = create_initial_parameters(model, seed=0)
    momentum = {name: np.zeros_like(values) for name, values in parameters.items()}
    versions: deque[Tensors] = deque(maxlen=len(list_averaged_versions(_ROUND_COUNT)))
    for seed in range(_ROUND_COUNT):
        delta = train_update(scorer.graph, parameters, model, training, seed, scorer.examples).delta
        momentum = {name: delta[name] + training.server_momentum * momentum[name] for name in delta}
        parameters = {
            name: parameters[name] + training.server_learning_rate * step
            for name, step in momentum.items()
        }
        versions.append(parameters)
    return average_parameters(versions)


def _summarize_samples(samples: Float64Array) -> MetricComparison:
    """Return the estimates from [sample, (shared, alone)], where sample 0 is the observed one."""
    shared, alone = samples.T
    return MetricComparison(
        *(
            Estimate(float(values[0]), *np.quantile(values[1:], [0.025, 0.975]).tolist())
            for values in (shared, alone, shared - alone)
        )
    )
