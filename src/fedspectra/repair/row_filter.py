"""Selects the copies and phantoms of one fault. It is fitted once, and then applies to any row."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.gather import concatenate_words
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.learning import LinkScorer
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.repair.blocks import Period, find_block_rows, has_dense_block
from fedspectra.repair.copies import MIN_COPY_SHARE, estimate_copy_shares
from fedspectra.repair.pairs import ONE_OFF, REPEATED, PairClasses
from fedspectra.repair.phantoms import PhantomShares, Sample
from fedspectra.repair.rows import Reason, Rows, Selection

MIN_HIDDEN_SHARE = 0.9
"""A payment to a fraud account looks invented too, and losing one costs about as much as keeping
nine phantoms (journal/repair-streams.md)."""
MIN_REPORTED_SHARE = 0.8
MIN_BASELINE_ROW_COUNT = 1000
_REASONS: tuple[Reason, ...] = ("repeated_id", "copy", "phantom", "unlikely_pair")
_CHUNK_ROW_COUNT = 1 << 17
_MIN_EXPLAINED_SHARE = 0.05
"""Copies that are a smaller share of the diagnosed faulty rows are customers' own repeats."""


@dataclass(frozen=True)
class RowFilter:
    """The shares of faulty rows by class, and the global model that judges pairs of accounts."""

    copy_shares: NDArray[np.float64]
    phantom_shares: PhantomShares
    parameters: Tensors
    model: ModelSpec
    block_period: Period | None
    """The period of the fault, if it has a dense block of phantoms."""

    @classmethod
    def fit(
        cls,
        snapshot: Graph,
        sample: Sample,
        baseline: Sample | None,
        fault: Incident,
        parameters: Tensors,
        model: ModelSpec,
    ) -> Self:
        """Compare a `sample` of the rows of `fault` with a `baseline` of correct rows, if any."""
        block_period = None
        if fault.started_at and fault.kind != "drop" and snapshot.has_column("timestamp"):
            period = fault.started_at, fault.ended_at or np.inf
            if has_dense_block(snapshot, sample[0], period):
                is_other = ~find_block_rows(snapshot, sample[0], period)
                block_period, sample = period, (sample[0][is_other], sample[1][is_other])
        rate = fault.rate if fault.kind == "duplicate" and not block_period else 0.0
        copy_shares = estimate_copy_shares(sample[1], baseline[1] if baseline else None, rate)
        faulty_count = len(sample[1]) * fault.rate / (1 + fault.rate)
        if copy_shares[sample[1]].sum() < _MIN_EXPLAINED_SHARE * faulty_count:
            copy_shares[:] = 0
        uses_scorer = fault.kind == "phantom" and baseline is not None
        scorer = LinkScorer(snapshot, parameters, model) if uses_scorer else None
        phantom_shares = PhantomShares.estimate(snapshot, sample, baseline, scorer)
        return cls(copy_shares, phantom_shares, parameters, model, block_period)

    def select_rows(
        self, snapshot: Graph, all_rows: Rows | range, classes: PairClasses
    ) -> Selection:
        """Return the faulty ones of the non-empty `all_rows` by reason, given their `classes`."""
        phantoms, scorer = self.phantom_shares, None
        if phantoms.needs_scorer(MIN_REPORTED_SHARE):
            scorer = LinkScorer(snapshot, self.parameters, self.model)

        def select_chunk(start: int, stop: int) -> tuple[Rows, ...]:
            rows, chunk = all_rows[start:stop], classes[start:stop]
            if isinstance(rows, range):
                rows = np.arange(rows.start, rows.stop, dtype=np.uint32)
            block_rows = rows[:0]
            if self.block_period:
                is_in_block = find_block_rows(snapshot, rows, self.block_period)
                block_rows, rows, chunk = rows[is_in_block], rows[~is_in_block], chunk[~is_in_block]
            one_offs, probabilities = rows[:0], np.empty(0)
            if phantoms.shares.max() >= MIN_REPORTED_SHARE:
                one_offs = rows[chunk == ONE_OFF]
                probabilities = phantoms.score_rows(snapshot, one_offs, scorer)
            is_hidden = probabilities >= MIN_HIDDEN_SHARE
            return (
                rows[chunk == REPEATED],
                rows[(self.copy_shares >= MIN_COPY_SHARE).take(chunk)],
                np.sort(np.concatenate([one_offs[is_hidden], block_rows])),
                one_offs[~is_hidden & (probabilities >= MIN_REPORTED_SHARE)],
            )

        chunks = run_in_parallel(select_chunk, len(classes), chunk_size=_CHUNK_ROW_COUNT)
        return {
            reason: concatenate_words([chunk[index] for chunk in chunks])
            for index, reason in enumerate(_REASONS)
        }
