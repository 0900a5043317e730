"""The counterparty exchange of a bank that sends only hashes."""

from fedspectra.client.config import ClientConfig
from fedspectra.client.counterparties import CounterpartyWorker
from fedspectra.client.steps import StepRunner
from fedspectra.graph.version import Graph
from fedspectra.protocol.manifest import Contributor
from fedspectra.reconciliation.session import Round


class MatchingWorker:
    """A `CounterpartyWorker` whose rounds have no timeline."""

    def __init__(self, config: ClientConfig, steps: StepRunner) -> None:
        self._worker = worker = CounterpartyWorker(config, steps)
        self.run, self.add_evidence = worker.run, worker.add_evidence

    def start_round(self, graph: Graph, time: float, entry: Contributor | None) -> None:
        """Start the round of `graph`."""
        self._worker.start_round(Round(graph, None, time, entry))
