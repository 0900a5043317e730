"""Promise 5: weights follow from the published scores, and clients send nothing else."""

import math
import re
from collections.abc import Iterator

import numpy as np

from tests.faults.checker.detector.specification import STATISTICS
from tests.faults.checker.record import Record, flatten_tensors
from tests.faults.checker.weights import WeightModel

TOLERANCE = 1e-9
SUSPICION_TOLERANCE = 1e-6
MAX_INTERVAL_COUNT = 40
MAX_SCORE_COUNT = 128
UPDATE_FIELDS = {"client_id", "base_version", "graph_version", "report", "validation"}
REPORT_FIELDS = {"graph_version", "snapshot", "snapshot_id", "scores", "repaired_scores"}
REPORT_FIELDS |= {"evidence", "feed", "release"}
REQUEST_WITHOUT_DATA = re.compile(
    r"/(readyz|healthz|v1/(status|members|disagreements)"
    r"|v1/versions/(\d+|latest|next)/[a-z]+(\?round=\d+)?"
    r"|v1/updates/\d+/[0-9a-f]{64}\?bytes=\d+)"
)


def check_weights(record: Record) -> Iterator[str]:
    model = WeightModel()
    for manifest in record.iter_manifests():
        for entry, expected in zip(
            manifest["contributors"], model.compute_weights(manifest), strict=True
        ):
            if entry["update_digest"] in record.submissions:
                delta = flatten_tensors(record.read_payload(entry["update_digest"]).tensors)
                expected["update_norm"] = math.sqrt(np.square(delta).sum())
            yield from compare_fields(entry, expected)


def compare_fields(entry: dict, expected: dict[str, float]) -> Iterator[str]:
    for name, value in expected.items():
        absolute_tolerance = SUSPICION_TOLERANCE if name == "suspicion" else 0
        if not math.isclose(entry[name], value, rel_tol=TOLERANCE, abs_tol=absolute_tolerance):
            yield f"{name} of {entry['update_id']} is {entry[name]}, expected {value}"


def _has_only_documented_evidence(report: dict) -> bool:
    sources = report.get("evidence", {}).values()
    intervals = [interval for each in sources for interval in each.get("intervals", ())]
    scores = [item for interval in intervals for item in interval.get("scores", {}).items()]
    return (
        len(intervals) <= MAX_INTERVAL_COUNT
        and all(name in STATISTICS and len(score) <= 3 for name, score in scores)
        and all(isinstance(value, int) for value in report.get("feed", {}).values())
    )


def check_traffic(record: Record) -> Iterator[str]:
    """An accepted update is the model's tensors and a few scalars. Other requests are empty."""
    shapes = {name: each.shape for name, each in record.read_tensors(record.genesis.model).items()}
    accepted = set()
    for exchange in record.exchanges:
        if exchange.path == "/v1/updates":
            accepted.update([exchange.request] * (exchange.status == 200))
        elif exchange.request or not REQUEST_WITHOUT_DATA.fullmatch(exchange.path):
            yield f"{exchange.client} sent an unexpected request to {exchange.path}"
    for digest in accepted:
        tensors, metadata = record.read_payload(digest)
        report = metadata["report"]
        signatures = [report["scores"], report.get("repaired_scores") or {}, metadata["validation"]]
        is_expected = (
            {name: tensor.shape for name, tensor in tensors.items()} == shapes
            and metadata.keys() == UPDATE_FIELDS
            and report.keys() <= REPORT_FIELDS
            and _has_only_documented_evidence(report)
            and all(len(signature) <= MAX_SCORE_COUNT for signature in signatures)
            and all(isinstance(v, int | float | None) for s in signatures for v in s.values())
        )
        if not is_expected:
            yield f"an update with unexpected content was accepted: {metadata}"
