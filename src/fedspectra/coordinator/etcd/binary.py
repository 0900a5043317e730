"""Lookup of the etcd binary, and the rule for its version."""

import asyncio
import functools
import os
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedspectra.protocol.errors import ConfigurationError

Version = tuple[int, ...]

LOCAL_MINIMUM_VERSION = (3, 4, 16)
INSTALL_ADVICE = (
    "Install etcd, preferably 3.5.28 or later (on Debian, the package etcd-server), "
    "or pass --etcd-binary."
)


def find_etcd_binary(
    explicit: Path | None = None, allow_install: bool = False, *, is_local: bool = False
) -> Path:
    """Return `explicit`, else `etcd` on PATH, after checking its version.

    `is_local` relaxes the version rule for a throwaway cluster on one machine. `allow_install`
    implies it, and installs conda-forge's build into the user's cache if PATH has no etcd.
    """
    found = shutil.which(explicit or "etcd")
    if found is not None:
        binary = Path(found).absolute()
    elif explicit is None and allow_install:
        binary = _install_etcd()
    else:
        problem = f"{explicit} is not an executable file" if explicit else "etcd is not on PATH"
        raise ConfigurationError(f"{problem}. {INSTALL_ADVICE}")
    version = read_etcd_version(binary)
    minimum = LOCAL_MINIMUM_VERSION if is_local or allow_install else _get_minimum(version)
    if version < minimum:
        raise ConfigurationError(
            f"{binary} is etcd {_format_version(version)}; the minimum is "
            f"{_format_version(minimum)}. {INSTALL_ADVICE}"
        )
    return binary


def _get_minimum(version: Version) -> Version:
    """Return the first release in the line of `version` without a known data-loss bug."""
    return (3, 5, 6) if version[:2] == (3, 5) else (3, 4, 22)


@functools.cache
def read_etcd_version(binary: Path) -> Version:
    """Return the version that `binary` reports."""
    output = subprocess.run(
        [binary, "--version"], capture_output=True, text=True, errors="replace", check=False
    ).stdout
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if match is None:
        raise ConfigurationError(
            f"`{binary} --version` printed {output[:80]!r}, not an etcd version. {INSTALL_ADVICE}"
        )
    return tuple(map(int, match.groups()))


def _format_version(version: Version) -> str:
    return ".".join(map(str, version))


def _install_etcd() -> Path:
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    binary = (cache_directory / "fedspectra" / "etcd").absolute()
    if binary.exists():
        return binary
    binary.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=binary.parent) as prefix, ThreadPoolExecutor(1) as pool:
        # A separate thread, because the caller may already run an event loop.
        pool.submit(asyncio.run, _install_conda_package(Path(prefix))).result()
        # The rename is atomic, so an interrupted or concurrent installation leaves no partial file.
        (Path(prefix) / "bin" / "etcd").replace(binary)
    return binary


async def _install_conda_package(prefix: Path) -> None:
    import rattler

    try:
        records = await rattler.solve(
            ["conda-forge"],
            [f"etcd>={_format_version(LOCAL_MINIMUM_VERSION)}"],
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, prefix, show_progress=False)
    except Exception as error:  # The exceptions of py-rattler share no narrower base class.
        raise ConfigurationError(
            f"etcd is not on PATH, and installing it from conda-forge failed: {error}. "
            f"{INSTALL_ADVICE}"
        ) from error
