"""Delivers a bank's part files to its stores, the detector and the repair, one per round."""

import itertools
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np
import polars as pl

from benchmarks.quality.late_labels.timeline import DAY, WINDOW_DAYS, BankTimeline
from benchmarks.repair.faults import KINDS_BY_FAULT, corrupt_part
from fedspectra.client.config import ClientConfig
from fedspectra.client.correction import CorrectionFitter
from fedspectra.client.repairs import Repairer
from fedspectra.client.scored_graphs import ScoredGraph, ScoredGraphs
from fedspectra.client.updates import create_report
from fedspectra.graph.build import build_graph
from fedspectra.graph.version import Graph
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource
from fedspectra.weighting import create_initial_state, weigh_round

LAST_DAY = 70
_FIRST_ROUND_DAY = LAST_DAY - 7
_PARTS_PER_DAY = 4


@dataclass(frozen=True)
class Case:
    """A `fault` of `rate` in the last `day_count` days. An `incident` replaces the detector's."""

    fault: str = "none"
    rate: float = 0.0
    day_count: int = 0
    incident: Incident | None = None

    def create_incident(self, bank: BankTimeline, kind: str | None = None) -> Incident:
        """Return the right diagnosis, or else one of `kind`."""
        kinds, onset = KINDS_BY_FAULT.get(self.fault, [kind]), LAST_DAY - self.day_count
        return Incident(
            kind=kinds[0],
            rate=self.rate / len(kinds),
            evidence={},
            first_snapshot=2 if onset else 1,
            opened_version=1,
            started_at=int(bank.epoch + onset * DAY) if onset else None,
        )


def iter_parts(
    bank: BankTimeline, case: Case, last_day: int = LAST_DAY
) -> Iterator[tuple[int, pl.DataFrame]]:
    """Yield the day on which each part of five weeks is complete, and rows with `is_injected`."""
    days = ((pl.col("timestamp").cum_max() - bank.epoch) // DAY + 1).cast(pl.Int64).alias("day")
    for (day,), rows in bank.transfers.group_by(days.clip(0, LAST_DAY), maintain_order=True):
        if not last_day - 7 - WINDOW_DAYS < day <= last_day:
            continue
        part_count = _PARTS_PER_DAY if day > _FIRST_ROUND_DAY else 1
        for index, part in enumerate(rows.iter_slices(rows.height // part_count + 1)):
            if case.fault != "none" and day > last_day - case.day_count:
                ids, seed = bank.accounts["account_id"], day * _PARTS_PER_DAY + index
                yield day, corrupt_part(part, ids, case.fault, case.rate, seed)
            else:
                yield day, part.with_columns(is_injected=False)


def build_window(
    bank: BankTimeline, case: Case, last_day: int = LAST_DAY
) -> tuple[Graph, pl.DataFrame]:
    """Return the graph of the window up to `last_day`, and its rows with `is_injected`."""
    parts = iter_parts(bank, case, last_day)
    rows = pl.concat(rows for day, rows in parts if day > last_day - WINDOW_DAYS)
    return build_graph(bank.export_tables(last_day)[0], rows.drop("is_injected")), rows


@contextmanager
def deliver_parts(
    bank: BankTimeline, version: ModelVersion, case: Case
) -> Iterator[tuple[ScoredGraphs, ModelVersion, Path, np.ndarray]]:
    """Yield the last round's graphs, version and state directory, and which rows are injected."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        roles = {role: role for role in ("src_bank", "dst_bank") if role in bank.transfers}
        source = BankSource(
            accounts=directory / "accounts.parquet", transfers=directory / "parts", columns=roles
        )
        config = ClientConfig(
            kit_directory=directory, state_directory=directory / "state", source=source
        )
        source.transfers.mkdir()
        graphs, state = ScoredGraphs(config.state_directory), create_initial_state()
        repairer, is_injected = Repairer(graphs, config), {}
        for day, parts in itertools.groupby(iter_parts(bank, case), lambda part: part[0]):
            if day >= _FIRST_ROUND_DAY:
                bank.export_tables(day)[0].write_parquet(source.accounts)
            for path in source.transfers.glob(f"{day - WINDOW_DAYS}-*"):
                path.unlink()
            for index, (_, rows) in enumerate(parts):
                path = source.transfers / f"{day}-{index}.parquet"
                rows.drop("is_injected").write_parquet(path)
                is_injected[str(path)] = rows["is_injected"].to_numpy()
                # Only the detector needs more than a round per day, and only during the fault.
                is_faulty = day > LAST_DAY - case.day_count
                is_due = (is_faulty and not case.incident) or index == _PARTS_PER_DAY - 1
                if day == _FIRST_ROUND_DAY or (day > _FIRST_ROUND_DAY and is_due):
                    graphs.ingest_snapshot(source, version)
                    incident = case.incident if is_faulty else None
                    version, state = _decide_round(graphs.current, version, state, incident)
                    repairer.update_repair(version)
            graphs.compact_store()
        if not version.entry.incidents:  # Most drops show only in reconciliation with other banks.
            incident = case.create_incident(bank)
            version, _ = _decide_round(graphs.current, version, state, incident)
            repairer.update_repair(version)
        CorrectionFitter(config.state_directory).update_correction(graphs.current, version)
        masks = [is_injected[part.name] for part in graphs.current.graph.transfer_parts]
        yield graphs, version, config.state_directory, np.concatenate(masks)


def _decide_round(current: ScoredGraph, version: ModelVersion, state, incident: Incident | None):
    """Return the next version, which has the decision about `current`, and the detector's state."""
    contribution = Contribution(
        client_id="bank",
        update_id="",
        update_digest="",
        base_version=version.version,
        account_count=current.graph.account_count,
        update_norm=1.0,
        validation=ValidationMetrics(),
        **msgspec.structs.asdict(create_report(current, version.entry)),
    )
    weights = weigh_round([contribution], state, version.policy, version.version)
    (entry,) = weights.contributors
    if incident:
        entry = msgspec.structs.replace(entry, incidents=(incident,))
    return replace(version, version=version.version + 1, entry=entry), weights.state
