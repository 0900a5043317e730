"""Converts the node keys of examples from release 0.2, or from before a change of `id_matching`."""

from dataclasses import replace

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.key_aliases import resolve_aliases, select_aliases
from fedspectra.graph.version import Graph
from fedspectra.learning.examples.history import Examples
from fedspectra.learning.examples.segment import Segment


def migrate_keys(examples: Examples, graph: Graph, previous: Graph | None = None) -> Examples:
    """Return `examples` with the present key of each id that the tables of `graph` respell.

    An id can return to the tables at any time, as when a deleted account's label is corrected. So
    this applies to each snapshot. `previous` is the one before it, if available.
    """
    segments, entries = examples.segments, examples.log.entries.copy()
    tables = graph.read_key_aliases()
    earlier = previous.read_key_aliases() if previous and not graph.new_row_start else []
    if sum(map(len, earlier)) > sum(map(len, tables)):
        tables += (_invert_aliases(each, graph) for each in earlier)
    if len(examples.aliases) and not graph.has_loose_ids:
        tables.append(_invert_aliases(examples.aliases, graph))
    if not tables:
        return examples
    keys = [entries["key"]]
    for segment in segments:
        keys += (segment.subgraph.node_keys, segment.evidence["key"])
    aliases = select_aliases(np.concatenate(tables), np.concatenate(keys))
    if not len(aliases):
        return examples
    entries["key"] = resolve_aliases(entries["key"], aliases)
    # Of the entries of one id's spellings, the first fraud label remains.
    entries = entries[np.lexsort((entries["time"], entries["label"] == 0))]
    entries = entries[np.unique(entries["key"], return_index=True)[1]]
    segments = tuple(_migrate_segment(each, aliases) for each in segments)
    return replace(examples, log=replace(examples.log, entries=entries), segments=segments)


def collect_aliases(
    examples: Examples, stored: UInt64Array, graph: Graph, previous: Graph | None
) -> UInt64Array:
    """Return the `aliases` of `examples`, which belong to `graph`, given the `stored` ones.

    They outlive an account's rows in the tables, so that its exact id still finds its examples.
    """
    if graph.has_loose_ids:
        tables = [*graph.read_key_aliases(), *(previous.read_key_aliases() if previous else ())]
    elif len(stored):  # A loose key that is in the tables now denotes the id of that spelling.
        tables, stored = [], stored[~_find_listed_keys(stored[:, 1], graph)]
    else:
        return stored
    stored_keys = pl.Series(list_account_keys(examples)).implode()
    selected = [
        each[pl.Series(each[:, 1]).is_in(stored_keys).to_numpy()] for each in (stored, *tables)
    ]
    return np.unique(np.concatenate(selected), axis=0)


def list_account_keys(examples: Examples) -> UInt64Array:
    """Return the key of each label, example and evidence row, with repetitions."""
    keys = [examples.log.entries["key"]]
    for segment in examples.segments:
        keys += (segment.examples["key"], segment.evidence["key"])
    return np.concatenate(keys)


def _find_listed_keys(keys: UInt64Array, graph: Graph) -> NDArray[np.bool_]:
    """Return whether any table of `graph` has each of `keys`."""
    has_node = graph.find_nodes(np.ascontiguousarray(keys)) >= 0
    return has_node | np.isin(keys, graph.read_unmatched_labels().keys)


def _invert_aliases(aliases: UInt64Array, graph: Graph) -> UInt64Array:
    """Return, reversed, the `aliases` whose earlier key has replaced the later one in `graph`."""
    has_earlier, has_later = (_find_listed_keys(keys, graph) for keys in aliases.T)
    return aliases.compress(has_earlier & ~has_later, axis=0)[:, ::-1]


def _migrate_segment(segment: Segment, aliases: UInt64Array) -> Segment:
    """Return a new segment with the present keys, or `segment` if it has no key of `aliases`."""
    examples, evidence, subgraph = (
        segment.examples.copy(),
        segment.evidence.copy(),
        segment.subgraph,
    )
    for table in (examples, evidence):
        table["key"] = resolve_aliases(table["key"], aliases)
    node_keys = resolve_aliases(subgraph.node_keys, aliases)
    if np.array_equal(node_keys, subgraph.node_keys) and np.array_equal(evidence, segment.evidence):
        return segment
    return Segment(examples, evidence, replace(subgraph, node_keys=node_keys), segment.model)
