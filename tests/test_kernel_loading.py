import os
import subprocess
import sys

_PROGRAM = """
import sys
import numpy as np
import polars as pl
from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature
from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.protocol.model import ModelSpec, TrainingSpec

ids = np.arange(500)
src, dst = np.random.default_rng(0).choice(ids, (2, 5000))
graph = build_graph(
    pl.DataFrame({"account_id": ids, "label": ids % 2, "x": ids / 7}),
    pl.DataFrame({"src": src, "dst": dst, "amount": src / 3, "timestamp": np.arange(5000)}),
)
compute_signature(graph)
model = ModelSpec(feature_names=("x",))
train_update(graph, create_initial_parameters(model, 0), model, TrainingSpec(local_steps=1), 0)
print("scipy.linalg" in sys.modules)
"""


def test_round_with_cached_kernels_does_not_import_scipy(tmp_path):
    # Other test processes may overwrite entries of the shared cache.
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path)}
    command = [sys.executable, "-c", _PROGRAM]
    subprocess.check_output(command, env=environment)  # This run fills the cache.
    assert subprocess.check_output(command, env=environment, text=True) == "False\n"
