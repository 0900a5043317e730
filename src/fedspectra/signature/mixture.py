"""Per-row scores whose mean is 1 minus the largest share of rows that can be phantoms.

Null rows are drawn as a broken job would draw them, and a classifier ranks real rows among them.
Few true rows rank below most null rows, whatever the kind of bank, but phantoms rank uniformly.
"""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.kernels.threads import run_concurrently
from fedspectra.signature.classifier import compute_energies, fit_logistic
from fedspectra.signature.endpoints import (
    ACTIVITY_WIDTH,
    NO_ROW,
    describe_endpoints,
    scale_amounts,
)
from fedspectra.signature.features import Signals
from fedspectra.signature.grouping import find_members
from fedspectra.signature.partners import hash_transfers
from fedspectra.signature.sampling import WeightedSample, choose_accounts, hash_pairs

NAMES = ("partner_affinity", "account_affinity")
"""The null models: the endpoints of two random rows, and two uniform accounts."""
PAIR_COUNT = 1 << 13
NULL_COUNT = 1 << 12
MIN_TRAINING_COUNT = 10
TAIL_POWER = 6
"""A row that outranks a share q of the null rows counts as 7 (1 - q)^6 phantoms."""
MIN_NOVEL_SHARE = 0.1


def score_mixtures(sample: WeightedSample, first_row: int) -> dict[str, Float64Array]:
    """Return a score per row, NaN outside a sample of pairs. Rows from `first_row` go first."""
    graph, pairs, transfers = sample.graph, sample.pairs, sample.transfers
    accounts = choose_accounts(graph, 2 * NULL_COUNT)
    if not len(accounts):
        return {}
    # A pair that repeats or is reciprocated is no phantom, so only the others are ranked.
    is_novel = (sample.multiplicity == 1) & ~sample.is_reciprocated
    is_novel &= transfers.src != transfers.dst
    order = sample.order_pairs(first_row)
    chosen = order[np.cumsum(is_novel[pairs.first_rows[order]]) <= PAIR_COUNT]
    novel = chosen[is_novel[pairs.first_rows[chosen]]]
    by_pair = np.full((len(NAMES), len(pairs.sizes)), np.nan)
    by_pair[:, chosen] = 1
    by_pair[:, novel] -= _count_phantoms(sample, pairs.first_rows[novel], accounts)
    return dict(zip(NAMES, by_pair.take(pairs.index, axis=1), strict=True))


def _count_phantoms(
    sample: WeightedSample, real: Int64Array, accounts: NDArray[np.uint32]
) -> Float64Array:
    """Return, per null model, how many phantoms each of the rows `real` counts as."""
    graph, transfers = sample.graph, sample.transfers
    is_odd = sample.split_rows(real)
    if min(np.count_nonzero(is_odd), np.count_nonzero(~is_odd)) < MIN_TRAINING_COUNT:
        return np.ones((len(NAMES), len(real)))
    rng = np.random.default_rng(0)
    sending, receiving = _draw_null_rows(sample, rng)
    null_keys = hash_pairs(graph, transfers.src[sending], transfers.dst[receiving])
    is_known = find_members(null_keys, sample.pair_keys[sample.pairs.first_rows])
    is_known |= find_members(null_keys, sample.reverse_keys)
    senders, receivers = _describe_rows(
        sample,
        np.append(real, sending),
        np.append(real, receiving),
        rng.choice(accounts, (2, NULL_COUNT)),
    )
    sources = np.repeat([0, 1, 2], [len(real), NULL_COUNT, NULL_COUNT])
    sources[len(real) + np.flatnonzero(is_known)] = -1
    is_odd = np.append(is_odd, np.arange(2 * NULL_COUNT) % 2 == 1)
    ranks = np.empty((len(NAMES), len(real)))
    ranks[:, is_odd[: len(real)]], ranks[:, ~is_odd[: len(real)]] = run_concurrently(
        *(partial(_rank_rows, senders, receivers, sources, half) for half in (is_odd, ~is_odd))
    )
    novel_shares = np.array([[max(1 - is_known.mean(), MIN_NOVEL_SHARE)], [1]])
    return np.asarray((TAIL_POWER + 1) * (1 - ranks) ** TAIL_POWER / novel_shares)


def _draw_null_rows(
    sample: WeightedSample, rng: np.random.Generator
) -> tuple[Int64Array, Int64Array]:
    """Return the rows that give each degree-preserving null row its sender and its receiver."""
    order = np.argsort(hash_transfers(sample.graph, sample.transfers), kind="stable")
    rows = np.empty_like(sample.pairs.first_rows)
    rows[sample.pairs.index[order]] = order
    totals = np.cumsum(sample.weights[rows] * sample.pairs.sizes)
    rows = rows[totals.searchsorted((np.arange(NULL_COUNT) + 0.5) / NULL_COUNT * totals[-1])]
    # Inbound rows are shuffled apart, so that every null row has an own endpoint.
    is_inbound = ~sample.has_own_src[rows]
    parts = rows[is_inbound], rows[~is_inbound]
    return np.concatenate(parts), np.concatenate([rng.permutation(part) for part in parts])


def _describe_rows(
    sample: WeightedSample, sending: Int64Array, receiving: Int64Array, accounts: NDArray[np.uint32]
) -> tuple[Signals, Signals]:
    """Describe the senders of `sending` and the receivers of `receiving`, and then `accounts`."""
    graph, transfers = sample.graph, sample.transfers
    no_rows = np.full(NULL_COUNT, NO_ROW, np.uint32)
    senders, receivers = run_concurrently(
        lambda: describe_endpoints(
            graph,
            np.append(transfers.src[sending], accounts[0]),
            np.append(transfers.row[sending], no_rows),
            "outgoing",
        ),
        lambda: describe_endpoints(
            graph,
            np.append(transfers.dst[receiving], accounts[1]),
            np.append(transfers.row[receiving], no_rows),
            "incoming",
        ),
    )
    if transfers.amount is not None:
        amounts = transfers.amount[np.append(sending, sending[-NULL_COUNT:])]
        senders = np.column_stack([senders, scale_amounts(amounts)])
    return senders, receivers


def _rank_rows(
    senders: Signals, receivers: Signals, sources: Int64Array, is_tested: BoolArray
) -> Float64Array:
    """Return the share of each null model's tested rows that each tested real row outranks.

    `sources` is 0 for a real row, and otherwise the number of its null model.
    """
    is_real = sources == 0
    energies = compute_energies(senders, receivers, is_real & ~is_tested)
    covariates = np.column_stack(
        [
            np.ones_like(energies),
            energies,
            senders[:, :ACTIVITY_WIDTH],
            receivers[:, :ACTIVITY_WIDTH],
        ]
    )
    ranks = []
    for is_null in (sources == 1, sources == 2):
        is_training = (is_real | is_null) & ~is_tested
        scores = covariates @ fit_logistic(covariates[is_training], is_real[is_training])
        null_scores, tested = np.sort(scores[is_null & is_tested]), scores[is_real & is_tested]
        outranked = null_scores.searchsorted(tested) + null_scores.searchsorted(tested, "right")
        ranks.append((outranked + 1) / (2 * len(null_scores) + 2))
    return np.array(ranks)
