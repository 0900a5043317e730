"""The waits in a change: for enough ready replicas, the new process, and the end of a phase."""

import asyncio
import logging
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from fedspectra.operator.certificates import read_request, write_public_file
from fedspectra.operator.change_rules import NotReadyError
from fedspectra.operator.client import OperatorClient
from fedspectra.operator.replica_kits import find_registered_keys, write_replica_kit
from fedspectra.pki.keys import compute_key_digest
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.base import Digest
from fedspectra.protocol.configuration import CONFIGURATION_FILE, Configuration
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.kit import Kit, ReplicaAddress
from fedspectra.system.files import create_directory
from fedspectra.transport import ConnectionPool
from fedspectra.transport.progress import fetch_progress
from fedspectra.transport.proxy import find_proxy

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.25
_READINESS_TIMEOUT = 5.0
"""Covers an election, and the restarts of etcd after a previous change."""
_RESTART_TIMEOUT = 10.0
"""How long a replica with an unknown key must be silent to count as down, not as restarting."""

Result = TypeVar("Result")


async def apply_readiness_rule(
    operator: OperatorClient, rule: Callable[[list[str]], Result]
) -> Result:
    """Return `rule(ready_names)`. Raise its NotReadyError only if that persists."""
    deadline = time.monotonic() + _READINESS_TIMEOUT
    while True:
        is_last_attempt = time.monotonic() > deadline
        try:
            return rule(await operator.list_ready_replicas())
        except NotReadyError:
            if is_last_attempt:
                raise
        await asyncio.sleep(POLL_INTERVAL)


async def write_change_kit(
    operator: OperatorClient,
    current: Configuration,
    keys: KeySet,
    address: ReplicaAddress,
    request_path: Path,
    output_directory: Path,
) -> KeySet:
    """Write the public files of a kit for `address`.

    Return `keys` with the requested key added. Nothing changes in the consortium.
    """
    key_digest = compute_key_digest(read_request(request_path))
    # This file tells the new process that it is not a replica yet, so it precedes the others.
    create_directory(output_directory)
    content = msgspec.json.encode(operator.sign_configuration(current))
    write_public_file(output_directory / CONFIGURATION_FILE, content)
    peers = [each for each in current.replicas if each.name != address.name]
    kit = Kit(role="replica", name=address.name, replicas=(*peers, address))
    keys = await write_replica_kit(operator, keys, kit, request_path, output_directory)
    logger.info(
        "Copy the files in %s into the kit with key digest %s, and start `fedspectra coordinator`.",
        *(output_directory, key_digest),
    )
    return keys


async def wait_for_process(
    operator: OperatorClient, address: ReplicaAddress, request_path: Path
) -> None:
    """Return once a process runs with the kit for `address` and the key in `request_path`."""
    key_digest, logged_reason = compute_key_digest(read_request(request_path)), None
    while reason := await _find_start_obstacle(operator, address, key_digest):
        if reason != logged_reason:
            logger.info("Waiting for %s: %s", address.name, logged_reason := reason)
        await asyncio.sleep(POLL_INTERVAL)


async def wait_for_phase(operator: OperatorClient, current: Configuration) -> Configuration:
    """Return `current` with a new `membership_position`, once the replicas have done their part."""
    logged_reason = None
    while reason := (progress := await operator.advance_change(current.sequence)).waiting_reason:
        if reason != logged_reason:
            logger.info("Waiting: %s", logged_reason := reason)
        await asyncio.sleep(POLL_INTERVAL)
    return msgspec.structs.replace(current, membership_position=progress.membership_position)


async def admit_returned_replicas(
    operator: OperatorClient, current: Configuration, keys: KeySet, name: str
) -> KeySet:
    """Return `keys` with each replica but `name` that they omit although it is not down.

    Such a replica may have become part of the only majority. One that runs is waited for, until it
    has registered its key or has been silent for `_RESTART_TIMEOUT`.
    """
    names, logged_names = set(current.names) - keys.replica_keys.keys() - {name}, None
    deadlines = dict.fromkeys(names, time.monotonic() + _RESTART_TIMEOUT)
    while names and not current.keys.replica_keys:
        probe_time = time.monotonic()
        for each in current.replicas:
            if each.name in names and not await operator.probe_peer_address(each):
                deadlines[each.name] = time.monotonic() + _RESTART_TIMEOUT
        running_names = {each for each in names if deadlines[each] >= probe_time}
        found_keys = await find_registered_keys(operator, current.keys, names)
        if not (awaited_names := sorted(running_names - found_keys.keys())):
            return msgspec.structs.replace(keys, replica_keys=keys.replica_keys | found_keys)
        if awaited_names != logged_names:
            logged_names = awaited_names
            logger.info("Waiting for %s to become ready or stay down.", ", ".join(awaited_names))
        await asyncio.sleep(POLL_INTERVAL)
    return keys


async def _find_start_obstacle(
    operator: OperatorClient, address: ReplicaAddress, key_digest: Digest
) -> str | None:
    """Return None if the new kit's process answers at its public and at its peer address."""
    context, proxy = create_client_context(operator.kit_directory), find_proxy(address.host)
    async with ConnectionPool(address.host, address.port, context, proxy) as pool:
        try:
            progress = await fetch_progress(pool)
        except UnavailableError as error:
            return str(error)
    if (progress.address, progress.key_digest) != (address, key_digest):
        return f"the process at {address.url} was started with another kit"
    reason = await operator.probe_peer_address(address)
    return reason and f"the other replicas cannot reach it: {reason}"
