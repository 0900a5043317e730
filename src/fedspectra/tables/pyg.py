"""The accounts and transfers of a PyTorch Geometric `Data`."""

from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.tables.labels import UNLABELLED


def extract_pyg_accounts(data: Any, feature_names: tuple[str, ...] | None) -> pl.DataFrame:
    """Return the node indices as `account_id`, the columns of `x`, and the training labels."""
    if hasattr(data, "node_types"):
        raise InputError("data is a HeteroData. Convert it with data.to_homogeneous().")
    if not all(hasattr(type(data), name) for name in ("x", "y", "edge_index")):
        raise InputError(
            f"data is a {type(data).__name__}, not a torch_geometric.data.Data. Pass "
            "Data(num_nodes=..., edge_index=..., edge_time=...)."
        )
    if data.x is None and "num_nodes" not in data:
        raise InputError("data has neither x nor num_nodes. Set data.num_nodes.")
    features = None if data.x is None else _export_matrix(data, "x")
    node_count = data.num_nodes if "num_nodes" in data or features is None else len(features)
    if features is None:
        features = np.empty((node_count, 0))
    if len(features) != node_count:
        raise InputError(f"data.x has {len(features)} rows, but num_nodes is {node_count}.")
    if feature_names is None:
        feature_names = tuple(f"f{index}" for index in range(features.shape[1]))
    if len(feature_names) != features.shape[1]:
        raise InputError(
            f"feature_names has {len(feature_names)} names, and x has {features.shape[1]} columns."
        )
    if len({"account_id", "label", *feature_names}) < 2 + len(feature_names):
        raise InputError("feature_names has a name twice, or account_id or label. Rename it.")
    accounts: dict[str, Any] = {"account_id": np.arange(node_count)}
    accounts.update(zip(feature_names, features.T, strict=True))
    if data.y is not None:
        labels = _export_column(data, "y", node_count, "node").astype(np.float64)
        is_labelled = labels >= 0
        for name in ("train_mask", "val_mask", "test_mask"):
            if name in data:
                is_labelled &= _export_mask(data, name, node_count) == (name == "train_mask")
        accounts["label"] = np.where(is_labelled, labels, UNLABELLED)
    return pl.DataFrame(accounts)


def extract_pyg_transfers(data: Any, node_count: int) -> pl.DataFrame:
    """Return `edge_index` as `src` and `dst`, with the edges' amounts and times."""
    if data.edge_index is None:
        raise InputError("data has no edge_index. Set it to a tensor of shape [2, edge count].")
    if len(edges := _export_matrix(data, "edge_index")) != 2:
        raise InputError(
            f"data.edge_index has shape {[*edges.shape]}. Give it the shape [2, edge count]."
        )
    transfers = dict(zip(("src", "dst"), edges, strict=True))
    edge_count = len(transfers["src"])
    if "amount" in data:
        transfers["amount"] = _export_column(data, "amount", edge_count, "edge")
    has_node_times = (
        "time" in data and len(_export_matrix(data, "time")) == node_count != edge_count
    )
    if "edge_time" in data:
        transfers["timestamp"] = _export_column(data, "edge_time", edge_count, "edge")
    elif "time" in data and not has_node_times:
        transfers["timestamp"] = _export_column(data, "time", edge_count, "edge")
    return pl.DataFrame(transfers)


def _export_column(data: Any, name: str, length: int, item: str) -> NDArray[Any]:
    if (values := _export_matrix(data, name)).size != length:
        raise InputError(
            f"data.{name} has shape {[*np.shape(data[name])]}. Give it one value for each of the "
            f"{length} {item}s."
        )
    return values.flatten()


def _export_mask(data: Any, name: str, node_count: int) -> NDArray[np.bool_]:
    """Return the first split of a mask, which can also be the indices of its nodes."""
    values = _export_matrix(data, name)
    if len(values) == node_count and values.shape[1] and np.isin(values, (0, 1)).all():
        return values[:, 0].astype(np.bool_)
    are_indices = values.dtype.kind in "iu" and values.shape[1] == 1
    if are_indices and ((values >= 0) & (values < node_count)).all():
        return np.isin(np.arange(node_count), values)
    raise InputError(
        f"data.{name} has shape {[*np.shape(data[name])]}. Give it a Boolean for each of the "
        f"{node_count} nodes, or the indices of its nodes."
    )


def _export_matrix(data: Any, name: str) -> NDArray[Any]:
    """Return a dense array of two dimensions. NumPy has no bfloat16 type."""
    try:
        if hasattr(tensor := data[name], "is_floating_point"):
            if tensor.is_floating_point() and tensor.element_size() < 4:
                tensor = tensor.float()
            tensor = tensor.to_dense().numpy(force=True)
        values = np.asarray(tensor)
    except (RuntimeError, TypeError, ValueError) as error:
        raise InputError(f"data.{name} is no array of numbers ({error}).") from error
    if values.dtype.kind not in "biufM" or values.ndim not in (1, 2):
        raise InputError(
            f"data.{name} has type {values.dtype} and shape {[*values.shape]}. Give it numbers in "
            "one or two dimensions."
        )
    return values[:, None] if values.ndim == 1 else values
