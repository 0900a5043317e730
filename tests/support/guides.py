"""Runs the code blocks of the pages in docs/."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from fedspectra.client.config import load_client_config
from fedspectra.graph.store import GraphStore

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def read_code_blocks(page_name, language):
    page = (DOCS_DIRECTORY / page_name).read_text()
    return "".join(re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL))


def run_shell_script(script, directory):
    """Return the output of `script`, which must succeed, and end its background processes."""
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    output_path = directory / "output"
    with output_path.open("w") as output_file:
        shell = subprocess.Popen(
            ["bash", "-eu", "-c", script],
            cwd=directory,
            env={**os.environ, "PATH": path},
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        shell.wait()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0, [
        log.read_text() for log in (output_path, *directory.glob("*.log"))
    ]
    return output_path.read_text()


def ingest_documented_source(scheme, directory, replacements):
    """Return the graph from the example of `scheme` in sources.md, after `replacements`."""
    blocks = read_code_blocks("sources.md", "toml").split("[input]")
    (text,) = (block for block in blocks if f'"{scheme}://' in block)
    for old, new in replacements.items():
        assert old in text
        text = text.replace(old, new)
    (path := directory / "documented.toml").write_text(f"[input]{text}")
    return GraphStore(directory / "documented").ingest(load_client_config(path).source)
