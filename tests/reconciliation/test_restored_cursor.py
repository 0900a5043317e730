"""After a restore, the cursor of a bank's counts can be hours behind its data."""

import pytest

from fedspectra.protocol.evidence import SLOT_SECONDS, Cursor
from fedspectra.reconciliation.evidence import create_slot_interval
from fedspectra.reconciliation.windows import SlotScore


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only the last three slots are reported, so the incident ends at the restore",
)
def test_evidence_for_an_open_incident_resumes_at_the_restored_cursor():
    cursor = Cursor(str(1000 * SLOT_SECONDS), 1000 * SLOT_SECONDS)
    healthy = {"missing_rows": SlotScore(0.0, 1, 0.0, 0.0, 0.01)}
    interval = create_slot_interval(healthy, 1120, 1, cursor, is_flagged=True)
    assert interval.start_time == cursor.time
