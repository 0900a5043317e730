import json

from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.client.outbox import Outbox, OutboxRecord
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.wire import SignedHeader
from tests.support.coordinator.cluster import create_update, encode_update


def test_show_upload_prints_every_part_and_writes_the_exact_bytes(tmp_path):
    config_path = tmp_path / "bank.toml"
    config_path.write_text('[input]\naccounts = "accounts"\ntransfers = "transfers"\n')
    arguments = ["show-upload", str(config_path), "--values", "--body", str(tmp_path / "body")]
    assert "has no update yet" in str(CliRunner().invoke(app, arguments).exception)
    body = encode_update("a", 4, create_update(0.5))
    header = SignedHeader(header="", signature=b"")
    Outbox(tmp_path / "state").save(OutboxRecord(signed_header=header, body=body))
    upload = json.loads(CliRunner().invoke(app, arguments, catch_exceptions=False).stdout)
    assert ((tmp_path / "body").read_bytes(), upload["sha256"]) == (body, compute_digest(body))
    assert upload["tensors"]["bias"] == {"type": "float16", "shape": [3], "values": [0.5] * 3}
    assert upload["metadata"]["report"]["scores"] == {"degree_laplacian": 1.0}
