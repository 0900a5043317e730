"""The replicas' part in a change of the replicas: copying the files, then changing etcd."""

import asyncio
import contextlib

from fedspectra.coordinator.etcd import membership
from fedspectra.coordinator.etcd.member_rule import can_remove_members, has_copied_files
from fedspectra.coordinator.replica import Replica
from fedspectra.protocol.configuration import ChangeProgress, Configuration, ReplicaProgress
from fedspectra.protocol.errors import UnavailableError
from fedspectra.transport.progress import fetch_progress

_SAVE_TIMEOUT = 30.0


async def advance_change(replica: Replica, configuration: Configuration) -> ChangeProgress:
    """Take the current phase of `configuration.change` as far as it can go now.

    Under `configuration`, new files already go to a majority of the resulting replicas. The phase
    ends when such a majority also has every earlier file, and etcd has exactly those members.
    """
    reports = await _collect_progress(replica)
    gateway, sequence = replica.member.gateway, configuration.sequence
    synchronized_names = {
        name for name in reports if reports[name].synchronized_sequence >= sequence
    }
    if not has_copied_files(configuration, synchronized_names):
        names = set(configuration.names) - synchronized_names - {configuration.leaving_name}
        reasons = [_describe_delay(name, reports.get(name)) for name in sorted(names)]
        return ChangeProgress(waiting_reason="; ".join(reasons))
    peer_urls = {each.peer_url for each in await membership.list_members(gateway)}
    if configuration.leaving_name in reports and peer_urls - configuration.remaining_peer_urls:
        # Its disk may become the source of a restore, and cannot follow etcd after the removal.
        with contextlib.suppress(TimeoutError):  # A concurrent request has removed its member.
            async with asyncio.timeout(_SAVE_TIMEOUT):
                await replica.checkpoints.request_latest_save(configuration.leaving_name)
    members = await membership.list_members(gateway)
    await replica.metadata.write_barrier()
    if replica.config.configuration.current.sequence != sequence:
        # After a pause of this process, `members` may include those of later changes.
        return ChangeProgress(waiting_reason="the configuration has changed")
    obsolete_urls = {each.peer_url for each in members} - configuration.remaining_peer_urls
    saved_count = sum(each.saved_sequence >= sequence for each in reports.values())
    obsolete = [each for each in members if each.peer_url in obsolete_urls]
    if not can_remove_members(obsolete, saved_count, replica.config.majority):
        return ChangeProgress(waiting_reason="too few replicas have saved the configuration")
    await membership.remove_members(gateway, members, obsolete_urls, configuration.copy_count)
    position = await membership.commit_position(gateway)
    epoch = (await replica.member.read_status()).epoch
    return ChangeProgress(membership_position=(epoch, *position))


async def list_ready_replicas(replica: Replica) -> list[str]:
    """Return the names of the replicas that take part in the rounds, and confirm that now.

    A heartbeat alone outlasts its sender's exit and the revocation of its key.
    """
    await replica.metadata.write_barrier()
    reports, health = await _collect_progress(replica), replica.health
    store = replica.config.configuration
    return [
        address.name
        for address in store.current.replicas
        if (report := reports.get(address.name))
        and (report.address, report.waiting_reason) == (address, None)
        and report.key_digest not in store.get_refused_server_digests()
        and (health.is_healthy(address.name) or health.get_slow_cause(address.name))
    ]


async def _collect_progress(replica: Replica) -> dict[str, ReplicaProgress]:
    """Return the progress of each replica that answers, by name."""
    reports = {replica.config.name: replica.describe_progress()}
    async with contextlib.aclosing(replica.config.create_peer_pools()) as pools:

        async def collect_report(name: str) -> None:
            with contextlib.suppress(UnavailableError):
                reports[name] = await fetch_progress(pools[name])

        await asyncio.gather(*map(collect_report, pools))
    return reports


def _describe_delay(name: str, report: ReplicaProgress | None) -> str:
    if report is None:
        return f"{name} does not answer"
    return report.waiting_reason or f"{name} is copying files"
