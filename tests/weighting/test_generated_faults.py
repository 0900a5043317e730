"""The signature and the detector together, on generated banks."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault
from tests.weighting.rounds import Consortium, list_flagged

SNAPSHOT_COUNT = 3


def compute_signatures(snapshots, last_transfers):
    signatures, previous = [], None
    for snapshot in snapshots:
        transfers = last_transfers if snapshot is snapshots[-1] else snapshot.transfers
        graph = build_graph(snapshot.accounts, transfers, previous, snapshot.is_append)
        signatures.append(compute_signature(graph, previous))
        previous = graph
    return signatures


@pytest.fixture(scope="module", params=[False, True], ids=["window", "append"])
def banks(request):
    settings = GenerationSettings(
        bank_count=12,
        size_ratio=3,
        snapshot_count=SNAPSHOT_COUNT,
        append=request.param,
        event_share=0,
        payday=False,
        faults=FaultSettings(corrupted_share=0),
    )
    snapshots = [bank.snapshots for bank in generate_consortium(settings)]
    snapshots.sort(key=lambda each: -each[-1].transfers.height)
    return snapshots[0], [compute_signatures(each, each[-1].transfers) for each in snapshots]


def decide_last_snapshot(banks, corrupt):
    """Return the contributors after `corrupt` has changed the first bank's last snapshot."""
    snapshots, healthy = banks
    histories = [compute_signatures(snapshots, corrupt(snapshots[-1])), *healthy[1:]]
    consortium = Consortium(len(histories))
    for signatures in zip(*histories, strict=True):
        consortium.snapshot += 1
        consortium.signatures = dict(zip(consortium.client_ids, signatures, strict=True))
        consortium.run_round()
    return consortium.run_round()


def test_healthy_banks_are_not_flagged(banks):
    assert list_flagged(decide_last_snapshot(banks, lambda snapshot: snapshot.transfers)) == []


@pytest.mark.parametrize("mode", FAULT_KINDS_BY_MODE)
def test_each_fault_mode_is_flagged_with_the_right_kind(banks, mode):
    contributors = decide_last_snapshot(
        banks,
        lambda each: inject_fault(each.transfers, each.accounts["account_id"], Fault(mode, 0.4), 0),
    )
    assert list_flagged(contributors) == [0]
    assert contributors[0].diagnosis.kind in FAULT_KINDS_BY_MODE[mode]


def test_export_of_almost_no_rows_is_flagged_as_a_drop(banks):
    row_count = int(banks[0][-1].is_append)
    contributors = decide_last_snapshot(banks, lambda each: each.transfers.head(row_count))
    assert contributors[0].diagnosis.kind == "drop"


def test_endpoints_that_match_no_account_are_flagged(banks):
    offset = np.iinfo(np.int32).max
    contributors = decide_last_snapshot(
        banks, lambda each: each.transfers.with_columns(pl.col("src", "dst") + offset)
    )
    assert list_flagged(contributors) == [0]
