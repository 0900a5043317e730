import pytest

from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.protocol.errors import ConfigurationError


def write_binary(directory, output):
    path = directory / "etcd"
    path.write_text(f"#!/bin/sh\necho '{output}'\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize("version", ["3.4.22", "3.5.6", "3.5.37"])
def test_production_accepts_a_release_without_known_data_loss(tmp_path, monkeypatch, version):
    binary = write_binary(tmp_path, f"etcd Version: {version}")
    monkeypatch.setenv("PATH", str(tmp_path))
    assert find_etcd_binary() == binary


@pytest.mark.parametrize(("version", "minimum"), [("3.4.16", "3.4.22"), ("3.5.5", "3.5.6")])
def test_older_release_is_for_a_local_cluster_only(tmp_path, version, minimum):
    binary = write_binary(tmp_path, f"etcd Version: {version}")
    with pytest.raises(ConfigurationError, match=f"is etcd {version}; the minimum is {minimum}"):
        find_etcd_binary(binary)
    assert find_etcd_binary(binary, is_local=True) == binary


@pytest.mark.parametrize("version", ["3.3.27", "3.6.0", "3.7.4", "4.0.0"])
@pytest.mark.parametrize("is_local", [False, True])
def test_release_line_with_an_unchecked_wal_format_is_refused(tmp_path, version, is_local):
    binary = write_binary(tmp_path, f"etcd Version: {version}")
    with pytest.raises(ConfigurationError, match=r"checked only for 3\.4 and 3\.5.*3\.5\.37"):
        find_etcd_binary(binary, is_local=is_local)


def test_only_a_local_cluster_uses_the_cached_installation(tmp_path, monkeypatch):
    (tmp_path / "fedspectra").mkdir()
    binary = write_binary(tmp_path / "fedspectra", "etcd Version: 3.4.16")
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path / "empty"))
    assert find_etcd_binary(allow_install=True) == binary
    with pytest.raises(ConfigurationError, match="etcd is not on PATH"):
        find_etcd_binary()
    with pytest.raises(ConfigurationError, match="typo is not an executable file"):
        find_etcd_binary(tmp_path / "typo", allow_install=True)


def test_other_program_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="not an etcd version"):
        find_etcd_binary(write_binary(tmp_path, "hello"))
