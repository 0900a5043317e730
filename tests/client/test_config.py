import pytest

from fedspectra.client.config import load_client_config
from fedspectra.protocol.errors import ConfigurationError

INPUT_SECTION = '[input]\naccounts = "in/accounts.csv"\ntransfers = "/data/transfers"\n'


def test_paths_are_relative_to_the_file(tmp_path):
    path = tmp_path / "bank.toml"
    path.write_text(INPUT_SECTION + '[input.columns]\nsrc = "Sender"\n', encoding="utf-8-sig")

    config = load_client_config(path)

    assert config.kit_directory == tmp_path / "kit"
    assert config.state_directory == tmp_path / "state"
    assert config.source.accounts == tmp_path / "in" / "accounts.csv"
    assert str(config.source.transfers) == "/data/transfers"
    assert config.source.columns == {"src": "Sender"}
    assert config.repair


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ("repiar = false\n" + INPUT_SECTION, "unknown field `repiar`"),
        ('[input]\naccounts = "a.csv"\n', "required field `transfers`"),
        ("metrics_port = 70000\n" + INPUT_SECTION, "metrics_port is 70000"),
        (INPUT_SECTION + '[input.columns]\nsender = "x"\n', 'role "sender"'),
        ("[input\n", "line 1"),
    ],
)
def test_invalid_file_is_reported_with_its_path_and_cause(tmp_path, content, cause):
    path = tmp_path / "bank.toml"
    path.write_text(content)

    with pytest.raises(ConfigurationError, match=f"bank.toml: .*{cause}"):
        load_client_config(path)


def test_nothing_is_written_among_the_input_tables(tmp_path):
    path = tmp_path / "bank.toml"
    path.write_text(INPUT_SECTION)
    config = load_client_config(path)

    config.check_outside_input(tmp_path / "in" / "scores.csv", "--output")
    with pytest.raises(ConfigurationError, match=r"--output .* would change the input table"):
        config.check_outside_input(tmp_path / "state" / ".." / "in" / "accounts.csv", "--output")
    path.write_text('state_directory = "/data/transfers/state"\n' + INPUT_SECTION)
    with pytest.raises(ConfigurationError, match="input table /data/transfers"):
        load_client_config(path)


@pytest.mark.parametrize("directory", ["in", "state", "/data/transfers/scores"])
def test_scores_need_a_directory_of_their_own(tmp_path, directory):
    (path := tmp_path / "bank.toml").write_text(f'{INPUT_SECTION}[output]\nscores = "{directory}"')

    with pytest.raises(ConfigurationError, match=r"output\.scores"):
        load_client_config(path)
