"""No accepted report makes a bank's part of a version larger than `MAX_ENTRY_BYTES`."""

import msgspec
import pytest

from fedspectra.coordinator.pipeline.validation import validate_update
from fedspectra.detection.incidents import MAX_INCIDENT_COUNT
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.evidence import MAX_DATA_TIME
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.limits import MAX_ENTRY_BYTES, MAX_METADATA_BYTES
from fedspectra.protocol.tensors import TensorLayout, encode_tensors
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import INITIAL_PARAMETERS, encode_update


def test_report_that_a_manifest_would_expand_past_the_limit_is_refused():
    layout = TensorLayout.from_model(encode_tensors(INITIAL_PARAMETERS))

    def create_body(score_count):
        scores = b",".join(b'"%d":[1e6]' % index for index in range(score_count))
        evidence = b'"evidence":{"x":{"intervals":[{"token":"","snapshot":1,"scores":{%s}}]}},'
        return encode_update("bank", 0).replace(b'"snapshot":', evidence % scores + b'"snapshot":')

    validate_update(create_body(1000), layout, "bank", "")
    body = create_body(2000)
    assert len(body) < MAX_METADATA_BYTES
    with pytest.raises(RejectedError, match="as a manifest encodes it"):
        validate_update(body, layout, "bank", "")


def test_largest_report_and_the_most_incidents_fit_an_entry():
    incident = Incident(
        kind="amount_scale",
        rate=1 / 3,
        evidence=dict.fromkeys(STATISTICS, -999_999.9),
        remaining_share=1 / 3,
        **dict.fromkeys(("first_snapshot", "opened_version", "closed_version"), 1 << 62),
        **dict.fromkeys(("started_at", "detected_at", "ended_at"), -MAX_DATA_TIME),
    )
    incident_bytes = MAX_INCIDENT_COUNT * len(msgspec.json.encode(incident))
    # A detector state has less than two reports, and a manifest has one and the decision.
    assert 2 * MAX_METADATA_BYTES + incident_bytes < MAX_ENTRY_BYTES
