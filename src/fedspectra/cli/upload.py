"""`show-upload`: everything that a bank sends in a round."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.protocol.errors import InputError


def show_upload(
    config_path: ConfigArgument,
    values: Annotated[
        bool, typer.Option("--values", help="Print the tensors' values too.")
    ] = False,
    body_path: Annotated[
        Path | None, typer.Option("--body", help="Write the exact bytes to this new file.")
    ] = None,
) -> None:
    """Print the client's latest upload as JSON. Its digest is the one in the client's log."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.outbox import Outbox
    from fedspectra.client.upload_description import describe_upload

    state_directory = load_client_config(config_path).state_directory
    if (outbox := Outbox(state_directory)).is_outdated:
        raise InputError(
            f"{state_directory} lacks the latest upload, because the client could not write it. "
            "Check the disk's free space, and try again after the next round."
        )
    if (record := outbox.load()) is None:
        raise InputError(f"{state_directory} has no update yet. Run `fedspectra client` first.")
    if body_path:
        with body_path.open("xb") as file:
            file.write(record.body)
    print(msgspec.json.format(msgspec.json.encode(describe_upload(record.body, values))).decode())
