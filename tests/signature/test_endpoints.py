"""The kernels that read features and describe endpoints, against plain NumPy and Python."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature.endpoints import FANOUT, NO_ROW, describe_endpoints
from fedspectra.signature.features import SIGNAL_WIDTH, SignalReader

ACCOUNT_COUNT = 200


def create_graph(features, src=(0,), dst=(1,)):
    accounts = pl.DataFrame(features.astype(np.float32)).with_row_index("account_id")
    return build_graph(accounts, pl.DataFrame({"src": src, "dst": dst}))


def standardize_columns(values):
    values = np.sign(values) * np.abs(values) ** 0.25
    values = (values - np.nanmean(values, axis=0)) / np.nanstd(values, axis=0)
    return np.clip(np.nan_to_num(values), -3, 3)


@pytest.mark.parametrize("feature_count", [1, 17, SIGNAL_WIDTH, 150])
def test_signals_agree_with_numpy(feature_count):
    rng = np.random.default_rng(feature_count)
    features = rng.standard_cauchy((ACCOUNT_COUNT, feature_count))
    features[rng.random(features.shape) < 0.1] = np.nan
    expected = standardize_columns(features)
    if feature_count > SIGNAL_WIDTH:
        padded = np.pad(expected, ((0, 0), (0, -feature_count % SIGNAL_WIDTH)))
        expected = standardize_columns(padded.reshape(ACCOUNT_COUNT, -1, SIGNAL_WIDTH).sum(axis=1))
    expected = np.pad(expected, ((0, 1), (0, 0)))

    rows = rng.integers(-1, ACCOUNT_COUNT, (1000, 5), np.int32)
    reader = SignalReader(create_graph(features), rows)
    np.testing.assert_allclose(reader.read_signals(rows[:, 0]), expected[rows[:, 0]], atol=0.02)
    np.testing.assert_allclose(reader.sum_signals(rows), expected[rows].sum(axis=1), atol=0.02)


@pytest.mark.parametrize("value", [0.1, np.nan])
def test_constant_or_empty_feature_has_no_signal(value):
    rows = np.arange(ACCOUNT_COUNT, dtype=np.int32)
    graph = create_graph(np.full((ACCOUNT_COUNT, 1), value))
    assert not SignalReader(graph, rows).read_signals(rows).any()


@pytest.mark.parametrize("seed", range(3))
def test_partner_shares_leave_out_the_described_row(seed):
    rng = np.random.default_rng(seed)
    src = np.repeat(np.arange(ACCOUNT_COUNT), rng.integers(1, FANOUT + 1, ACCOUNT_COUNT))
    dst = rng.integers(ACCOUNT_COUNT - 3, ACCOUNT_COUNT + 3, len(src))
    graph = create_graph(rng.normal(size=(ACCOUNT_COUNT, 2)), src, dst)
    transfers = graph.read_transfers(np.arange(len(src)))
    rows = np.where(rng.random(len(src)) < 0.8, transfers.row, np.uint32(NO_ROW))
    described = describe_endpoints(graph, transfers.src, rows, "outgoing")
    for sender, row, (repeat_share, own_share) in zip(src, rows, described[:, 5:7], strict=True):
        partners = dst[(src == sender) & (transfers.row != row)]
        divisor = len(partners) + 1
        assert repeat_share == pytest.approx((len(partners) - len(set(partners))) / divisor)
        assert own_share == pytest.approx(np.count_nonzero(partners < ACCOUNT_COUNT) / divisor)
