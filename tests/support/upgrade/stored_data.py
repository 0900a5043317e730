"""Archives of what earlier releases have stored, which tests open without running those releases.

To record one again, delete it and run its test in a full clone, with `RECORD_STORED_DATA=1` and
`--basetemp=/tmp/stored-data`. Their keys were generated for the recording, and protect nothing.
"""

import asyncio
import contextlib
import os
import shutil
import tarfile
import tempfile
from pathlib import Path

from fedspectra.pki import layout
from fedspectra.pki.authority import (
    Authority,
    create_trust_anchor,
    encode_certificate,
    read_certificate,
)
from fedspectra.protocol.kit import read_kit
from fedspectra.system.files import try_lock_file
from tests.support.upgrade.release_trees import RELEASES, extract_release
from tests.support.upgrade.releases import run_python

ARCHIVE_DIRECTORY = Path(__file__).parents[2] / "upgrade" / "stored"
INGEST_FILES = """
import sys
from pathlib import Path
from fedspectra.client.config import load_client_config
from fedspectra.client.scored_graphs import ScoredGraphs
from tests.client.test_examples import create_version
config = load_client_config(Path(sys.argv[1]))
ScoredGraphs.open_or_reset(config.state_directory).ingest_snapshot(config.source, create_version())
"""
"""A program for release 0.2, whose argument is a bank's configuration file."""


async def load_stored_data(name, release_name, directory, record):
    """Replace `directory` by what `await record(tree)` left in it under `release_name`."""
    path = ARCHIVE_DIRECTORY / f"{name}-{release_name}.tar.xz"
    if os.environ.get("RECORD_STORED_DATA") and not path.exists():
        await record(extract_release(RELEASES[release_name]))
        with tarfile.open(path, "w:xz", preset=9) as archive:
            # Equal files of several replicas compress only if no preallocated WAL separates them.
            for each in sorted(directory.rglob("*"), key=lambda p: (p.suffix == ".wal", p)):
                archive.add(each, each.relative_to(directory), recursive=False)
    shutil.rmtree(directory, ignore_errors=True)
    with tarfile.open(path) as archive:
        archive.extractall(directory, filter="data")


def create_program_recorder(code, *arguments):
    """Return a `record` for `load_stored_data` that runs the Python `code`."""
    return lambda tree: run_python(tree, "-c", code, *arguments)


def renew_certificates(kits_directory):
    """Issue the certificates of all stored kits again, and the authority's, for the same keys."""
    key = Authority.load(kits_directory / "operator").key
    authority = Authority(key, create_trust_anchor(key.public_key(), key))
    for path in kits_directory.rglob(layout.CERTIFICATE):
        kit, public_key = read_kit(path.parent), read_certificate(path).public_key()
        hosts = [each.host for each in kit.replicas if each.name == kit.name]
        certificate = authority.issue_certificate(public_key, kit.role, kit.name, hosts)
        path.write_bytes(encode_certificate(certificate))
        anchor_path = path.with_name(layout.AUTHORITY_CERTIFICATE)
        anchor_path.write_bytes(encode_certificate(authority.certificate))


@contextlib.asynccontextmanager
async def lock_stored_addresses(release_name):
    """Exclude other tests of that release's consortium, whose etcd data has fixed addresses."""
    with Path(tempfile.gettempdir(), f"fedspectra-{release_name}.lock").open("w") as file:
        while not try_lock_file(file.fileno()):
            await asyncio.sleep(0.5)
        yield
