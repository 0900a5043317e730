"""The client's repair of an incident that is joined to an earlier one."""

from types import SimpleNamespace

import polars as pl

from fedspectra.client.repairs import _plan_repair
from tests.support.repair.exports import (
    DAY,
    MODEL,
    PARAMETERS,
    corrupt_rows,
    create_graph,
    create_incident,
    export_days,
)
from tests.support.repair.stream import ONSET, append_rows


def test_open_incident_is_fitted_by_itself_and_again_as_it_grows():
    end = int(46 * DAY)
    incidents = [
        create_incident("duplicate", 0.3, started_at=ONSET, closed_version=2, ended_at=end),
        create_incident("phantom", 0.3, started_at=end, opened_version=3),
    ]
    version = SimpleNamespace(version=4, parameters=PARAMETERS, policy=SimpleNamespace(model=MODEL))
    snapshot = create_graph(export_days(0, 40))
    snapshot = append_rows(snapshot, corrupt_rows(export_days(40, 46), "replayed_batch")[0])
    rows, plans = export_days(46, 47).sort("timestamp"), []
    for part in rows.iter_slices(len(rows) // 8 + 1):
        previous, snapshot = snapshot, append_rows(snapshot, part)
        references = snapshot, previous, None
        graphs = SimpleNamespace(current=None, open_references=lambda result=references: result)
        plans.append(_plan_repair(graphs, incidents, version))

    assert len({plan.key for plan in plans}) >= 4
    assert plans[-1].fit_repair().unrepaired_share >= 0.8


def test_closed_incident_keeps_its_repair_after_a_compaction():
    rows, injected = corrupt_rows(export_days(40, 43), "replayed_batch")
    previous = append_rows(create_graph(export_days(0, 40)), rows)
    snapshot = create_graph(pl.concat([export_days(43, 46), rows, export_days(0, 40)]))
    graphs = SimpleNamespace(current=None, open_references=lambda: (snapshot, previous, None))
    incident = create_incident(
        "duplicate", 0.3, started_at=ONSET, closed_version=2, ended_at=int(43 * DAY)
    )
    version = SimpleNamespace(version=4, parameters=PARAMETERS, policy=SimpleNamespace(model=MODEL))

    plan = _plan_repair(graphs, [incident], version)

    assert len(plan.fit_repair().graph.overlay.removed_rows) == len(injected)
