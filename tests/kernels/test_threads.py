import os
import subprocess
import sys

_PROGRAM = """
import threadpoolctl
from fedspectra.kernels.threads import run_concurrently
(libraries,) = run_concurrently(threadpoolctl.threadpool_info)
print(*{each["num_threads"] for each in libraries if each["user_api"] == "blas"})
"""


def test_blas_has_one_thread_in_concurrent_work():
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "2"}
    output = subprocess.check_output([sys.executable, "-c", _PROGRAM], env=environment, text=True)
    assert output.split() == ["1"]
