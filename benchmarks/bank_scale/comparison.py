"""The client and the PyG pipeline on the same files, run alternately."""

import asyncio
import math
import os
import shutil
import statistics
from pathlib import Path
from unittest import mock

from benchmarks.bank_scale.cluster import POLICY, run_cluster
from benchmarks.bank_scale.dataset import Dataset
from benchmarks.bank_scale.rounds import CLIENT_MODULE, ROUND_COUNT, measure_rounds, prepare_dataset

_PEER_PACKAGES = ["python=3.11", "pytorch * cpu*", "pytorch_geometric", "pyg-lib", "polars"]
_PEER_FANOUTS = (32, 4)
_REPEAT_COUNT = 3


def install_peer() -> Path:
    """Return the Python of a cached conda-forge environment. PyPI has no pyg-lib."""
    import rattler

    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    prefix = cache_directory / "fedspectra" / "pyg-peer"

    async def install_packages() -> None:
        virtual_packages = rattler.VirtualPackage.detect()
        records = await rattler.solve(
            ["conda-forge"], _PEER_PACKAGES, virtual_packages=virtual_packages
        )
        await rattler.install(records, prefix, show_progress=False)

    if not (prefix / "installed").exists():
        asyncio.run(install_packages())
        (prefix / "installed").touch()
    return prefix / "bin" / "python"


def compare_with_peer(dataset: Dataset) -> dict:
    peer_python = install_peer()
    training = POLICY.training
    peer_arguments = (ROUND_COUNT, training.local_steps, training.batch_size, *_PEER_FANOUTS)
    runs: dict[str, list[dict]] = {"fedspectra": [], "pyg": []}
    with prepare_dataset(dataset):
        for _ in range(_REPEAT_COUNT):
            with run_cluster(dataset) as config_path:
                own = measure_rounds(dataset, CLIENT_MODULE, config_path, ROUND_COUNT)
            shutil.rmtree(config_path.parent)
            with mock.patch.dict(os.environ, THP_MEM_ALLOC_ENABLE="1"):
                command = ("benchmarks.bank_scale.peer", dataset.directory, *peer_arguments)
                peer = measure_rounds(dataset, *command, python=peer_python)
            assert own["transfer_count"] == peer["transfer_count"]
            assert math.isclose(own["degree_laplacian"], peer["degree_laplacian"], rel_tol=0.01)
            runs["fedspectra"].append(own)
            runs["pyg"].append(peer)

    names = (
        "import_s",
        "start_to_first_update_s",
        "first_update_s",
        "steady_round_s",
        "peak_anonymous_gib",
        "auprc",
    )
    figures = {
        system: {name: sorted(run[name] for run in system_runs) for name in names}
        for system, system_runs in runs.items()
    }

    def compute_ratio(name: str) -> float:
        peer_median, own_median = (
            statistics.median(figures[key][name]) for key in ("pyg", "fedspectra")
        )
        return peer_median / own_median

    speedups = {
        "first_update_speedup": compute_ratio("first_update_s"),
        "steady_round_speedup": compute_ratio("steady_round_s"),
    }
    return {
        "account_count": dataset.account_count,
        **figures,
        **speedups,
        "first_update_speedup_with_imports": compute_ratio("start_to_first_update_s"),
        "speedup": min(speedups.values()),
        "memory_ratio": 1 / compute_ratio("peak_anonymous_gib"),
    }
