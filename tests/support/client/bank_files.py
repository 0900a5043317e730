"""One bank's input files, and model versions that carry decisions about it."""

import polars as pl
from msgspec.structs import asdict

from fedspectra.client.config import ClientConfig
from fedspectra.client.repairs import Repairer
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.tables import BankSource

DUPLICATE_DIAGNOSIS = Diagnosis(
    kind="duplicate", rate=0.3, first_snapshot=1, evidence={"repeated_ids": 40.0}
)


class BankFiles:
    """An accounts file, and a transfers directory that gains one part file at a time."""

    def __init__(self, directory):
        settings = GenerationSettings(
            bank_count=2,
            min_account_count=400,
            size_ratio=1,
            snapshot_count=1,
            faults=FaultSettings(corrupted_share=0),
        )
        snapshot = next(iter(generate_consortium(settings))).snapshots[0]
        self.accounts = snapshot.accounts
        self.source = BankSource(
            accounts=directory / "accounts.parquet", transfers=directory / "transfers"
        )
        self.row_count = 0
        feature_names = tuple(self.accounts.drop("account_id", "label").columns)
        self.policy = Policy(
            model=ModelSpec(feature_names=feature_names), training=TrainingSpec(local_steps=1)
        )
        self._parts = enumerate(snapshot.transfers.iter_slices(snapshot.transfers.height // 6))
        self.source.transfers.mkdir(parents=True)
        self.accounts.write_parquet(self.source.accounts)
        self.append_part()

    def ingest_into(self, graphs):
        graphs.ingest_snapshot(self.source, self.create_version(0))

    def update_repair(self, graphs, diagnosis=DUPLICATE_DIAGNOSIS, matched_rows=None):
        """Run a new repairer for `diagnosis`, and return it."""
        current, directory = graphs.current, graphs.store.directory.parent
        config = ClientConfig(
            kit_directory=directory, state_directory=directory, source=self.source
        )
        update = Update(current.graph.version, {}, current.report, ValidationMetrics())
        repairer = Repairer(graphs, config)
        repairer.update_repair(self.create_version(1, update, diagnosis), matched_rows)
        return repairer

    def append_part(self, replayed_row_count=0):
        index, part = next(self._parts)
        part = pl.concat([part, part.head(replayed_row_count)])
        part.write_parquet(self.source.transfers / f"{index}.parquet")
        self.row_count += part.height

    def create_version(self, version, counted=None, diagnosis=None):
        """Return a version whose entry is the decision about the update `counted`."""
        entry = counted and Contributor(
            client_id="bank",
            update_id=f"bank:{version - 1}",
            update_digest="0" * 64,
            base_version=version - 1,
            graph_version=counted.graph_version,
            account_count=self.accounts.height,
            snapshot=counted.report.snapshot,
            snapshot_id=counted.report.snapshot_id,
            scores=counted.report.scores,
            repaired_scores=counted.report.repaired_scores,
            update_norm=1.0,
            validation=ValidationMetrics(),
            suspicion=0.0,
            flagged=diagnosis is not None,
            diagnosis=diagnosis,
            trust=0.05 if diagnosis else 1.0,
            staleness_discount=1.0,
            clip_factor=1.0,
            weight=0.5,
            incidents=(Incident(**asdict(diagnosis), opened_version=1),) if diagnosis else (),
        )
        parameters = create_initial_parameters(self.policy.model, seed=0)
        return ModelVersion(version, self.policy, parameters, entry)
