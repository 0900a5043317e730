"""The commands that back up and restore a bank's state."""

from pathlib import Path
from typing import Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.system.locks import keep_state_owner


def back_up_bank(
    config: ConfigArgument,
    output: Annotated[Path, typer.Argument(help="The file to write.", dir_okay=False)],
) -> None:
    """Save what the bank's input cannot rebuild. The client may keep running."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.standby.backup import write_bank_backup

    settings = load_client_config(config)
    with keep_state_owner(settings.state_directory, settings.kit_directory):
        count = write_bank_backup(settings, output)
    print(f"Wrote {output} with {count:,} training examples. It lacks the kit's private key.")


def restore_bank(
    config: ConfigArgument,
    backup: Annotated[
        Path, typer.Argument(help="A file of `backup-bank`.", exists=True, dir_okay=False)
    ],
    replaces_examples: Annotated[
        bool, typer.Option("--replace", help="Discard the examples of the state directory.")
    ] = False,
) -> None:
    """Restore the bank's state while its client is stopped. Later erasures and pins still apply."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.standby.backup import restore_bank_backup

    settings = load_client_config(config)
    with keep_state_owner(settings.state_directory, settings.kit_directory):
        count = restore_bank_backup(settings, backup, replaces_examples=replaces_examples)
    print(f"Restored {count:,} training examples. The client reads the input again at its start.")
