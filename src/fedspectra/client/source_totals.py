"""Compares the transfers with `input.control_totals`: in each round, and for `inspect`."""

import msgspec
import numpy as np

from fedspectra.client.evidence_queue import EvidenceQueue
from fedspectra.client.steps import StepRunner
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.update import Update
from fedspectra.signature.source_totals.checker import SourceTotalsChecker
from fedspectra.signature.source_totals.comparison import compare_totals, find_resolution
from fedspectra.signature.source_totals.histogram import RowHistogram
from fedspectra.tables import BankSource
from fedspectra.tables.control_totals import ControlTotalsReader

_STEP = "control_totals"


class SourceTotalsWorker:
    """Runs the comparison beside the rounds, as the step "control_totals" of `steps`."""

    def __init__(self, allowed_lateness: float, steps: StepRunner) -> None:
        self._reader, self._checker = ControlTotalsReader(), SourceTotalsChecker(allowed_lateness)
        self._steps = steps
        self.queue = EvidenceQueue()
        self._parts: tuple[TransferPart, ...] = ()
        """Those of the latest round."""

    def observe_round(self, graph: Graph, entry: Contributor | None) -> None:
        """Make `add_evidence` serve an update of `graph`, after the decision `entry`."""
        self._parts = graph.transfer_parts
        self.queue.observe_entry(entry)

    def start_round(
        self, source: BankSource, graph: Graph, time: float, entry: Contributor | None
    ) -> None:
        """Start to compare `graph` with the totals of `source`, if it has any."""
        self.observe_round(graph, entry)
        if (location := source.control_totals) is None:
            return

        def compare_graph() -> None:
            _require_timestamps(graph)
            totals = self._reader.read_totals(location, source)
            basis = self.queue.create_basis(graph.transfer_parts)
            evidence = self._checker.create_evidence(graph, totals, time, basis.entry)
            self.queue.add_evidence(evidence, basis)

        self._steps.start_step(_STEP, compare_graph)

    async def wait_for_comparison(self, timeout: float | None = None) -> None:
        """Wait for the running comparison, for at most `timeout` seconds."""
        await self._steps.wait_for_step(_STEP, timeout)

    async def add_evidence(self, update: Update, timeout: float | None) -> Update:
        """Return the latest round's `update` with all evidence that is ready in `timeout` s."""
        await self.wait_for_comparison(timeout)
        return self.queue.attach_evidence(update, self._parts)


class PeriodDifference(msgspec.Struct, frozen=True):
    """A period whose transfers differ from its control total. The bounds are Unix seconds."""

    period_start: int
    period_end: int
    expected_rows: int
    observed_rows: int
    amount_difference: float
    """The transfers' sum minus `amount_sum`, or 0 if either is absent."""


class TotalsSummary(msgspec.Struct, frozen=True):
    """The result of comparing a snapshot with its control totals."""

    compared_period_count: int
    differences: list[PeriodDifference]


def summarize_totals(graph: Graph, source: BankSource) -> TotalsSummary | None:
    """Compare `graph` with the totals of `source`, if it has any, without waiting for late rows."""
    if source.control_totals is None:
        return None
    _require_timestamps(graph)
    totals = ControlTotalsReader().read_totals(source.control_totals, source)
    histogram = RowHistogram(find_resolution(totals))
    histogram.update_parts(graph, allowed_lateness=0)
    periods = compare_totals(totals, histogram, graph.has_column("amount"))
    differences = [
        PeriodDifference(int(start), int(end), int(expected), int(observed), round(amount, 2))
        for start, end, expected, observed, amount, _ in np.nan_to_num(periods).T.tolist()
        if expected != observed or amount
    ]
    return TotalsSummary(len(periods.starts), differences)


def _require_timestamps(graph: Graph) -> None:
    if not graph.has_column("timestamp"):
        raise InputError("control_totals needs the transfers' timestamp. Map that column.")
