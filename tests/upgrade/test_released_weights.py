"""The promise checker recomputes the suspicions of the versions that release 0.4 has weighed."""

import json
from types import SimpleNamespace

from tests.faults.checker.released_weights import check_released_weights
from tests.support.upgrade.releases import run_python

_PRINT_MANIFESTS = """
import json
from tests.support.faults.documented_weights import encode_manifest
from tests.support.weighting.rounds import REPLAY, Consortium
consortium, manifests = Consortium(8), []
for version in range(1, 5):
    consortium.ingest_snapshot({0: REPLAY} if version > 2 else {})
    manifest = encode_manifest(version, consortium.policy, [], [], consortium.run_round())
    manifests.append(manifest | {"weighting_rules": 4})
print(json.dumps(manifests))
"""


async def test_changed_suspicion_of_rules_4_is_a_violation(release_tree):
    manifests = json.loads(await run_python(release_tree, "-c", _PRINT_MANIFESTS))
    record = SimpleNamespace(iter_manifests=lambda: manifests)
    assert manifests[-1]["contributors"][0]["flagged"]
    assert [*check_released_weights(record)] == []
    manifests[-1]["contributors"][0]["suspicion"] += 0.01
    (message,) = check_released_weights(record)
    assert message.startswith("suspicion of ")
