"""The transfers, counterparties and features that raise an account's score most."""

import msgspec
import numpy as np

from fedspectra.client.scoring.scorer import AccountScorer, resolve_account_ids
from fedspectra.client.scoring.transfer_details import (
    AccountId,
    TransferDetails,
    convert_float,
    describe_transfers,
)
from fedspectra.graph.permutations import Permutation
from fedspectra.graph.version import Graph
from fedspectra.learning.attribution import Attribution
from fedspectra.tables import TableOptions

_MIN_EFFECT = 1e-3


class TransferReason(TransferDetails, frozen=True, kw_only=True):
    """A transfer, and the log-odds that the score loses without it."""

    effect: float


class CounterpartyReason(msgspec.Struct, frozen=True, kw_only=True):
    """A counterparty, and the log-odds that the score loses without its sampled transfers."""

    counterparty_id: AccountId | None
    is_external: bool
    label: int | None
    transfer_count: int
    effect: float


class FeatureReason(msgspec.Struct, frozen=True, kw_only=True):
    """A feature, and the log-odds that the score loses if it takes the bank's `median`."""

    name: str
    value: float | None
    median: float | None
    effect: float


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """Why an account has its score. Each list is in descending order of `effect`."""

    account_id: AccountId
    score: float
    model_version: int
    transfers: list[TransferReason]
    counterparties: list[CounterpartyReason]
    features: list[FeatureReason]


def explain_score(
    scorer: AccountScorer,
    account_id: AccountId,
    count: int,
    options: TableOptions,
    original: tuple[Graph, Permutation] | None = None,
) -> Explanation:
    """Return at most `count` reasons of each kind. `options` are those of the graph's files.

    The result names the ids and rows of `original`, a permutation of the scorer's graph, if given.
    """
    graph, model_version = scorer.graph, scorer.model_version
    account_rows = resolve_account_ids(graph, [account_id], options)
    attribution = Attribution(scorer.predictor, model_version.policy.model, account_rows[0])
    rows, features = attribution.rows, attribution.measure_features()
    partners = np.unique(attribution.partners)
    groups = [rows[attribution.partners == partner] for partner in partners]
    transfer_effects = _select_largest([*map(attribution.measure_transfers, rows[:, None])], count)
    partner_effects = _select_largest([*map(attribution.measure_transfers, groups)], count)
    described_rows = [*rows[[*transfer_effects]], *(groups[index][-1] for index in partner_effects)]
    details, own_id = {}, graph.read_account_ids(account_rows)[0]
    if original:
        source, (reference_accounts, transfer_rows) = original
        own_id = source.read_account_ids(np.flatnonzero(reference_accounts == account_rows[0]))[0]
        source_rows = {
            row: transfer_rows[row] for row in described_rows if row < len(transfer_rows)
        }
        found = describe_transfers(source, source_rows.values(), options)
        details = {row: found[source_row] for row, source_row in source_rows.items()}
    details |= describe_transfers(graph, {*described_rows} - details.keys(), options)

    def describe_partner(index: int, effect: float) -> CounterpartyReason:
        row, transfer = graph.account_rows[partners[index]], details[groups[index][-1]]
        is_payer = graph.read_transfers(groups[index][-1:], ()).src[0] == partners[index]
        return CounterpartyReason(
            counterparty_id=transfer.src if is_payer else transfer.dst,
            is_external=bool(row < 0),
            label=int(graph.labels[row]) if row >= 0 and graph.labels[row] >= 0 else None,
            transfer_count=len(groups[index]),
            effect=effect,
        )

    def describe_feature(index: int, effect: float) -> FeatureReason:
        name, value, median, _ = features[index]
        return FeatureReason(
            name=name, value=convert_float(value), median=convert_float(median), effect=effect
        )

    feature_effects = _select_largest([feature.effect for feature in features], count)
    return Explanation(
        account_id=own_id,
        score=attribution.score,
        model_version=model_version.version,
        transfers=[
            TransferReason(**msgspec.structs.asdict(details[rows[index]]), effect=effect)
            for index, effect in transfer_effects.items()
        ],
        counterparties=[describe_partner(*item) for item in partner_effects.items()],
        features=[describe_feature(*item) for item in feature_effects.items()],
    )


def _select_largest(effects: list[float], count: int) -> dict[int, float]:
    """Return the `count` largest of `effects` that raise the score, by index, descending."""
    items = sorted(enumerate(effects), key=lambda item: -item[1])[:count]
    return {index: round(effect, 4) for index, effect in items if effect >= _MIN_EFFECT}
