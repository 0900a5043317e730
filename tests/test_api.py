import pandas as pd
import polars as pl
import pytest
import torch

from fedspectra import api

# PyG calls a deprecated PyTorch function when it is imported.
pytestmark = pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated")

ACCOUNTS = {"account_id": [0, 1, 2, 3], "label": [0, 1, None, 0], "f0": [0.5, 1.5, 2.5, 3.5]}
TRANSFERS = {"src": [0, 0, 1, 2], "dst": [1, 1, 2, 2], "amount": [5.0, 5.0, 7.0, 9.0]}


@pytest.fixture
def data_class():
    import torch_geometric.data

    return torch_geometric.data.Data


def describe_graph(graph):
    return (
        graph.read_account_ids().to_list(),
        graph.labels.tolist(),
        graph.features.tolist(),
        graph.columns,
        api.compute_signature(graph),
    )


def test_pandas_frames_give_the_graph_of_polars_frames():
    expected = api.build_graph(pl.DataFrame(ACCOUNTS), pl.DataFrame(TRANSFERS))

    graph = api.build_graph(
        pd.DataFrame(ACCOUNTS),
        pd.DataFrame(TRANSFERS).rename(columns={"src": "Sender"}),
        api.TableOptions(columns={"src": "Sender"}),
    )

    assert describe_graph(graph) == describe_graph(expected)
    assert graph.labels.tolist() == [0, 1, -1, 0]


def test_pyg_data_gives_the_graph_of_its_tables(data_class):
    data = data_class(
        x=torch.tensor(ACCOUNTS["f0"])[:, None],
        y=torch.tensor([0, 1, -1, 0]),
        edge_index=torch.tensor([TRANSFERS["src"], TRANSFERS["dst"]]),
        amount=torch.tensor(TRANSFERS["amount"]),
    )
    expected = api.build_graph(pl.DataFrame(ACCOUNTS), pl.DataFrame(TRANSFERS))

    assert describe_graph(api.build_graph_from_pyg(data)) == describe_graph(expected)


def test_node_count_is_never_guessed_from_the_edges(data_class):
    with pytest.raises(api.FedspectraError, match="num_nodes"):
        api.build_graph_from_pyg(data_class(edge_index=torch.tensor([[0], [1]])))


def test_missing_version_is_reported(tmp_path):
    with pytest.raises(api.FedspectraError, match="no version 3"):
        api.load_model(tmp_path, 3)


@pytest.mark.parametrize(
    ("attributes", "labels", "columns"),
    [
        ({"train_mask": torch.tensor([True, True, False, False])}, [0, 1, -1, -1], ()),
        ({"test_mask": torch.tensor([[True, False], *[[False, True]] * 3])}, [-1, 1, 0, 1], ()),
        ({"y": torch.tensor([0, 1, 0, 1], dtype=torch.uint8)}, [0, 1, 0, 1], ()),
        ({"y": torch.tensor([[0], [1], [torch.nan], [1]]).bfloat16()}, [0, 1, -1, 1], ()),
        ({"edge_time": torch.arange(3), "time": torch.arange(4)}, [0, 1, 0, 1], ("timestamp",)),
        ({"time": torch.arange(4), "x": torch.eye(4).to_sparse()}, [0, 1, 0, 1], ()),
    ],
)
def test_pyg_attributes_have_their_usual_meaning(data_class, attributes, labels, columns):
    edge_index = torch.tensor([[0, 1, 2], [1, 2, 3]])
    defaults = {"x": torch.ones(4, 1), "y": torch.tensor([0, 1, 0, 1]), "edge_index": edge_index}
    graph = api.build_graph_from_pyg(data_class(**defaults | attributes))
    assert (graph.labels.tolist(), graph.columns) == (labels, columns)


def test_change_log_of_accounts_is_applied():
    accounts = pl.DataFrame({"account_id": [0, 1, 2, 1, 0], "f0": range(5), "Op": [*"IIIUD"]})
    options = api.TableOptions(account_updates=True, deletions={"Op": ("D",)})
    graph = api.build_graph(accounts, pl.DataFrame(TRANSFERS), options)
    values = zip(graph.read_account_ids(), graph.features[:, 0], strict=True)
    assert dict(values) == {1: 3, 2: 2}


def test_transfers_that_spell_all_ids_differently_are_refused():
    accounts = pl.DataFrame({"account_id": range(100_000, 100_030)})
    ids = accounts["account_id"].cast(pl.String).str.zfill(10)
    with pytest.raises(api.FedspectraError, match=r"^transfers: "):
        api.build_graph(accounts, pl.DataFrame({"src": ids, "dst": ids.reverse()}))


@pytest.mark.parametrize(
    "options",
    [
        {"deletions": {"status": "void"}},
        {"label_values": {1: 1}},
        {"ignore": "name"},
        {"encoding": 8},
    ],
)
def test_option_of_another_type_is_refused(options):
    with pytest.raises(api.FedspectraError, match=f"Invalid {next(iter(options))}"):
        api.TableOptions(**options)


def test_pyg_data_can_have_arrays_and_lists_and_a_mask_of_indices(data_class):
    data = data_class(
        x=torch.ones(3, 2).numpy(),
        y=[0, 1, 1],
        edge_index=[[0], [1]],
        train_mask=torch.tensor([2, 0]),
    )
    assert api.build_graph_from_pyg(data).labels.tolist() == [0, -1, 1]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("num_nodes", 5),
        ("x", torch.ones(3, 2, 2)),
        ("edge_index", torch.zeros(5, 2, dtype=torch.long)),
        ("train_mask", torch.ones(2, dtype=torch.bool)),
        ("y", ["a", "b", "c"]),
    ],
)
def test_pyg_attribute_of_another_shape_is_named(data_class, name, value):
    valid = {"x": torch.ones(3, 2), "y": torch.ones(3), "edge_index": torch.tensor([[0], [1]])}
    with pytest.raises(api.FedspectraError, match=name):
        api.build_graph_from_pyg(data_class(**valid | {name: value}))


@pytest.mark.parametrize("step", [1, -1])
def test_full_width_digits_that_join_no_account_are_refused(step):
    ids = pl.Series([str(100_000 + index) for index in range(30)])
    wide = ids.str.replace_many([*"0123456789"], [chr(0xFF10 + digit) for digit in range(10)])
    own, other = (ids, wide)[::step]
    with pytest.raises(api.FedspectraError, match="same characters"):
        api.build_graph(
            own.to_frame("account_id"), pl.DataFrame({"src": other, "dst": other.reverse()})
        )
