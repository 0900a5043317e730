"""`fedspectra client`, which also appends the duration of each stage to `stages.jsonl`."""

import json
import pkgutil
import sys
import time
from pathlib import Path

from fedspectra.cli.bank import start_client
from fedspectra.system.allocator import share_malloc_arena

_STAGES = {
    "store_ingest": "graph.store.GraphStore.ingest",
    "stream_signature": "signature.stream.store.StreamStore.record_snapshot",
    "examples": "client.derived_data.record_examples",
    "window_signature": "client.scored_graphs.create_snapshot_report",
    "repaired_signature": "client.scored_graphs.compute_signature",
    "repair_extension": "client.scored_graphs.extend_repair",
    "repair_fit": "client.repairs.repair_stream",
    "repair_report": "client.repairs.Repairer._write_reports",
    "reconciliation": "reconciliation.session.PeerSession.exchange_items",
    "training": "client.updates.train_update",
    "compaction": "client.scored_graphs.ScoredGraphs.compact_store",
    "epoch": "client.scoring.epochs.fit_epoch",
    "changed_nodes": "client.scoring.changes.find_changed_nodes",
    "epoch_check": "learning.epoch.Epoch.is_valid_for",
    "message_reset": "client.scoring.incremental.IncrementalScorer.advance_graph",
    "part_inference": "client.scoring.publisher.ScorePublisher._publish_pending_nodes",
    "epoch_preparation": "client.scoring.incremental.IncrementalScorer.prepare_pass",
    "pass_selection": "client.scoring.publisher.list_shard_batches",
    "pass_inference": "client.scoring.incremental.IncrementalScorer.score_batches",
    "score_file": "client.scoring.directory.ScoreDirectory.publish_scores",
}


def instrument_client(path: Path) -> None:
    """Time `_STAGES`, and each round until the version that counts its update has arrived."""
    from fedspectra.client.bank import Client
    from fedspectra.client.scoring.incremental import IncrementalScorer
    from fedspectra.learning.epoch import Epoch

    def record_duration(stage: str, started_at: float, **fields: int) -> None:
        with path.open("a") as file:
            event = {"stage": stage, "at": started_at, "seconds": time.monotonic() - started_at}
            file.write(json.dumps(event | fields) + "\n")

    def wrap_function(stage: str, function):
        def call_function(*arguments, **options):
            started_at = time.monotonic()
            result = function(*arguments, **options)
            is_idle_poll = stage == "store_ingest" and result is None
            record_duration("listing" if is_idle_poll else stage, started_at)
            return result

        return call_function

    for stage, name in _STAGES.items():
        owner_name, _, attribute = name.rpartition(".")
        owner = pkgutil.resolve_name(f"fedspectra.{owner_name}")
        setattr(owner, attribute, wrap_function(stage, getattr(owner, attribute)))

    def record_epochs(function):
        def call_function(*arguments):
            (epoch,) = (each for each in arguments if isinstance(each, Epoch))
            record_duration("epoch_start", time.monotonic(), version=epoch.version)
            function(*arguments)

        return call_function

    for name in ("__init__", "schedule_epoch"):
        setattr(IncrementalScorer, name, record_epochs(getattr(IncrementalScorer, name)))

    produce_update, observe_version, start_times = Client.produce_update, Client.observe_version, []

    def start_round(client, model_version):
        start_times.append(time.monotonic())
        return produce_update(client, model_version)

    def finish_round(client, model_version):
        if start_times:
            stage = "round" if len(start_times) > 1 else "first_round"
            record_duration(stage, start_times[-1])
        observe_version(client, model_version)

    Client.produce_update, Client.observe_version = start_round, finish_round


if __name__ == "__main__":
    share_malloc_arena()
    config_path = Path(sys.argv[1])
    instrument_client(config_path.parent / "stages.jsonl")
    start_client(config_path)
