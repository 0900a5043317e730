import numpy as np
import polars as pl

from fedspectra.graph.build import build_graph
from fedspectra.learning.inputs.features import (
    create_feature_encoder,
    encode_accounts,
    estimate_feature_statistics,
)
from fedspectra.protocol.feature_layout import get_view_count

VALUES = np.random.default_rng(0).lognormal(0, 1, 1000)


def encode_column(values):
    """Return the views of one feature: standardized, two periodic ones, and the flag."""
    accounts = pl.DataFrame({"account_id": np.arange(len(values)), "value": np.float32(values)})
    graph = build_graph(accounts, pl.DataFrame({"src": [0], "dst": [1]}))
    output = np.zeros((len(values), get_view_count(1)), np.float32)
    encoder = create_feature_encoder(
        graph, ("value",), estimate_feature_statistics(graph, ("value",))
    )
    encode_accounts(encoder, np.arange(len(values), dtype=np.int32), output)
    return output


def test_standardized_view_ignores_the_unit_and_the_offset():
    expected = encode_column(VALUES)[:, 0]
    for values in (VALUES * 1e-9, VALUES * 1e12, VALUES + 2000):
        np.testing.assert_allclose(encode_column(values)[:, 0], expected, atol=1e-3)


def test_periodic_views_of_a_value_are_equal_in_unlike_banks():
    first, second = (encode_column(np.append(3.5, VALUES * scale))[0] for scale in (1, 1000))
    assert first[0] != second[0]
    np.testing.assert_array_equal(first[1:], second[1:])


def test_outliers_barely_move_the_other_values():
    with_outliers = encode_column(np.append(VALUES, [1e30, -1e30]))
    np.testing.assert_allclose(with_outliers[:-2], encode_column(VALUES), atol=0.05)


def test_missing_value_differs_from_zero_and_from_the_mean():
    missing, zero, other = encode_column(np.append([np.nan, 0], VALUES))[:3]
    assert missing.tolist() == [0, 0, 0, -1]
    assert (zero[3], other[3]) == (1, 0)
