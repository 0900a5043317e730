"""A repeated command deletes the private key that a killed one has left in the kit."""

import signal
import subprocess
import sys

from fedspectra.operator.certificates import write_request
from fedspectra.pki import layout

KILLED_REQUEST = """
import os, signal, sys
from pathlib import Path
from fedspectra.operator.certificates import write_request

Path.replace = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
write_request(Path(sys.argv[1]))
"""


def list_key_files(directory):
    return [path.name for path in directory.iterdir() if b"PRIVATE KEY" in path.read_bytes()]


def test_repeated_request_leaves_one_private_key(tmp_path):
    (other_path := tmp_path / ".notes.tmp").write_text("not written by fedspectra")
    result = subprocess.run([sys.executable, "-c", KILLED_REQUEST, tmp_path], check=False)
    assert result.returncode == -signal.SIGKILL
    assert len(list_key_files(tmp_path)) == 1
    write_request(tmp_path)
    assert list_key_files(tmp_path) == [layout.PRIVATE_KEY]
    assert other_path.exists()
