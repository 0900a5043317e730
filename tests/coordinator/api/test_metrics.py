import re
from dataclasses import replace
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import create_update, run_cluster

RULES_PATH = Path(__file__).parents[3] / "deploy" / "alerts" / "fedspectra.rules.yml"


async def test_metrics_follow_the_round_and_cover_the_alert_rules(tmp_path):
    async with run_cluster(tmp_path, {"large": 900, "small": 100}, round_deadline=0) as cluster:
        update = replace(create_update(), validation=ValidationMetrics(auprc=0.4))
        await cluster.submit("large", 0, update)
        await cluster.wait_for_manifest(1)
        await cluster.request("small", "GET", "/v1/versions/latest/bundle")
        await cluster.submit("small", 1)
        with pytest.raises(RejectedError, match="needs the role"):
            await cluster.request("small", "GET", "/metrics")
        await cluster.get_status()
        response = await cluster.request("operator", "GET", "/metrics")
    values = {
        (sample.name.removeprefix("fedspectra_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(response.body.decode())
        for sample in family.samples
    }
    expected = {
        ("version",): 1,
        ("round_reported_accounts",): 100,
        ("round_missing_quorum_ratio",): 0.5,
        ("round_phase", "quorum"): 1,
        ("bank_flagged", "large"): 0,
        ("bank_last_version", "large"): 1,
        ("bank_last_version", "small"): 0,
        ("http_responses_total", "403"): 1,
    }
    assert {key: values[key] for key in expected} == expected
    rule_metrics = set(re.findall(r"fedspectra_(\w+)", RULES_PATH.read_text()))
    assert rule_metrics and rule_metrics <= {name for name, *_ in values}
