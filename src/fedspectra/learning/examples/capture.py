"""Builds examples from a graph as it was at a cutoff time."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array, UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import BankLabels, hide_later_labels
from fedspectra.learning.examples.segment import (
    ACTIVITY_BIT_COUNT,
    EVIDENCE_DTYPE,
    EXAMPLE_DTYPE,
    Segment,
    quantize_inputs,
)
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import DIRECTIONS, sort_distinct
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.subgraphs import sample_subgraph
from fedspectra.learning.label_log import LabelLog, find_account_rows
from fedspectra.learning.labels import AccountRows
from fedspectra.learning.model import construct_model
from fedspectra.learning.window import Window
from fedspectra.protocol.model import ModelSpec

_MAX_CASE_COUNT = 512
_CONTROLS_PER_CASE = 4
_MAX_INPUT_COUNT = 1 << 24
"""Bounds the node inputs of one capture, and so its time and its bytes."""


@dataclass(frozen=True)
class ExampleSource:
    """A snapshot that examples are captured from. `log` may be that of the next snapshot."""

    graph: Graph
    window: Window
    labels: BankLabels
    log: LabelLog
    model: ModelSpec
    recorded_at: float = 0.0
    captured_at: float = 0.0
    erased_keys: UInt64Array = field(default_factory=lambda: np.empty(0, np.uint64))
    """No example may show these accounts."""

    def capture_segment(
        self, cutoff: float, case_keys: UInt64Array, cohort_size: int = 0
    ) -> Segment:
        """Return examples that show only the transfers and labels up to the data time `cutoff`.

        They are of the accounts `case_keys`, and of random others as controls: a few per case, and
        at least `cohort_size`. Both are subsampled if their inputs would exceed the bound.
        """
        graph = self.graph
        generator = np.random.default_rng(np.float64(cutoff).view(np.uint64))
        cases = find_account_rows(graph, case_keys)
        cases = generator.permutation(cases[cases >= 0])[:_MAX_CASE_COUNT]
        control_count = min(max(cohort_size, _CONTROLS_PER_CASE * len(cases)), graph.account_count)
        controls = generator.choice(graph.account_count, control_count, replace=False)
        controls = controls[~np.isin(controls, graph.undecided_accounts)]
        builder = InputBuilder(
            graph,
            self.model,
            hide_later_labels(graph, self.labels, self.log, cutoff, generator),
            cutoff if cutoff < self.window.end else None,
        )
        hop_count = construct_model(self.model, seed=0).network.hop_count
        rows = _limit_rows(builder, cases, controls[~np.isin(controls, cases)], hop_count)
        nodes, examples = graph.account_nodes[rows], np.empty(len(rows), EXAMPLE_DTYPE)
        examples["key"], examples["captured_at"] = graph.node_keys[nodes], self.captured_at
        examples["source_time"] = self.recorded_at
        examples["start"], examples["cutoff"] = self.window.start, cutoff
        examples["activity"] = _encode_activity(graph, nodes, Window(self.window.start, cutoff))
        subgraph = sample_subgraph(builder, rows, hop_count).convert_inputs(quantize_inputs)
        segment = Segment(examples, _list_evidence(builder, nodes), subgraph, self.model)
        if len(self.erased_keys):
            return segment.remove_examples(segment.find_dependent_examples(self.erased_keys))
        return segment


def _limit_rows(
    builder: InputBuilder, cases: AccountRows, controls: AccountRows, hop_count: int
) -> AccountRows:
    """Return leading `cases` and `controls` whose subgraph is within `_MAX_INPUT_COUNT`."""
    max_node_count = _MAX_INPUT_COUNT // builder.shape.node_input_size
    count = len(cases) + len(controls)
    while True:
        case_count = max(count - len(controls), count // (1 + _CONTROLS_PER_CASE))
        rows = np.concatenate([cases[:case_count], controls])[:count]
        nodes = builder.graph.account_nodes[rows]
        for _ in range(hop_count):
            nodes = sort_distinct(nodes, builder.sample_edges(nodes).partners)
        if len(nodes) <= max_node_count or count <= 1 + _CONTROLS_PER_CASE:
            return rows
        count = max(int(0.9 * count * max_node_count / len(nodes)), 1 + _CONTROLS_PER_CASE)


def _encode_activity(graph: Graph, nodes: UInt32Array, period: Window) -> NDArray[np.uint64]:
    """Return for each of `nodes` a bit per part of `period` in which it has a sampled transfer."""
    activity = np.zeros(len(nodes), np.uint64)
    for direction in DIRECTIONS:
        found = graph.sample_transfers(nodes, direction, FANOUT, 0, ("timestamp",))
        times = found.transfers.timestamp
        assert times is not None
        is_shown = ~(times > period.end)
        bounds = np.linspace(*period, ACTIVITY_BIT_COUNT + 1)[1:-1]
        bits = np.uint64(1) << bounds.searchsorted(times[is_shown]).astype(np.uint64)
        owners = np.repeat(np.arange(len(nodes)), np.diff(found.offsets))
        np.bitwise_or.at(activity, owners[is_shown], bits)
    return activity


def _list_evidence(builder: InputBuilder, nodes: UInt32Array) -> NDArray[Any]:
    """Return the fraud labels within two hops of each of `nodes`, as `EVIDENCE_DTYPE`."""
    graph, edges = builder.graph, builder.sample_edges(nodes)
    partners = sort_distinct(edges.partners)
    outer = builder.sample_edges(partners)
    # A partner shows its own label, and those of its partners.
    candidates = np.append(partners, outer.partners)
    owners = np.append(partners, np.repeat(partners, np.diff(outer.offsets[::2])))
    rows = graph.account_rows[candidates]
    is_fraud = (rows >= 0) & (builder.tables.labels[rows] > 0)
    shown = pl.DataFrame(
        {"partner": owners[is_fraud], "key": graph.node_keys[candidates[is_fraud]]}
    )
    indices = np.repeat(np.arange(len(nodes)), np.diff(edges.offsets[::2]))
    pairs = pl.DataFrame({"example": indices, "partner": edges.partners}).join(shown, "partner")
    return pairs.drop("partner").unique().to_numpy(structured=True).astype(EVIDENCE_DTYPE)
