"""Selects invented rows by their similarity under the global model, amount and recurrence.

No row is known to be invented. So a classifier learns to tell the bank's one-off rows from rows
with randomly paired endpoints, which gives the density ratio of the two. Times the share of
phantoms, that ratio is a row's probability of being one.
"""

import numpy as np

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.gather import concatenate_words
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.row_keys import Nodes
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import FANOUT
from fedspectra.learning.labels import group_labelled_accounts, resolve_labels
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.repair.density_ratios import LinearRatio, NetworkRatio
from fedspectra.learning.repair.node_records import Floats
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.row_inputs import RowInputBuilder
from fedspectra.learning.repair.rows import Rows, RowStatus, count_rows, list_rows, select_rows
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors
from fedspectra.signature.grouping import Mask

_MIN_CANDIDATE_COUNT = 200
_MIN_KNOWN_COUNT = 1000
_SAMPLE_SIZE = 1 << 16
_FRAUD_ACCOUNT_COUNT = 1 << 12
_BOUND_QUANTILE = 0.75
_MAX_PROBABILITY = 0.85
"""Higher estimates were no more often right."""
_REQUIRED_ODDS = 1.5
_MAX_CANDIDATES_PER_NODE = 0.25
_CHUNK_SIZE = 1 << 17


def select_phantoms(
    analysis: RowAnalysis, row_count: float, parameters: Tensors, model: ModelSpec
) -> Rows:
    """Return the one-off rows that are probably among about `row_count` phantoms.

    A payment to a fraud account looks invented too, and losing one costs more than keeping a
    phantom. So the more a row resembles those payments, the higher the odds that it needs.
    """
    is_one_off = analysis.find_one_offs()
    if count_rows(len(is_one_off), is_one_off.__getitem__) < _MIN_CANDIDATE_COUNT:
        return np.empty(0, np.uint32)
    # The scorer's memory is free again before the chunks are copied.
    chunks = PhantomScorer(analysis, is_one_off, row_count, parameters, model).select_rows()
    return concatenate_words(chunks)


class PhantomScorer:
    """Fitted on a sample of the one-off rows, of which `row_count` are phantoms.

    It takes over the memory of `is_one_off`.
    """

    def __init__(
        self,
        analysis: RowAnalysis,
        is_one_off: Mask,
        row_count: float,
        parameters: Tensors,
        model: ModelSpec,
    ) -> None:
        generator = np.random.default_rng(0)
        snapshot = self._snapshot = analysis.snapshot
        candidates = select_rows(len(is_one_off), is_one_off.__getitem__)
        candidate_count, observed_rows = len(candidates), generator.choice(candidates, _SAMPLE_SIZE)
        null_rows = _draw_known_phantoms(analysis, generator) or _draw_null_rows(
            snapshot, generator
        )
        fraud_rows = _sample_fraud_rows(snapshot, model, generator)
        fraud_rows = fraud_rows[is_one_off[fraud_rows]]
        nodes = _find_endpoints(snapshot, candidates, null_rows)
        del candidates
        link_scorer = LinkScorer(snapshot, parameters, model)
        self._builder = RowInputBuilder(analysis, is_one_off, link_scorer, nodes)
        observed = self._build_inputs(observed_rows)
        null_samples = [self._builder.build_inputs(rows, is_in_graph=False) for rows in null_rows]
        self._null_ratio = NetworkRatio(observed, null_samples)
        self._fraud_ratio = LinearRatio(observed, self._build_inputs(fraud_rows))

        # A component of a mixture cannot be denser than the mixture, which bounds its share. So a
        # healthy bank, or an overestimated rate, yields few phantoms.
        remaining_share = min(row_count / candidate_count, 1.0)
        self._shares = np.zeros(len(null_samples), np.float32)
        for index, inputs in enumerate(null_samples):
            ratio = np.quantile(self._null_ratio.compute_ratios(inputs)[index], _BOUND_QUANTILE)
            self._shares[index] = min(remaining_share, 1 / float(ratio))
            remaining_share -= self._shares[index]

    def select_rows(self) -> list[Rows]:
        """Return the probable phantoms, in ascending chunks."""
        progress = ProgressLog("Repair: scoring transfers", self._snapshot.transfer_count)

        def select_chunk(start: int, stop: int) -> Rows:
            rows = list_rows(self._builder.get_one_offs(slice(start, stop)), start)
            progress.add_items(stop - start)
            if len(rows) == 0:
                return rows
            probabilities, fraud_ratios = self.score_rows(rows)
            required_odds = np.maximum(_REQUIRED_ODDS * np.square(fraud_ratios), 1)
            return rows.take(list_rows(probabilities > required_odds * (1 - probabilities), 0))

        return run_in_parallel(select_chunk, self._snapshot.transfer_count, chunk_size=_CHUNK_SIZE)

    def score_rows(self, rows: Rows) -> tuple[Floats, Floats]:
        """Return each row's probability of being a phantom, and its density ratio for fraud."""
        inputs = self._build_inputs(rows)
        probabilities = self._shares @ self._null_ratio.compute_ratios(inputs)
        return np.minimum(probabilities, _MAX_PROBABILITY), self._fraud_ratio.compute_ratios(inputs)

    def _build_inputs(self, rows: Rows) -> Floats:
        transfers = self._snapshot.read_transfers(rows, ("amount",))
        return self._builder.build_inputs(transfers, is_in_graph=True)


def _find_endpoints(snapshot: Graph, candidates: Rows, null_rows: list[Transfers]) -> Nodes | None:
    """Return the nodes that need a record, or None if that is a large share of all nodes."""
    if len(candidates) + _SAMPLE_SIZE > _MAX_CANDIDATES_PER_NODE * snapshot.node_count:
        return None
    is_endpoint = np.zeros(snapshot.node_count, np.bool_)
    for transfers in (snapshot.read_transfers(candidates, ()), *null_rows):
        is_endpoint[transfers.src] = is_endpoint[transfers.dst] = True
    return select_rows(len(is_endpoint), is_endpoint.__getitem__)


def _sample_fraud_rows(snapshot: Graph, model: ModelSpec, generator: np.random.Generator) -> Rows:
    """Return payments to fraud accounts. No held-out label is used."""
    labels = resolve_labels(snapshot, model.class_count)
    accounts = np.concatenate(group_labelled_accounts(snapshot, labels, model.class_count)[0])
    accounts = accounts[(labels[accounts] == 1) & (model.class_count == 2)]
    nodes = snapshot.account_nodes[generator.permutation(accounts)[:_FRAUD_ACCOUNT_COUNT]]
    return snapshot.sample_transfers(nodes, "incoming", FANOUT, 0, ()).transfers.row


def _draw_known_phantoms(analysis: RowAnalysis, generator: np.random.Generator) -> list[Transfers]:
    """Return backdated rows if there are enough: unlike a null model, they show the real fault."""
    rows = analysis.sample.row
    rows = rows[
        (analysis.statuses[rows] == RowStatus.CONFLICTING) & (analysis.sample_delay_classes == 0)
    ]
    if len(rows) < _MIN_KNOWN_COUNT:
        return []
    return [analysis.snapshot.read_transfers(generator.choice(rows, _SAMPLE_SIZE), ("amount",))]


def _draw_null_rows(snapshot: Graph, generator: np.random.Generator) -> list[Transfers]:
    """Return rows with uniformly drawn endpoints, and rows with degree-preserving ones.

    Each endpoint stays an account or an external node, as in the row that it replaces.
    """

    def draw_rows() -> Transfers:
        rows = generator.integers(snapshot.transfer_count, size=_SAMPLE_SIZE)
        return snapshot.read_transfers(rows, ("amount",))

    templates = draw_rows()
    is_external = snapshot.account_rows < 0
    external_nodes = np.flatnonzero(is_external & (snapshot.in_degree + snapshot.out_degree > 0))
    endpoints = np.concatenate([templates.src, templates.dst])
    for group, nodes in ((False, snapshot.account_nodes), (True, external_nodes)):
        is_member = is_external[endpoints] == group
        if is_member.any():
            endpoints[is_member] = generator.choice(nodes, np.count_nonzero(is_member))
    payers, payees = np.split(endpoints, 2)
    uniform = Transfers(templates.row, payers, payees, draw_rows().amount)

    payees = templates.dst.copy()
    for group in (False, True):
        is_member = is_external[templates.src] == group
        payees[is_member] = generator.permutation(payees[is_member])
    amounts = draw_rows().amount
    if amounts is not None and templates.amount is not None:
        amounts[::2] = templates.amount[::2]  # A wrong join keeps the sender's amount.
    return [uniform, Transfers(templates.row, templates.src, payees, amounts)]
