"""The commands that back up and restore a bank's state."""

from pathlib import Path
from typing import Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.protocol.errors import StorageError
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
        inventory = write_bank_backup(settings, output)
    count = inventory.example_count
    print(f"Wrote {output} with {count:,} training examples. It lacks the kit's private key.")
    _reject_damaged_files(settings.state_directory, inventory.damaged_names)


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
    from fedspectra.client.standby.restore import restore_bank_backup

    settings = load_client_config(config)
    with keep_state_owner(settings.state_directory, settings.kit_directory):
        inventory = restore_bank_backup(settings, backup, replaces_examples=replaces_examples)
    count = inventory.example_count
    print(f"Restored {backup}. The state has {count:,} training examples.")
    _reject_damaged_files(settings.state_directory, inventory.damaged_names)


def _reject_damaged_files(state_directory: Path, names: list[str]) -> None:
    """Fail if the backup lacks the files `names`, except for examples that were deleted."""
    paths = [
        str(state_directory / name)
        for name in names
        if (state_directory / name).exists() or not name.startswith("examples/")
    ]
    if paths:
        raise StorageError(
            f"These files are damaged or missing, and the backup lacks them: {', '.join(paths)}. "
            "Restore an earlier backup. A damaged file of examples can also be deleted."
        )
