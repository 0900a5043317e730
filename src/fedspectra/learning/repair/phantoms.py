"""Selects invented rows by their similarity under the global model, amount and recurrence.

No row is known to be invented. So a small classifier learns to tell the bank's one-off rows from
rows with randomly paired endpoints, and its odds give the density ratio of the two. Times the
phantom share, that ratio is a row's probability of being a phantom.
"""

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.optimizer import Adam
from fedspectra.learning.repair.changes import Rows
from fedspectra.learning.repair.row_inputs import RowInputBuilder
from fedspectra.learning.repair.survey import Status, Survey, find_rows
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

MIN_PHANTOM_PROBABILITY = 0.7
_MIN_CANDIDATE_COUNT = 200
_SAMPLE_SIZE = 1 << 16
_HIDDEN_SIZE = 32
_STEP_COUNT = 300
_BATCH_SIZE = 1024
_LEARNING_RATE = 0.01
_BOUND_QUANTILE = 0.75
_CHUNK_SIZE = 1 << 13

Floats = NDArray[np.float32]


def select_phantoms(
    survey: Survey, row_count: float, parameters: Tensors, model: ModelSpec
) -> Rows:
    """Return the one-off rows that are very probably among about `row_count` phantoms."""
    candidates = find_rows(survey.statuses, Status.ONE_OFF)
    if len(candidates) < _MIN_CANDIDATE_COUNT:
        return candidates[:0]
    probabilities = estimate_probabilities(survey, candidates, row_count, parameters, model)
    return candidates[probabilities > MIN_PHANTOM_PROBABILITY]


def estimate_probabilities(
    survey: Survey, candidates: Rows, row_count: float, parameters: Tensors, model: ModelSpec
) -> NDArray[np.float16]:
    """Return the probability that each of `candidates` is one of `row_count` phantoms."""
    snapshot = survey.snapshot
    generator = np.random.default_rng(0)
    builder = RowInputBuilder(survey, parameters, model)
    observed = snapshot.read_transfers(generator.choice(candidates, _SAMPLE_SIZE), ("amount",))
    uniform, shuffled = (builder.build_inputs(rows) for rows in _draw_null_rows(survey, generator))
    classifier = _train_classifier([builder.build_inputs(observed, True), uniform, shuffled])

    # A component of a mixture cannot be denser than the mixture, which bounds its share. So a
    # healthy bank, or an overestimated rate, yields few phantoms.
    remaining_share = min(row_count / len(candidates), 1.0)
    shares = np.zeros(2, np.float32)
    for index, inputs in enumerate((uniform, shuffled)):
        bound = 1 / np.quantile(classifier.compute_ratios(inputs)[:, index], _BOUND_QUANTILE)
        shares[index] = min(remaining_share, float(bound))
        remaining_share -= shares[index]

    probabilities = np.empty(len(candidates), np.float16)

    def score_chunk(start: int, stop: int) -> None:
        transfers = snapshot.read_transfers(candidates[start:stop], ("amount",))
        ratios = classifier.compute_ratios(builder.build_inputs(transfers, True))
        probabilities[start:stop] = np.minimum(ratios @ shares, 1)

    run_in_parallel(score_chunk, len(candidates), chunk_size=_CHUNK_SIZE)
    return probabilities


def _draw_null_rows(survey: Survey, generator: np.random.Generator) -> list[Transfers]:
    """Return rows with uniformly drawn endpoints, and rows with degree-preserving ones.

    Each endpoint stays an account or an external node, as in the row that it replaces.
    """
    snapshot = survey.snapshot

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


class _Classifier(torch.nn.Module):
    """Its logits are those of the two null models against the observed rows."""

    def __init__(self, inputs: torch.Tensor, generator: torch.Generator) -> None:
        super().__init__()
        self._center, self._scale = inputs.mean(0), inputs.std(0).clamp(min=1e-3)
        sizes = [(inputs.shape[1], _HIDDEN_SIZE), (_HIDDEN_SIZE, 2)]
        self.weights = torch.nn.ParameterList(
            torch.randn(size, generator=generator) / size[0] ** 0.5 for size in sizes
        )
        self.biases = torch.nn.ParameterList(torch.zeros(size[1]) for size in sizes)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        hidden = torch.addmm(self.biases[0], (inputs - self._center) / self._scale, self.weights[0])
        return torch.addmm(self.biases[1], hidden.relu(), self.weights[1])

    @torch.inference_mode()
    def compute_ratios(self, inputs: Floats) -> Floats:
        """Return [row, null model]: the model's density over that of the observed rows."""
        ratios: Floats = self(torch.from_numpy(inputs)).clamp(max=20).exp().numpy()
        return ratios


def _train_classifier(class_inputs: list[Floats]) -> _Classifier:
    generator = torch.Generator().manual_seed(0)
    inputs = torch.from_numpy(np.concatenate(class_inputs))
    classifier = _Classifier(inputs, generator)
    for learning_rate in (_LEARNING_RATE, _LEARNING_RATE / 5):
        optimizer = Adam(classifier.parameters(), learning_rate)
        for _ in range(_STEP_COUNT // 2):
            batch = torch.randint(len(inputs), (_BATCH_SIZE,), generator=generator)
            logits = torch.nn.functional.pad(classifier(inputs[batch]), (1, 0))
            classes = batch // len(class_inputs[0])
            optimizer.minimize_loss(torch.nn.functional.cross_entropy(logits, classes))
    return classifier
