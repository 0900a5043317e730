"""One pass over all senders that records, per row, the facts that the repair steps select by.

Copies of a row, and its counterpart in the trusted snapshot, have the same sender. So each chunk
of senders is independent of the others, and fits in the cache.
"""

import enum
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.signature.grouping import Keys, Mask, find_members, group_rows, hash_columns
from fedspectra.graph.signature.sampling import Sample, sample_graph
from fedspectra.graph.transfers import ALL_COLUMNS, Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.changes import Rows
from fedspectra.learning.repair.delays import DelayScale
from fedspectra.learning.repair.matching import (
    compute_pair_keys,
    compute_row_keys,
    match_keys,
    select_identity_columns,
)
from fedspectra.learning.repair.overlap import Overlap, find_overlap

_CHUNK_ROW_COUNT = 1 << 15
_SCAN_ROW_COUNT = 1 << 20


class Status(enum.IntEnum):
    """How a row relates to the other rows."""

    UNMATCHED = 0
    """Outside the overlap, without an equal row in the other snapshot."""
    MATCHED = 1
    CONFLICTING = 2
    """Inside the overlap, without an equal row in the other snapshot."""
    REPEATED_ID = 3
    """Equal to an earlier row in every column, including a transfer id."""
    ONE_OFF = 4
    """Unmatched, and the only row between its endpoints in either snapshot."""
    COPY = 5
    """Unmatched, and selected as a copy of an earlier row."""


Statuses = NDArray[np.uint8]


@dataclass(frozen=True)
class Survey:
    """Arrays by row of the snapshot and of the trusted snapshot."""

    snapshot: Graph
    trusted: Graph | None
    sample: Sample
    trusted_sample: Sample | None
    overlap: Overlap
    statuses: Statuses
    trusted_statuses: Statuses
    delay_classes: NDArray[np.uint8]


def survey_rows(snapshot: Graph, trusted: Graph | None) -> Survey:
    """Return the status and the delay class of every row."""
    sample = sample_graph(snapshot)
    trusted_sample = None if trusted is None else sample_graph(trusted)
    overlap = Overlap()
    if trusted_sample is not None:
        overlap = find_overlap(*_select_common_senders(sample, trusted_sample))
    survey = Survey(
        snapshot,
        trusted,
        sample,
        trusted_sample,
        overlap,
        statuses=np.zeros(snapshot.transfer_count, np.uint8),
        trusted_statuses=np.zeros(trusted.transfer_count if trusted else 0, np.uint8),
        delay_classes=np.zeros(snapshot.transfer_count, np.uint8),
    )
    if trusted is not None:
        for chunk in trusted.iter_transfers(columns=("timestamp",)):
            statuses = survey.trusted_statuses[chunk.row[0] :][: len(chunk)]
            statuses[:] = overlap.trusted.contains(chunk) * np.uint8(Status.CONFLICTING)

    row_counts = np.cumsum(snapshot.out_degree.astype(np.int64) + snapshot.in_degree // 4)
    limits = np.arange(0, row_counts[-1], _CHUNK_ROW_COUNT)
    boundaries = np.unique([0, *np.searchsorted(row_counts, limits), snapshot.node_count])
    scale = DelayScale.from_sample(sample)

    def survey_chunk(start: int, stop: int) -> None:
        _survey_senders(survey, np.arange(boundaries[start], boundaries[stop]), scale)

    run_in_parallel(survey_chunk, len(boundaries) - 1, chunk_size=1)
    return survey


def find_rows(statuses: Statuses, status: Status) -> Rows:
    """Return the ascending rows that have `status`."""

    def scan_chunk(start: int, stop: int) -> Rows:
        return np.flatnonzero(statuses[start:stop] == status.value).astype(np.uint32) + start

    chunks = run_in_parallel(scan_chunk, len(statuses), chunk_size=_SCAN_ROW_COUNT)
    return np.concatenate([np.empty(0, np.uint32), *chunks])


def _select_common_senders(*samples: Sample) -> list[Sample]:
    """Cut the samples to the same range of sender keys, which differs if the graphs' sizes do."""
    keys = [sample.graph.node_keys[sample.transfers.src] for sample in samples]
    limit = min(sender_keys.max(initial=0) for sender_keys in keys)
    return [
        Sample(sample.graph, sample.transfers.select_rows(sender_keys <= limit))
        for sample, sender_keys in zip(samples, keys, strict=True)
    ]


def _survey_senders(survey: Survey, nodes: NDArray[np.int64], scale: DelayScale) -> None:
    snapshot = survey.snapshot
    senders = nodes[snapshot.out_degree[nodes] > 0]
    transfers = snapshot.gather_transfers(senders, "outgoing").transfers
    if len(transfers) == 0:
        return
    pair_keys = compute_pair_keys(snapshot, transfers.src, transfers.dst)
    incoming = snapshot.gather_transfers(senders, "incoming", ()).transfers
    known_pairs = compute_pair_keys(snapshot, incoming.dst, incoming.src)

    statuses = survey.overlap.current.contains(transfers) * np.uint8(Status.CONFLICTING)
    if survey.trusted is not None:
        trusted_senders = survey.trusted.find_nodes(snapshot.node_keys[senders])
        trusted_pairs = _match_trusted_rows(survey, transfers, pair_keys, trusted_senders, statuses)
        known_pairs = np.concatenate([known_pairs, trusted_pairs])
    is_one_off = (group_rows(pair_keys).get_row_sizes() == 1) & ~find_members(
        pair_keys, known_pairs
    )
    statuses[is_one_off & (statuses == Status.UNMATCHED)] = Status.ONE_OFF
    statuses[_find_repeated_ids(transfers, pair_keys) & (statuses != Status.MATCHED)] = (
        Status.REPEATED_ID
    )
    survey.statuses[transfers.row] = statuses
    survey.delay_classes[transfers.row] = scale.classify_rows(transfers, pair_keys)


def _match_trusted_rows(
    survey: Survey,
    transfers: Transfers,
    pair_keys: Keys,
    trusted_senders: NDArray[np.int32],
    statuses: Statuses,
) -> Keys:
    """Mark the matched rows of both snapshots, and return the trusted rows' pair keys."""
    snapshot, trusted = survey.snapshot, survey.trusted
    assert trusted is not None
    columns = select_identity_columns(snapshot, trusted)
    senders = trusted_senders[trusted_senders >= 0]
    candidates = trusted.gather_transfers(senders, "outgoing", columns).transfers
    candidate_pairs = compute_pair_keys(trusted, candidates.src, candidates.dst)
    # A row of the overlap must not match an equal row from another period.
    matches = match_keys(
        hash_columns(compute_row_keys(pair_keys, transfers, columns), statuses > 0),
        hash_columns(
            compute_row_keys(candidate_pairs, candidates, columns),
            survey.overlap.trusted.contains(candidates),
        ),
    )
    statuses[matches >= 0] = Status.MATCHED
    survey.trusted_statuses[candidates.row[matches[matches >= 0]]] = Status.MATCHED

    # The history that comes with a new account, as in a merger, conflicts with nothing.
    conflicts = np.flatnonzero(statuses == Status.CONFLICTING)
    for endpoints in (transfers.src[conflicts], transfers.dst[conflicts]):
        statuses[conflicts[find_new_accounts(snapshot, trusted, endpoints)]] = Status.UNMATCHED
    return candidate_pairs


def find_new_accounts(graph: Graph, other: Graph, nodes: NDArray[np.uint32]) -> Mask:
    """Return whether each of `nodes` is an account of `graph` but not of `other`."""
    other_nodes = other.find_nodes(graph.node_keys[nodes])
    is_other_account = (other_nodes >= 0) & (other.account_rows[other_nodes] >= 0)
    return np.asarray((graph.account_rows[nodes] >= 0) & ~is_other_account)


def _find_repeated_ids(transfers: Transfers, pair_keys: Keys) -> Mask:
    if transfers.transfer_key is None:
        return np.zeros(len(transfers), np.bool_)
    is_repeat = group_rows(compute_row_keys(pair_keys, transfers, ALL_COLUMNS)).find_repeats()
    return np.asarray(is_repeat & (transfers.transfer_key != 0))
