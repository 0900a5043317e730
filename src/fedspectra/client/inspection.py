"""The offline check of a bank's files."""

import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.client.coverage import find_gaps
from fedspectra.client.source_totals import TotalsSummary, summarize_totals
from fedspectra.detection.incident_reports import create_reports
from fedspectra.detection.offline import create_empty_contribution, decide_round
from fedspectra.detection.state import DetectorState
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import ALL_COLUMNS, ROUTING_COLUMNS
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.signature import Signature
from fedspectra.signature import compute_signature, find_suspect_rows
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.tables import BankSource, Listing, Url, list_location
from fedspectra.tables.compression import has_content
from fedspectra.tables.id_format import derive_id_format
from fedspectra.tables.table import OpenPart, Table

_EXAMPLE_COUNT = 20
_ID_SAMPLE_SIZE = 1000


class SuspectRows(msgspec.Struct, frozen=True):
    """The transfers that are suspect for one reason."""

    count: int
    first_rows: list[int]
    """Data rows counted from 1, across the part files in order."""
    first_locations: list[tuple[str, int]]
    """The same rows, each as its part file and its data row in that file, from 1."""


class Inspection(msgspec.Struct, frozen=True, kw_only=True):
    """What fedspectra reads from a bank's files."""

    account_count: int
    labelled_account_count: int
    positive_account_count: int
    external_node_count: int
    transfer_count: int
    feature_names: tuple[str, ...]
    optional_columns: list[str]
    scores: Signature
    suspect_rows: dict[str, SuspectRows]
    conflicts: list[str]
    """The files whose labels or account updates have no order, with the TOML that gives one."""
    skipped_files: dict[str, str]
    """The reason for each non-empty file in the tables' locations that is not read."""
    suggestions: list[str]
    """Lines for `[input]` that declare a meaning which the files leave open, with comments."""
    control_totals: TotalsSummary | None
    incident: IncidentReport | None
    """The one that these files would open as the bank's first snapshot."""
    improvements: list[str]
    """Advice on the columns and settings with which the detector would see more."""


def inspect_source(
    source: BankSource,
    state_directory: Path | None = None,
    feed: FeedSchedule | None = None,
    is_matching: bool = False,
    policy: WeightingPolicy | None = None,
) -> Inspection:
    """Describe the result of `ingest_temporarily`, for a client with the other settings."""
    source = detach_spools(source)
    with ingest_temporarily(source, state_directory) as (store, graph):
        scores = compute_signature(graph)
        locations = filter(None, (source.accounts, source.transfers, source.labels))
        listings = [list_location(each, source, may_be_empty=True) for each in locations]
        _check_deletion_columns(source, listings)
        return Inspection(
            account_count=graph.account_count,
            labelled_account_count=int(np.count_nonzero(graph.labels >= 0)),
            positive_account_count=int(np.count_nonzero(graph.labels > 0)),
            external_node_count=graph.node_count - graph.account_count,
            transfer_count=graph.transfer_count,
            feature_names=graph.feature_names,
            optional_columns=[
                name.replace("_key", "_id")
                for name in filter(graph.has_column, ALL_COLUMNS + ROUTING_COLUMNS)
            ],
            scores=scores,
            suspect_rows={
                reason: _summarize_rows(graph, rows)
                for reason, rows in find_suspect_rows(graph).items()
                if len(rows)
            },
            conflicts=[each.message for each in store.read_problems() if each.cause == "conflict"],
            skipped_files={name: reason for each in listings for name, reason in each.skipped},
            control_totals=summarize_totals(graph, source),
            suggestions=[*_suggest_settings(graph, source)],
            incident=assess_window("bank", graph, scores, policy or WeightingPolicy()),
            improvements=[*find_gaps(graph, source, feed or FeedSchedule(), is_matching).values()],
        )


@contextmanager
def ingest_temporarily(
    source: BankSource, state_directory: Path | None
) -> Iterator[tuple[GraphStore, Graph]]:
    """Yield a temporary store and its snapshot of `source`, which is read as the client does.

    The order in which rows have arrived is read from the client's `state_directory`, if given.
    """
    order_directory = state_directory / "row-order" if state_directory else None
    with tempfile.TemporaryDirectory(prefix="fedspectra-inspect-") as directory:
        store = GraphStore(Path(directory), order_directory, saves_order=False)
        graph = store.ingest(replace(source, is_final=True))
        if graph is None:
            raise InputError(f"{source.accounts} and {source.transfers} have no complete file.")
        yield store, graph


def assess_window(
    bank_id: str, graph: Graph, scores: Signature, policy: WeightingPolicy
) -> IncidentReport | None:
    """Return the incident that the signature `scores` of a bank's first `graph` opens, if any."""
    contribution = create_empty_contribution(bank_id, graph.account_count, 0)
    contribution = replace(contribution, scores=scores, snapshot_id=graph.snapshot_id)
    _, (entry,) = decide_round(DetectorState(), policy, 0, [contribution])
    return next(iter(create_reports(entry, time.time())), None)


def detach_spools(source: BankSource) -> BankSource:
    """Return `source` with temporary spools, so that the client's state is not changed."""
    names = ("accounts", "transfers", "labels", "control_totals")
    return replace(source, **{name: _detach_spool(getattr(source, name)) for name in names})


def _detach_spool(location: object) -> object:
    if isinstance(location, tuple):
        return tuple(map(_detach_spool, location))
    if isinstance(location, Url) and location.spool_directory:
        return replace(location, spool_directory=None, copied_directory=location.spool_directory)
    return location


def _check_deletion_columns(source: BankSource, listings: list[Listing]) -> None:
    """Raise if no part has a column of `deletions`. `listings` are accounts, transfers, labels."""
    missing = {*source.deletions}
    for listing, roles in zip(
        listings, (["account_id"], ["src", "dst"], ["account_id"]), strict=False
    ):
        for part in listing.parts:
            if missing and has_content(part):
                header = OpenPart(Table((), (*roles,), source), part).header
                missing = {name for name in missing if not header.find_column(name)}
    if missing:
        raise InputError(
            f'No table has the column "{min(missing)}" of deletions. Correct its name.'
        )


def _suggest_settings(graph: Graph, source: BankSource) -> Iterator[str]:
    if not source.empty_labels and (graph.labels < 0).any() and (graph.labels == 0).any():
        yield 'empty_labels = "legitimate"  # if all known fraud is labelled'
        yield 'empty_labels = "unknown"  # if the labels are a sample'
    ids = graph.read_account_ids(np.arange(min(graph.account_count, _ID_SAMPLE_SIZE))).cast(
        pl.String
    )
    if not source.id_format and len(ids) and ids.str.contains(r"^\d+([-./]\d+){1,7}$").all():
        id_format = derive_id_format(max(ids, key=len))
        yield f'id_format = "{id_format}"  # if files pad or punctuate these ids differently'


def _summarize_rows(graph: Graph, rows: NDArray[np.uint32]) -> SuspectRows:
    examples = rows[:_EXAMPLE_COUNT].tolist()
    locations = [
        (part.name, row - part.start + 1)
        for row in examples
        for part in graph.transfer_parts
        if part.start <= row < part.stop
    ]
    return SuspectRows(len(rows), [row + 1 for row in examples], locations)
