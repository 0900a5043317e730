"""The versions of release 0.4, recomputed by that release's checker from its own documentation."""

import json
import subprocess
import sys
from collections.abc import Iterator

from tests.faults.checker.audit import compare_fields
from tests.faults.checker.record import Record

_COMPUTE_WEIGHTS = """
import json, sys
from tests.faults.checker.weights import WeightModel
model = WeightModel(read_state=None)
json.dump([model.compute_weights(each) for each in json.load(sys.stdin)], sys.stdout)
"""


def check_released_weights(record: Record) -> Iterator[str]:
    """Check the suspicions, flags and trusts of a consortium that began under weighting rules 4."""
    manifests = []
    for manifest in record.iter_manifests():
        if manifest.get("weighting_rules") != 4:
            break
        manifests.append(manifest)
    if not manifests:
        return
    # It imports pytest, which the benchmarks that use the checker do not need.
    from tests.support.upgrade.release_trees import RELEASES, extract_release

    result = subprocess.run(
        [sys.executable, "-c", _COMPUTE_WEIGHTS],
        cwd=extract_release(RELEASES["0.4.0"]),
        input=json.dumps(manifests),
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    for manifest, expectations in zip(manifests, json.loads(result.stdout), strict=True):
        for entry, expected in zip(manifest["contributors"], expectations, strict=True):
            yield from compare_fields(entry, expected)
