"""Estimates which one-off rows are invented.

No row is known to be. So each row falls into a cell, by its defects or else by the similarity and
the degrees of its endpoints, and a cell's share of phantoms is its excess over the expected rows.
"""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.learning import LinkScorer
from fedspectra.repair.defects import DEFECT_COUNT, find_defects
from fedspectra.repair.pairs import ONE_OFF, PairClasses
from fedspectra.repair.rows import MIN_Z_SCORE, Rows

_DEFECT_CELL_COUNT = 1 << DEFECT_COUNT
_SIMILARITY_EDGES = (-3.0, -1.0, 1.0)
"""In log-odds that two accounts are a real pair. One more bin is for an external endpoint."""
_DEGREE_EDGES = (2, 4, 16)
_GRID_SHAPE = (len(_SIMILARITY_EDGES) + 2, len(_DEGREE_EDGES) + 1, len(_DEGREE_EDGES) + 1)
_CELL_COUNT = _DEFECT_CELL_COUNT + int(np.prod(_GRID_SHAPE))
_MIN_TRUE_SHARE = 0.5
_MIN_ENRICHMENT = 4
"""A defect that is this much rarer in recurring pairs is, there too, mostly that of phantoms."""

Sample = tuple[Rows, PairClasses]


@dataclass(frozen=True)
class PhantomShares:
    """The share of phantoms among the one-off rows of each cell."""

    shares: NDArray[np.float64]

    @classmethod
    def estimate(
        cls, snapshot: Graph, sample: Sample, baseline: Sample | None, scorer: LinkScorer | None
    ) -> Self:
        """Compare a `sample` of the suspect rows with a `baseline` of correct rows of `snapshot`.

        Without `baseline` or `scorer`, only defects are evidence. Phantoms rarely recur, so the
        rows of recurring pairs show how often real rows have each defect.
        """
        counts, recurring_counts = _count_cells(snapshot, sample, scorer)
        # The added 1 keeps a cell with few rows from looking certain.
        defect_odds = (recurring_counts[1:] + 1) / (recurring_counts[0] + 1)
        defective, intact = slice(1, _DEFECT_CELL_COUNT), slice(_DEFECT_CELL_COUNT, None)
        expected = counts.astype(np.float64)
        # If every row has a defect, as with descending ids, this prior expects all one-off rows.
        prior_count = max(counts.sum() / (recurring_counts.sum() + 1), 1)
        expected[defective] = defect_odds * (counts[0] + counts[intact].sum() + prior_count)
        expected[counts > _MIN_ENRICHMENT * expected] /= _MIN_ENRICHMENT
        if baseline is not None:
            baseline_counts, baseline_recurring = _count_cells(snapshot, baseline, scorer)
            scale = max(
                recurring_counts.sum() / max(baseline_recurring.sum(), 1),
                _MIN_TRUE_SHARE * len(sample[0]) / len(baseline[0]),
            )
            # A job that numbers its rows in another way changes how many real rows have no defect.
            intact_scale = recurring_counts[0] / (baseline_recurring[0] + 1)
            expected[intact] = intact_scale * (baseline_counts[intact] + 1)
            expected = np.maximum(expected, scale * (baseline_counts + 1))
        excess = counts - expected - 1
        excess[excess < MIN_Z_SCORE * np.sqrt(expected + 1)] = 0
        return cls(excess / np.maximum(counts, 1))

    def needs_scorer(self, min_share: float) -> bool:
        """Return whether a cell without defects has at least `min_share` of phantoms."""
        return bool(self.shares[_DEFECT_CELL_COUNT:].max() >= min_share)

    def score_rows(
        self, snapshot: Graph, rows: Rows, scorer: LinkScorer | None
    ) -> NDArray[np.float64]:
        """Return the probability that each of the one-off `rows` is a phantom."""
        return self.shares[_assign_cells(snapshot, rows, scorer)]


def _count_cells(
    snapshot: Graph, sample: Sample, scorer: LinkScorer | None
) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the one-off rows of `sample` by cell, and its recurring rows by their defects."""
    rows, classes = sample
    cells = _assign_cells(snapshot, rows[classes == ONE_OFF], scorer)
    defects = find_defects(snapshot, rows[classes != ONE_OFF])
    return (
        np.bincount(cells, minlength=_CELL_COUNT),
        np.bincount(defects, minlength=_DEFECT_CELL_COUNT),
    )


def _assign_cells(snapshot: Graph, rows: Rows, scorer: LinkScorer | None) -> NDArray[np.uint8]:
    """Return the cell of each of `rows`. Without `scorer`, a row without defects is in cell 0."""
    cells = find_defects(snapshot, rows)
    if scorer is None:
        return cells
    transfers = snapshot.read_transfers(rows[cells == 0], ())
    src, dst = transfers.src, transfers.dst
    is_internal = (snapshot.account_rows[src] >= 0) & (snapshot.account_rows[dst] >= 0)
    payers, payees = scorer.embed_nodes(src[is_internal]), scorer.embed_nodes(dst[is_internal])
    similarities = np.einsum("ij,ij->i", payers[:, 0], payees[:, 1])
    similarity_bins = np.full(len(src), _GRID_SHAPE[0] - 1)
    similarity_bins[is_internal] = np.digitize(similarities, _SIMILARITY_EDGES)
    degrees = snapshot.out_degree[src], snapshot.in_degree[dst]
    bins = (similarity_bins, *(np.digitize(each, _DEGREE_EDGES) for each in degrees))
    cells[cells == 0] = _DEFECT_CELL_COUNT + np.ravel_multi_index(bins, _GRID_SHAPE)
    return cells
