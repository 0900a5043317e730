"""What a report says about an incident's onset and its end."""

import msgspec
import pytest

from fedspectra.coordinator.incidents.log import find_changed_reports
from fedspectra.detection.incident_reports import create_reports, format_report
from fedspectra.detection.incidents import Finding, create_alarm, update_incidents
from tests.support.signature.stream.corrections import FAULTY_STEPS, replace_parts, run_fault
from tests.support.weighting.readmission import send_slots
from tests.support.weighting.rounds import Consortium


def test_second_incident_of_a_kind_does_not_start_before_the_first_has_ended():
    alarm = Finding("phantom", 1.0, 0.25, True, False, 0.3, {"new_pairs": 2.0}, 1, started_at=1000)
    incidents = update_incidents((), [alarm], 1, 1600)
    incidents = update_incidents(incidents, [], 2, 4000, recovered_at=2200)
    incidents = update_incidents(incidents, [alarm], 3, 9000)
    assert [each.started_at for each in incidents] == [1000, 2200]


@pytest.mark.parametrize("detected_at", [None, 1_800_000_000])
def test_unknown_onset_is_not_shown_as_the_time_of_detection(detected_at):
    entry = send_slots(Consortium(0), 5, True)
    incident = msgspec.structs.replace(entry.incidents[0], started_at=None, detected_at=detected_at)
    (report,) = create_reports(msgspec.structs.replace(entry, incidents=(incident,)), 0)
    assert "Started   unknown\n" in format_report(report)


def test_drop_is_fixed_only_once_its_rows_are_back(tmp_path):
    def update_reports(entry):
        manifest = {"version": 1, "committed_at": 0, "contributors": [entry], "revoked_clients": []}
        reports.update(find_changed_reports(reports, msgspec.json.encode(manifest)))
        return [each.resolution for each in reports.values()]

    bank, reports = run_fault(tmp_path, "truncation"), {}
    assert update_reports(bank.run_steps(20)[-1]) == ["rows_missing"]
    assert "still need a backfill" in format_report(*reports.values())
    replace_parts(bank, FAULTY_STEPS)
    assert update_reports(bank.run_steps(2)[-1]) == ["fixed"]


def test_incidents_of_one_version_without_onsets_have_different_ids():
    incidents = ()
    for kind in ("duplicate", "phantom"):
        incidents = update_incidents(incidents, [], 5, None)
        incidents = update_incidents(incidents, [create_alarm(kind, kind, 1.0, 1)], 5, None)
    entry = msgspec.structs.replace(send_slots(Consortium(0), 5, True), incidents=incidents)
    assert len({each.incident_id for each in create_reports(entry, 0)}) == 2
