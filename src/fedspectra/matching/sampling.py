"""Reads a graph's rows with other banks, and turns a keyed sample of them into hashes."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.graph.version import Graph
from fedspectra.matching.clocks import RowKinds, find_latest_time
from fedspectra.matching.collectors import Accounts, CollectorTable
from fedspectra.matching.envelopes import Group
from fedspectra.matching.history_rows import HISTORY_SLOTS, HistoryRows
from fedspectra.matching.keys import PairKey
from fedspectra.matching.ledger import ACCOUNTS, CREDIT, KEY_KINDS, REFERENCE
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

NO_PEER = -1
_MIN_PAIR_HASHES, _MAX_PAIR_ROWS = 2.0, 32.0
"""Bounds on a pair's limit per slot. With more rows, those in flight fill the hashes."""
_BANK_HASHES_PER_SLOT = 900.0
"""A history has a hash of each kind per row. So many keep a start among 400 banks under 8 MB."""
_COMPARED_EXPORT_COUNT = 24
_CHUNK_ROW_COUNT = 1 << 20
_CELL_MULTIPLIER = 0x9E3779B1

Indices = NDArray[np.int64]


class Request(NamedTuple):
    """Asks for the hashes of `key_kinds` under `key`, of one row in 2 ** `level`."""

    key: PairKey
    level: int
    key_kinds: tuple[int, ...]


class Export(NamedTuple):
    """The sample of the rows that one round appends."""

    groups: Mapping[int, list[Group]] = {}
    """By peer."""
    indices: Indices = np.zeros(0, np.int64)
    """The row of each hash of `groups`, in their order."""
    accounts: Accounts = np.zeros(0, np.uint32)
    """The payee of each of those rows."""
    peers: Sequence[int] = ()
    """All those that the rows name, also outside the sample."""


class SampledHistory(NamedTuple):
    """The bank's own history of one pair."""

    rows: HistoryRows = HistoryRows()
    positions: NDArray[np.uint32] = np.zeros(0, np.uint32)
    accounts: Accounts = np.zeros(0, np.uint32)
    """With `positions`: those fields of the ROW records of `rows`."""


class _Rows(NamedTuple):
    """Rows of a graph that name exactly one peer."""

    indices: Indices
    peers: Indices
    directions: Indices
    ages: Indices
    is_old: BoolArray

    def select_rows(self, mask: BoolArray) -> "_Rows":
        columns: list[Any] = [column[mask] for column in self]
        return _Rows(*columns)


def list_key_kinds(graph: Graph) -> tuple[int, ...]:
    """Return the kinds of hashes that the columns of `graph` give, if it can be matched."""
    has_banks = graph.has_column("src_bank") and graph.has_column("dst_bank")
    if not has_banks or graph.time_kind in (None, "step"):
        return ()
    kinds = {ACCOUNTS: graph.has_column("amount"), REFERENCE: graph.has_column("end_to_end_key")}
    return tuple(kind for kind, is_present in kinds.items() if is_present)


class RowSampler:
    """Samples the rows of successive snapshots, and tells bulk postings from other exports.

    Each method takes `code_peers`, the peer of each of `graph.bank_codes` or `NO_PEER`. A repair
    overlay is ignored, so that it cannot hide a fault.
    """

    def __init__(self, bulk_factor: float, collectors: CollectorTable) -> None:
        self._bulk_factor, self._collectors = bulk_factor, collectors
        self._recent_rates = np.zeros((0, 2))
        """The rows per slot of the latest exports, by direction."""

    def select_levels(self, graph: Graph, code_peers: Indices) -> dict[int, int]:
        """Return the sampling level of each peer that has rows in the history of `graph`."""
        counts, slot_count = np.zeros(code_peers.max() + 1), 1
        for rows in _iter_history(graph, code_peers):
            counts += np.bincount(rows.peers, minlength=len(counts))
            slot_count = max(slot_count, rows.ages.max(initial=0))
        rates = counts / max(slot_count, SLOTS_PER_DAY)
        kind_count = len(list_key_kinds(graph))
        for limit in np.geomspace(_MAX_PAIR_ROWS, _MIN_PAIR_HASHES / kind_count, 81):
            levels = np.ceil(np.log2(np.maximum(rates / limit, 1)))
            if kind_count * (rates / 2**levels).sum() <= _BANK_HASHES_PER_SLOT:
                break
        return {int(peer): int(levels[peer]) for peer in np.flatnonzero(counts)}

    def sample_history(
        self,
        graph: Graph,
        code_peers: Indices,
        requests: Mapping[int, Request],
        expired_row_count: int,
    ) -> dict[int, SampledHistory]:
        """Return the sample of the last `HISTORY_SLOTS` for each peer of `requests`.

        Their arrival times are unknown, so their ages count back from the latest timestamp.
        `expired_row_count` is the position of the first row of `graph`.
        """
        counts, samples = np.zeros(2 * HISTORY_SLOTS, np.int64), [np.zeros((3, 0), np.int64)]
        for rows in _iter_history(graph, code_peers):
            counts += np.bincount(2 * rows.ages + rows.directions, minlength=len(counts))
            samples.append(_sample_rows(graph, rows, requests, self._collectors))
        by_age, is_bulk = counts.reshape(-1, 2), np.zeros((HISTORY_SLOTS, 2), np.bool_)
        if len(ages := np.flatnonzero(by_age.any(axis=1))[::-1]):
            gaps = -np.diff(ages, prepend=ages[0] + 1)[:, None]
            is_bulk[ages], rates = self._find_bulk(by_age[ages], gaps, np.zeros((0, 2)))
            if not len(self._recent_rates):
                self._recent_rates = rates
        merged = np.concatenate(samples, axis=1)
        merged[1] += expired_row_count
        return _split_histories(merged, is_bulk, requests)

    def sample_export(
        self,
        graph: Graph,
        code_peers: Indices,
        requests: Mapping[int, Request],
        start: int,
        gap: int,
        row_kinds: RowKinds | None = None,
    ) -> Export:
        """Return the sample of the rows from `start`, which came `gap` slots after the last.

        `row_kinds` is the result of `DataClock.add_rows` for them.
        """
        rows = _select_rows(graph, code_peers, start, graph.snapshot_row_count)
        if row_kinds:
            is_old, is_moved = (each[rows.indices - start] for each in row_kinds)
            rows = rows._replace(is_old=is_old).select_rows(~is_moved)
        is_bulk = np.zeros((1, 2), np.bool_)
        if len(rows.indices) and len(self._recent_rates):
            counts, gaps = np.bincount(rows.directions, minlength=2)[None], np.array([[gap]])
            is_bulk, self._recent_rates = self._find_bulk(counts, gaps, self._recent_rates)
        export = _split_groups(_sample_rows(graph, rows, requests, self._collectors), is_bulk)
        return export._replace(peers=np.flatnonzero(np.bincount(rows.peers)).tolist())

    def _find_bulk(
        self, counts: Indices, gaps: Indices, earlier_rates: NDArray[np.float64]
    ) -> tuple[BoolArray, NDArray[np.float64]]:
        """Return which `counts`, by [export, direction], are bulk postings, and the latest rates.

        `gaps` has the slots before each export, and `earlier_rates` the rates before the first.
        """
        spans = np.minimum(gaps[:, 0], _COMPARED_EXPORT_COUNT // 2)
        rates = np.concatenate((earlier_rates, (counts / gaps).repeat(spans, axis=0)))
        padding = rates[:1].repeat(_COMPARED_EXPORT_COUNT - len(earlier_rates), axis=0)
        windows = sliding_window_view(np.concatenate((padding, rates)), _COMPARED_EXPORT_COUNT, 0)
        usual = np.sort(windows[spans.cumsum() - spans])[:, :, _COMPARED_EXPORT_COUNT // 3] * gaps
        is_bulk = counts > self._bulk_factor * usual + 3 * np.sqrt(usual + 1)
        return is_bulk, rates[-_COMPARED_EXPORT_COUNT:]


def _select_rows(graph: Graph, code_peers: Indices, start: int, stop: int) -> _Rows:
    """Return those of the rows `start:stop` that name exactly one peer, with an age of 0."""
    payers = code_peers[graph.get_column("src_bank")[start:stop]]
    payees = code_peers[graph.get_column("dst_bank")[start:stop]]
    offsets = np.flatnonzero((payers == NO_PEER) != (payees == NO_PEER))
    payers, payees = payers[offsets], payees[offsets]
    directions = (payers != NO_PEER).astype(np.int64)
    ages, is_old = np.zeros_like(offsets), np.zeros(len(offsets), np.bool_)
    return _Rows(start + offsets, np.maximum(payers, payees), directions, ages, is_old)


def _iter_history(graph: Graph, code_peers: Indices) -> Iterator[_Rows]:
    """Yield the rows with a peer whose timestamps are in the last `HISTORY_SLOTS`, in chunks."""
    if (latest_time := find_latest_time(graph)) is None:
        return
    times = graph.get_column("timestamp")
    first_time = latest_time - (HISTORY_SLOTS - 1) * SLOT_SECONDS
    for start in range(0, graph.snapshot_row_count, _CHUNK_ROW_COUNT):
        stop = min(start + _CHUNK_ROW_COUNT, graph.snapshot_row_count)
        if (times[start:stop] > first_time).any():
            rows = _select_rows(graph, code_peers, start, stop)
            rows = rows.select_rows(times[rows.indices] > first_time)
            ages = np.maximum(latest_time - times[rows.indices], 0) / SLOT_SECONDS
            yield rows._replace(ages=ages.astype(np.int64))


def _sample_rows(
    graph: Graph, rows: _Rows, requests: Mapping[int, Request], collectors: CollectorTable
) -> Indices:
    """Return three values of each of the sampled `rows`, with the shape [3, count]: peer << 35 |
    age << 19 | key kind << 18 | direction << 17 | is repeat << 16 | hash, its index, and its payee.

    The hash and the sample are separate bits of a CBC-MAC of two blocks, which is a pseudorandom
    function: the two accounts or the reference, and then the amount and the key kind. The accounts
    are sorted, so that a reversal has the hash of its payment.
    """
    samples = [np.zeros((3, 0), np.int64)]
    if not len(rows.peers) or not requests:
        return samples[0]
    order = np.argsort(rows.peers.astype(np.uint16), kind="stable")
    counts = np.bincount(rows.peers)
    is_requested = np.zeros((len(KEY_KINDS), len(counts)), np.bool_)
    for peer in requests.keys() & np.flatnonzero(counts).tolist():
        for kind in requests[peer].key_kinds:
            is_requested[kind, peer] = True
    for kind in list_key_kinds(graph):
        selected = order[is_requested[kind].repeat(counts)]
        if kind == REFERENCE:
            selected = selected[graph.get_column("end_to_end_key")[rows.indices[selected]] != 0]
        if not len(selected):
            continue
        indices, peers = rows.indices[selected], rows.peers[selected]
        blocks = np.zeros((2, len(indices), 2), "<u8")
        blocks[1, :, 1] = kind
        if kind == REFERENCE:
            blocks[0, :, 0] = graph.get_column("end_to_end_key")[indices]
        else:
            transfers = graph.read_transfers(indices, ())
            accounts = graph.node_keys[transfers.src], graph.node_keys[transfers.dst]
            blocks[0, :, 0], blocks[0, :, 1] = np.minimum(*accounts), np.maximum(*accounts)
            blocks[1, :, 0] = np.abs(graph.get_column("amount")[indices]).view(np.uint32)
        bounds = [0, *(np.flatnonzero(peers[1:] != peers[:-1]) + 1).tolist(), len(peers)]
        keys = [requests[peer].key for peer in peers[bounds[:-1]].tolist()]
        state = np.zeros_like(blocks[0])
        for block in blocks:
            state = state ^ block
            ranges = zip(keys, pairwise(bounds), strict=True)
            content = b"".join([key.encrypt_blocks(state[i:j]) for key, (i, j) in ranges])
            state = np.frombuffer(content, "<u8").reshape(-1, 2)
        levels = np.repeat([requests[peer].level for peer in peers[bounds[:-1]]], np.diff(bounds))
        hashes, sample_bits = state.view("<i8").T
        cells = peers << 18 | rows.ages[selected] << 2 | kind << 1 | rows.directions[selected]
        is_sampled = sample_bits & ((1 << levels) - 1) == 0
        cells, hashes, indices = cells[is_sampled], hashes[is_sampled] & 0xFFFF, indices[is_sampled]
        transfers = graph.read_transfers(indices, ())
        is_repeat = find_repeats(cells, hashes, transfers.src, transfers.dst)
        payees = collectors.hash_accounts(graph.node_keys[transfers.dst])
        is_repeat |= (cells & 1 == CREDIT) & collectors.find_collectors(payees)
        is_repeat |= rows.is_old[selected[is_sampled]]
        samples.append(np.stack(((cells << 1 | is_repeat) << 16 | hashes, indices, payees)))
    return np.concatenate(samples, axis=1)


def find_repeats(cells: Indices, hashes: Indices, *endpoints: NDArray[np.uint32]) -> BoolArray:
    """Return whether each row shares one of its `endpoints` with a lesser hash in its cell.

    One account's rows match or fail together, so only one transfer of them is evidence.
    """
    is_repeat = np.zeros(len(cells), np.bool_)
    for nodes in endpoints:
        keys = (cells * _CELL_MULTIPLIER + nodes) << 16 | hashes
        keys = keys[order := keys.argsort()]
        is_repeat[order] |= keys != keys[keys.searchsorted(keys & ~0xFFFF)]
    return is_repeat


def _split_histories(
    samples: Indices, is_bulk: BoolArray, peers: Iterable[int]
) -> dict[int, SampledHistory]:
    """Return `samples` of `_sample_rows` for each of `peers`. `is_bulk` is by [age, direction]."""
    order = samples[0].argsort()
    keys = samples[0][order]
    positions, accounts = (each.astype(np.uint32)[order] for each in samples[1:])
    hashes, cells = keys.astype(np.uint16), (keys >> 16).astype(np.uint16) & 0x7FFF
    cells = cells >> 1 << 2 | cells & 1
    cells |= is_bulk[cells >> 4, cells >> 2 & 1].astype(np.uint16) << 1
    ranges = {peer: slice(*keys.searchsorted((peer << 35, peer + 1 << 35))) for peer in peers}
    return {
        peer: SampledHistory(HistoryRows(cells[i], hashes[i]), positions[i], accounts[i])
        for peer, i in ranges.items()
    }


def _split_groups(samples: Indices, is_bulk: BoolArray) -> Export:
    """Return `samples` of `_sample_rows` as groups by peer. `is_bulk` is by [age, direction]."""
    groups: dict[int, list[Group]] = defaultdict(list)
    samples, indices, accounts = samples[:, samples[0].argsort()]
    if len(samples):
        cells, hashes, flags = samples >> 16, samples.astype("<u2").tobytes(), is_bulk.tolist()
        bounds = [0, *(np.flatnonzero(cells[1:] != cells[:-1]) + 1).tolist(), len(cells)]
        for cell, (start, stop) in zip(cells[bounds[:-1]].tolist(), pairwise(bounds), strict=True):
            age, kind, direction = cell >> 3 & 0xFFFF, cell >> 2 & 1, cell >> 1 & 1
            fields = flags[age][direction], bool(cell & 1), hashes[2 * start : 2 * stop]
            groups[cell >> 19].append(Group(age, kind, direction, *fields))
    return Export(groups, indices, accounts.astype(np.uint32))
