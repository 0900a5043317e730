"""One-time set-up of a local cluster: `python -m fedspectra.simulation.prepare`."""

from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.graph.build import build_graph
from fedspectra.graph.warm_up import compile_graph_kernels
from fedspectra.learning import create_initial_parameters, predict_scores, train_update
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.repair import repair_window
from fedspectra.signature import compute_signature
from fedspectra.signature.stream.monitor import StreamMonitor
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.warm_up import compile_stream_kernels


def compile_kernels() -> None:
    """Fill Numba's disk cache, so that the banks' processes do not each compile the kernels."""
    compile_graph_kernels()
    settings = GenerationSettings(
        bank_count=2, min_account_count=1000, size_ratio=1, snapshot_count=1
    )
    snapshot = next(iter(generate_consortium(settings))).snapshots[0]
    graph = build_graph(snapshot.accounts, snapshot.transfers)
    compute_signature(graph, graph)
    monitor, _ = StreamMonitor.fit(graph, graph.row_count - 10, ())
    monitor.add_rows(graph, graph.row_count - 10, graph.row_count, ())
    model = ModelSpec(feature_names=graph.feature_names)
    parameters = create_initial_parameters(model, seed=0)
    train_update(graph, parameters, model, TrainingSpec(local_steps=1), seed=0)
    InputBuilder(graph, model).with_fault(FaultRates(0.5)).sample_transfers(graph.account_nodes)
    predict_scores(graph, parameters, model)
    # With a third of the rows as its history, a repair runs every step.
    trusted = build_graph(snapshot.accounts, snapshot.transfers[: graph.transfer_count // 3])
    fault = Incident(kind="phantom", rate=0.5, evidence={}, first_snapshot=1, opened_version=1)
    repair_window(graph, trusted, fault, parameters, model)


if __name__ == "__main__":
    find_etcd_binary(allow_install=True)
    compile_kernels()
    compile_stream_kernels()
