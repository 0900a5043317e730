"""The versions of a consortium of one bank are that bank's updates."""

import contextlib

import numpy as np
import pytest

from fedspectra.operator import OperatorClient
from fedspectra.operator.certificates import enroll_bank, write_request
from fedspectra.pki import layout
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import create_update, run_cluster


@pytest.mark.xfail(
    reason="every bank can download the versions from before its enrollment",
    raises=AssertionError,
    strict=True,
)
async def test_bank_that_is_enrolled_later_cannot_compute_a_lone_update(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for version, value in enumerate((0.25, 0.375, 0.5)):
            await cluster.submit("a", version, create_update(value))
            await cluster.wait_for_manifest(version + 1)
        write_request(kit := cluster.get_kit_directory("later"))
        async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
            await enroll_bank(operator, "later", kit / layout.REQUEST, 1, kit)

        async def download_bias(version):
            reply = await cluster.request("later", "GET", f"/v1/versions/{version}/model")
            return decode_tensors(reply.body)["bias"]

        await download_bias("latest")
        with contextlib.suppress(RejectedError):
            difference = await download_bias(2) - await download_bias(1)
            assert not np.allclose(difference, create_update(0.375).delta["bias"])
