import os

import pytest
from hypothesis import HealthCheck, settings

from fedspectra.coordinator.etcd.binary import find_etcd_binary

# The commands run PyTorch on one thread. Tests call the library directly, and with a thread per
# core in each pytest worker, OpenMP's busy waiting makes them many times slower.
os.environ["OMP_NUM_THREADS"] = "1"

# By default, Hypothesis fails a test whose examples are slow, which depends on the machine's load.
settings.register_profile("untimed", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.load_profile("untimed")


@pytest.fixture(scope="session", autouse=True)
def add_etcd_to_path():
    """Let replicas find the cached etcd on a machine that has none installed."""
    os.environ["PATH"] += os.pathsep + str(find_etcd_binary(allow_install=True).parent)
