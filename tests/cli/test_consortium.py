import pytest

from fedspectra.cli.consortium import parse_address, read_policy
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
    assert parse_address(text, 0) == expected


@pytest.mark.parametrize("text", ["https://a:1", "a:port", "0.0.0.0:8443", "a,b", ""])
def test_malformed_address_is_refused(text):
    with pytest.raises(ConfigurationError, match="is not an address"):
        parse_address(text, 0)


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("hiden_size = 8", "unknown field `hiden_size`"),
        ("[weighting]\nflag_threshold = inf", "inf is not a finite number"),
        ("[rounds]\nquorum_percent = 0", "quorum_percent"),
    ],
)
def test_policy_error_names_the_file_and_the_setting(tmp_path, setting, message):
    path = tmp_path / "policy.toml"
    path.write_text(f'[model]\nfeature_names = ["x"]\n{setting}\n')
    with pytest.raises(ConfigurationError, match=f"policy.toml: .*{message}"):
        read_policy(path)
