"""The Python API. docs/python-api.md has examples.

Names that are not in `__all__` here are internal and can change in any release.
"""

from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
import pyarrow as pa

from fedspectra.client.averaging import average_parameters, list_averaged_versions
from fedspectra.client.bank import Client, run_client
from fedspectra.client.config import ClientConfig, load_client_config
from fedspectra.client.prediction import explain_account, fetch_model, score_accounts
from fedspectra.client.scoring.explanation import Explanation
from fedspectra.graph.build import ingest_frames
from fedspectra.graph.version import Graph
from fedspectra.learning import Block, Network, NetworkShape, register_architecture
from fedspectra.operator.run_layout import RunLayout
from fedspectra.operator.run_verification import iter_signed_manifests, read_signed_head, verify_run
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import (
    FedspectraError,
    InputError,
    VerificationError,
    translate_os_errors,
)
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.signature import compute_signature
from fedspectra.tables import BankSource, TableOptions
from fedspectra.tables.pyg import extract_pyg_accounts, extract_pyg_transfers
from fedspectra.weighting.verification import decode_manifest

__all__ = [
    "BankSource",
    "Block",
    "Client",
    "ClientConfig",
    "Explanation",
    "FedspectraError",
    "Graph",
    "Manifest",
    "ModelVersion",
    "Network",
    "NetworkShape",
    "TableOptions",
    "build_graph",
    "build_graph_from_pyg",
    "compute_signature",
    "explain_account",
    "fetch_model",
    "load_client_config",
    "load_model",
    "register_architecture",
    "run_client",
    "score_accounts",
    "verify_manifest",
]


@translate_os_errors()
def build_graph(accounts: Any, transfers: Any, options: TableOptions | None = None) -> Graph:
    """Return the graph that a client ingests from two Polars or pandas DataFrames as files."""
    options = options or TableOptions()
    if not isinstance(options, TableOptions):
        raise InputError(f"options is a {type(options).__name__}. Pass a TableOptions.")
    return ingest_frames(
        _convert_frame(accounts, "accounts"), _convert_frame(transfers, "transfers"), options
    )


def build_graph_from_pyg(data: Any, feature_names: tuple[str, ...] | None = None) -> Graph:
    """Return the graph of a PyG `Data`, whose node indices become the account ids.

    The columns of `x` are called `feature_names`, by default `f0`, `f1`, ... A negative `y` is an
    unlabelled account, as is one outside `train_mask` or in `val_mask` or `test_mask`. The edge
    attributes `amount` and `edge_time` (or `time`) are used if `data` has them.
    """
    accounts = extract_pyg_accounts(data, feature_names)
    return build_graph(
        accounts,
        extract_pyg_transfers(data, len(accounts)),
        TableOptions(label_values={"-1": -1}, negative_amounts=True),
    )


@translate_os_errors()
def load_model(run_directory: Path | str, version: int | None = None) -> ModelVersion:
    """Return `version`, by default the last one, from the output directory of a simulation.

    The hash chain from the signed head must lead to each model that is read.
    """
    layout = RunLayout(Path(run_directory))
    _check_version_exists(layout, version or 0)
    head = read_signed_head(layout)
    version = head.version if version is None else version
    versions, recent = list_averaged_versions(version), []
    for manifest in iter_signed_manifests(layout, head):
        if manifest.version > version:
            continue
        if manifest.version == version:
            policy = manifest.policy
        content = (model_path := layout.get_model_path(manifest.version)).read_bytes()
        if compute_digest(content) != manifest.model_digest:
            raise VerificationError(f"{model_path} does not match its manifest's model_digest.")
        recent.append(decode_tensors(content))
        is_last = manifest.version == versions[-1] or manifest.origin != "training"
        if is_last or not layout.get_model_path(manifest.version - 1).exists():
            break
    average = average_parameters(recent)
    return ModelVersion(version, policy, recent[0], entry=None, averaged_parameters=average)


@translate_os_errors()
def verify_manifest(run_directory: Path | str, version: int) -> Manifest:
    """Return the manifest of `version` after checking it and every later one.

    The checks cover the hash chain, the model digests, the quorum and every flag and weight.
    """
    verify_run(Path(run_directory), first_version=max(0, version - 1))
    _check_version_exists(layout := RunLayout(Path(run_directory)), version)
    return decode_manifest(version, layout.get_manifest_path(version).read_bytes())


def _check_version_exists(layout: RunLayout, version: int) -> None:
    path = layout.get_manifest_path(version)
    if version < 0 or not path.is_file():
        raise InputError(f"{path}: file not found. The run has no version {version}.")


def _convert_frame(frame: Any, table_name: str) -> pl.DataFrame:
    try:
        rows = _convert_pandas_frame(frame) if hasattr(frame, "iterrows") else pl.DataFrame(frame)
        # Parquet holds no Python objects. As lists, they are refused only if their column is read.
        return rows.with_columns(
            pl.lit(None, pl.List(pl.Null)).alias(each.name)
            for each in rows
            if each.dtype == pl.Object
        )
    except (pa.ArrowException, pl.exceptions.PolarsError, TypeError, ValueError) as error:
        raise InputError(
            f"{table_name}: cannot convert the {type(frame).__name__} ({error}). Pass a DataFrame "
            "whose columns hold numbers, text or times."
        ) from error


def _convert_pandas_frame(frame: Any) -> pl.DataFrame:
    """Return `frame` for Polars. A named index is a column, and a mixed column is text."""
    if names := [name for name in frame.index.names if name and name not in frame.columns]:
        frame = frame.reset_index(names)
    if not frame.columns.is_unique:
        raise InputError(f"the DataFrame's columns {[*frame.columns]} repeat a name. Rename one.")
    for name in [name for name, values in frame.items() if hasattr(values, "sparse")]:
        frame = frame.copy(deep=False)
        frame[name] = frame[name].sparse.to_dense()
    for name in frame.columns[frame.dtypes == np.dtype(object)]:
        try:
            pa.array(frame[name])
        except (pa.ArrowException, OverflowError):
            frame = frame.astype({name: "string"})
    return pl.DataFrame(frame)
