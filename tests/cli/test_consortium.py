import pytest

from fedspectra.cli.addresses import parse_listen_address, parse_replicas
from fedspectra.cli.consortium import read_policy
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import ReplicaAddress


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("east=East.example.org:9000", ReplicaAddress("east", "east.example.org", 9000, 9001)),
        ("192.0.2.1", ReplicaAddress("replica-1", "192.0.2.1", 8443, 8444)),
        ("[::1]:9000", ReplicaAddress("replica-1", "::1", 9000, 9001)),
    ],
)
def test_name_and_port_of_an_address_are_optional(text, expected):
    assert parse_replicas([text], []) == [expected]


@pytest.mark.parametrize("text", ["https://a:1", "a:port", "0.0.0.0:8443", "a,b", ""])
def test_malformed_address_is_refused(text):
    with pytest.raises(ConfigurationError, match="is not an address"):
        parse_replicas([text], [])


def test_peer_address_replaces_the_public_one_for_replicas_only():
    [address] = parse_replicas(["east=east.example.org:443"], ["east=192.0.2.1"])
    assert (address.url, address.peer_url) == (
        "https://east.example.org:443",
        "https://192.0.2.1:8444",
    )
    assert address.peer_endpoint == ("192.0.2.1", 8443)
    with pytest.raises(ConfigurationError, match="names no replica"):
        parse_replicas(["east=east.example.org"], ["west=192.0.2.1"])


@pytest.mark.parametrize("text", ["8443", "example.org:8443", "127.0.0.1:0", "127.0.0.1"])
def test_listen_address_needs_an_ip_address_and_a_port(text):
    with pytest.raises(ConfigurationError, match=r"--listen .* is not an IP address and a port"):
        parse_listen_address("--listen", text)


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("hiden_size = 8", "unknown field `hiden_size`"),
        ("[weighting]\nclip_multiple = inf", "inf is not a finite number"),
        ("[weighting]\nflag_threshold = 4", "flag_threshold no longer exists"),
        ("[rounds]\nquorum_percent = 0", "quorum_percent"),
    ],
)
def test_policy_error_names_the_file_and_the_setting(tmp_path, setting, message):
    path = tmp_path / "policy.toml"
    path.write_text(f'[model]\nfeature_names = ["x"]\n{setting}\n')
    with pytest.raises(ConfigurationError, match=f"policy.toml: .*{message}"):
        read_policy(path)
