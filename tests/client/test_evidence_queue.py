"""Each interval counts once, whenever it is ready and whichever updates are lost."""

import random

import msgspec
import pytest

from fedspectra.client.evidence_queue import EvidenceQueue
from fedspectra.detection.accumulation import RoundContext, add_evidence
from fedspectra.detection.state import BankState
from fedspectra.graph.transfers import TransferPart
from fedspectra.protocol.evidence import Cursor, Evidence, Interval
from fedspectra.protocol.incident import Incident
from tests.support.coordinator.cluster import create_update

SOURCE = "reconciliation"
ACCEPTED = Incident(
    kind="drop",
    rate=0.1,
    evidence={},
    first_snapshot=1,
    opened_version=1,
    closed_version=2,
    is_accepted=True,
)


def create_parts(names):
    return tuple(TransferPart(name, name, index, index + 1) for index, name in enumerate(names))


def create_evidence(slot):
    return {SOURCE: Evidence(intervals=(Interval(token=str(slot), snapshot=1, end_time=slot),))}


@pytest.mark.parametrize("seed", range(20))
def test_each_interval_counts_once_and_in_order(seed):
    generator, queue, bank = random.Random(seed), EvidenceQueue(), BankState()
    entry, parts, counted, slot_count = bank.copy(), create_parts("a"), [], 0

    def compare_rows():
        basis = queue.create_basis(parts)
        assert basis.entry.cursors.get(SOURCE, Cursor("", 0)).time == slot_count - 1
        queue.add_evidence(create_evidence(slot_count), basis)

    for slot_count in range(1, 41):
        if generator.random() < 0.8:  # Otherwise the bank has not learned the latest decision.
            entry = bank.copy()
        queue.observe_entry(entry)
        is_last = slot_count == 40
        is_late = generator.random() < 0.5 and not is_last
        if not is_late:
            compare_rows()
        update = queue.attach_evidence(create_update(), parts)
        if is_late:
            compare_rows()
        if generator.random() < 0.7 or is_last:
            intervals = add_evidence(bank, update.report.evidence, RoundContext(slot_count))
            counted += [each.end_time for each in intervals.get(SOURCE, ())]
    assert counted == [*range(1, 41)]


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize(
    ("changes", "names", "is_kept"),
    [
        ({}, "abc", True),
        ({}, "bc", True),
        ({}, "axc", False),
        ({"incidents": (ACCEPTED,)}, "abc", False),
        ({"cursors": {SOURCE: Cursor("standby", 1)}}, "abc", False),
    ],
    ids=["append", "expiry", "correction", "acceptance", "takeover"],
)
def test_late_evidence_is_sent_unless_it_is_outdated(changes, names, is_kept, is_running):
    queue = EvidenceQueue()
    queue.observe_entry(BankState())
    queue.add_evidence(create_evidence(1), queue.create_basis(create_parts("ab")))
    basis = queue.create_basis(create_parts("ab"))
    if not is_running:
        queue.add_evidence(create_evidence(2), basis)
    queue.observe_entry(msgspec.structs.replace(BankState(), **changes))
    if is_running:
        queue.add_evidence(create_evidence(2), basis)
    evidence = queue.attach_evidence(create_update(), create_parts(names)).report.evidence
    assert [i.token for each in evidence.values() for i in each.intervals] == ["1", "2"] * is_kept


@pytest.mark.parametrize(
    ("names", "expected"), [("bcdefg", [2, 3, 4, 5]), ("bbccdd", [1, 3, 4, 5])]
)
def test_late_evidence_is_sent_although_each_export_replaces_a_part(names, expected):
    queue, bank, counted = EvidenceQueue(), BankState(), []
    for slot, name in enumerate(names, 1):
        queue.observe_entry(bank.copy())
        parts = create_parts("a" + name)
        evidence = queue.attach_evidence(create_update(), parts).report.evidence
        counted += add_evidence(bank, evidence, RoundContext(slot)).get(SOURCE, ())
        queue.add_evidence(create_evidence(slot), queue.create_basis(parts))
    assert [each.end_time for each in counted] == expected
