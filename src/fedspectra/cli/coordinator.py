"""The commands that run on a replica's machine."""

import dataclasses
from pathlib import Path
from typing import Annotated

import typer

from fedspectra.cli.addresses import parse_listen_address
from fedspectra.cli.logs import LogFormat, LogFormatOption, configure_logging

ReplicaKitArgument = Annotated[Path, typer.Argument(help="The replica's start-up kit.")]
DataDirectoryOption = Annotated[
    Path | None, typer.Option(help="The replica's data.", show_default="KIT_DIRECTORY/data")
]
EtcdBinaryOption = Annotated[
    Path | None, typer.Option(help="The etcd executable.", show_default="etcd on PATH")
]


def run_coordinator(
    kit_directory: ReplicaKitArgument,
    data_directory: DataDirectoryOption = None,
    etcd_binary: EtcdBinaryOption = None,
    listen: Annotated[
        str | None,
        typer.Option(
            metavar="IP:PORT",
            help="The local address of the HTTPS server.",
            show_default="every interface unless the host is loopback, and the peers' port",
        ),
    ] = None,
    etcd_listen: Annotated[
        str | None,
        typer.Option(
            metavar="IP:PORT",
            help="The local address of etcd's peer port.",
            show_default="the interface to the other replicas, and the port in the kit",
        ),
    ] = None,
    probe_listen: Annotated[
        str | None,
        typer.Option(metavar="IP:PORT", help="Also serve /healthz and /readyz here, without TLS."),
    ] = None,
    webhook_url: Annotated[
        str | None,
        typer.Option(
            envvar="FEDSPECTRA_WEBHOOK_URL",
            help="Post incidents, stalls and outages here. Give it to every replica.",
        ),
    ] = None,
    log_format: LogFormatOption = LogFormat.TEXT,
) -> None:
    """Run one coordinator replica and its etcd member."""
    from fedspectra.coordinator.config import load_replica_config
    from fedspectra.coordinator.server import serve_replica
    from fedspectra.transport.webhook import parse_webhook_url

    configure_logging(log_format)
    config = dataclasses.replace(
        load_replica_config(kit_directory, data_directory, etcd_binary),
        listen_address=parse_listen_address("--listen", listen),
        etcd_listen_address=parse_listen_address("--etcd-listen", etcd_listen),
        probe_address=parse_listen_address("--probe-listen", probe_listen),
        webhook_url=parse_webhook_url(webhook_url, "--webhook-url") if webhook_url else None,
    )
    serve_replica(config)


def restore_cluster(
    kit_directory: ReplicaKitArgument,
    version_floor: Annotated[
        int | None,
        typer.Option(
            min=0,
            help="At least the highest version that any bank has seen.",
            show_default="the Unix time in milliseconds",
        ),
    ] = None,
    backup: Annotated[
        Path | None,
        typer.Option(
            help="Directory of `fedspectra backup`, or one of its backup*.json files.",
            show_default="the replica's data",
        ),
    ] = None,
    source: Annotated[
        list[Path] | None,
        typer.Option(
            help="Also read another replica's data directory or checkpoint, or another backup. "
            "Repeatable.",
            show_default=False,
        ),
    ] = None,
    discard_later_data: Annotated[
        bool,
        typer.Option(
            "--discard-later-data",
            help="Accept the listed losses. With --backup, return to the backup's version.",
        ),
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only print what would be kept and lost.")
    ] = False,
    data_directory: DataDirectoryOption = None,
    etcd_binary: EtcdBinaryOption = None,
) -> None:
    """Recover after most replicas lost their data. Run it on one replica, with all stopped."""
    import asyncio

    from fedspectra.coordinator.config import load_replica_config
    from fedspectra.coordinator.restore.procedure import restore_replica

    config = load_replica_config(kit_directory, data_directory, etcd_binary)
    restored = asyncio.run(
        restore_replica(
            config,
            version_floor,
            backup,
            source_paths=source or (),
            discard_later_data=discard_later_data,
            is_dry_run=dry_run,
        )
    )
    for loss in restored.losses:
        print(f"{'Would lose' if dry_run else 'Lost'}: {loss}.")
    if any(loss.startswith("version") for loss in restored.losses) and not discard_later_data:
        print(
            "A replica that knows of these versions stays out. To keep them, pass its data "
            "directory as --source. If no replica has their files, pass --discard-later-data."
        )
    if dry_run:
        print(
            f"Would publish version {restored.version_floor + 1}, with {restored.detail}. "
            "Nothing was changed."
        )
        return
    print(
        f"Restored version {restored.version}. Start {config.name}, then the other replicas; "
        f"they publish it as version {restored.version_floor + 1}, with {restored.detail}. "
        "Repeat any revocation or enrollment that `fedspectra audit` then lacks."
    )
