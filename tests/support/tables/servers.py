"""Starts real servers on loopback."""

import asyncio
import fcntl
import itertools
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import psycopg
import rattler
from pyarrow import fs

from fedspectra.coordinator.consortium import LOCAL_PORTS


def find_program(name, conda_package):
    """Return the program on PATH, or else that of conda-forge, installed in the user's cache."""
    if found := shutil.which(name):
        return Path(found).resolve()
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fedspectra"
    cache.mkdir(parents=True, exist_ok=True)

    async def install_package():
        platform = rattler.VirtualPackage.detect()
        records = await rattler.solve(["conda-forge"], [conda_package], virtual_packages=platform)
        await rattler.install(records, cache / name, show_progress=False)

    with (cache / f"{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (marker := cache / name / "installed").exists():
            asyncio.run(install_package())
            marker.touch()
    return cache / name / "bin" / name


_FIRST_PORT = 4000


def find_free_ports(count):
    """Return unused ports that no other pytest worker, cluster or outgoing connection takes."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    candidates = range(_FIRST_PORT + worker_index, LOCAL_PORTS.start, worker_count)
    ports = random.SystemRandom().sample(candidates, len(candidates))
    return [*itertools.islice(filter(_is_free, ports), count)]


def _is_free(port):
    with suppress(OSError), socket.socket() as probe:
        probe.bind(("", port))
        return True
    return False


@contextmanager
def run_server(command, log_path, probe, **arguments):
    """Yield the process of `command` once `probe` raises no error."""
    with (
        log_path.open("a") as log,
        subprocess.Popen(command, stdout=log, stderr=log, **arguments) as process,
    ):
        try:
            deadline = time.monotonic() + 120
            while True:
                try:
                    probe()
                    break
                except Exception:
                    assert process.poll() is None, log_path.read_text()
                    assert time.monotonic() < deadline, log_path.read_text()
                    time.sleep(0.2)
            yield process
        finally:
            process.kill()


@contextmanager
def create_postgresql():
    """Yield a context manager that runs a server on one new data directory, and yields its URL.

    The URL has no database. Each exit is an immediate shutdown, so the next start is a recovery.
    """
    debian_programs = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    initdb = debian_programs[-1] if debian_programs else find_program("initdb", "postgresql")
    user, (port,) = "nobody" if os.geteuid() == 0 else None, find_free_ports(1)
    url = f"postgresql://postgres@127.0.0.1:{port}"

    def probe_server():
        psycopg.connect(url).close()

    @contextmanager
    def run_instance():
        options = ["-D", "data", "-h", "127.0.0.1", "-p", str(port), "-k", "", "-F"]
        command, log_path = [initdb.with_name("postgres"), *options], Path(directory, "log")
        with run_server(command, log_path, probe_server, user=user, cwd=directory) as server:
            try:
                yield url
            finally:
                server.send_signal(signal.SIGQUIT)
                server.wait()

    with tempfile.TemporaryDirectory(dir="/tmp") as directory:  # `user` must reach it.
        if user:  # PostgreSQL refuses to run as root.
            shutil.chown(directory, user)
        command = [initdb, "-D", "data", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-sync"]
        subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        yield run_instance


@contextmanager
def run_seaweedfs(directory):
    """Yield a client of a new S3 server with the bucket "bank", and set the AWS variables to it."""
    names = [f"{a}.port{b}" for a in ("s3", "master", "volume", "filer") for b in ("", ".grpc")]
    ports = find_free_ports(len(names))
    command = [find_program("weed", "seaweedfs>=4.18"), "server", "-s3", f"-dir={directory}"]
    command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += ["-s3.port.iceberg=0", "-volume.max=30", "-master.volumeSizeLimitMB=256"]
    command += ["-master.peers=none", "-filer.localSocket=filer", "-s3.localSocket=s3"]
    command += [f"-{name}={port}" for name, port in zip(names, ports, strict=True)]
    environment = {
        "AWS_ENDPOINT_URL": (endpoint := f"http://127.0.0.1:{ports[0]}"),
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test-secret",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }
    with patch.dict(os.environ, environment):
        client = fs.S3FileSystem(endpoint_override=endpoint, allow_bucket_creation=True)
        with run_server(
            command, directory / "log", lambda: client.create_dir("bank"), cwd=directory
        ):
            yield client
