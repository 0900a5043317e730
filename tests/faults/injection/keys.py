"""Key replacements through the operator's commands, with a fault in the middle."""

import asyncio
import contextlib
import re
import shutil
import sys
import time
from random import Random

from fedspectra.operator import OperatorClient
from fedspectra.operator.backup import write_backup
from fedspectra.operator.certificates import write_request
from fedspectra.pki.tls import create_client_context
from fedspectra.transport import ConnectionPool
from tests.faults import history
from tests.faults.cluster import Cluster
from tests.faults.injection.restores import choose_version_floor, run_restore
from tests.faults.injection.targets import OUTAGE_DURATION, kill_all, split_replicas
from tests.faults.observer import TIMEOUT, wait_until

KEY_KINDS = ("replica", "signing", "operator")
MAX_FAULT_DELAY = 1.0
"""After the publication. It covers saving the configuration and restarting etcd."""


class Replacement:
    """One replacement of a key of `kind`; for "replica", that of a random replica."""

    def __init__(self, kind: str, cluster: Cluster, random: Random) -> None:
        self.kind, self.cluster, self.replica = kind, cluster, random.choice(cluster.replicas)
        self.operator_kit = cluster.directory / "kits" / "operator"
        self._start = time.monotonic()
        self._replica_kit = self.replica.kit_directory
        self._old_kit, self._new_kit = cluster.directory / "old-kit", cluster.directory / "new-kit"
        for directory in (self._old_kit, self._new_kit):
            shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(
            self._replica_kit if kind == "replica" else self.operator_kit, self._old_kit
        )
        self._arguments = [f"replace-{kind}-key", self.operator_kit, f"--timeout={TIMEOUT}"]
        if kind == "replica":
            write_request(self._new_kit)
            request_path = self._new_kit / "request.pem"
            self._arguments += [self.replica.name, request_path, f"--output={self._new_kit}"]
        if kind != "operator":
            self._arguments.append("--force")

    async def start_command(self) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "fedspectra", *self._arguments),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )

    async def run_command(self, *options: str) -> None:
        self._arguments += options
        process = await self.start_command()
        output, _ = await process.communicate()
        assert process.returncode == 0, output

    async def install_kit(self) -> None:
        """Restart the replica with its new kit, if the command has written one."""
        if (self._new_kit / "kit.json").exists():
            await self.replica.kill()
            shutil.rmtree(self._replica_kit)
            shutil.copytree(self._new_kit, self._replica_kit)
            await self.replica.start()

    async def finish(self) -> None:
        """Recover the cluster, and record the signing keys that the audit log has gained."""
        end = time.monotonic()
        await self.install_kit()
        await self.cluster.recover_replicas()
        events = await asyncio.to_thread(
            list, history.read_events(self.cluster.directory / "history")
        )
        known_keys = {each.verification_key for each in events if type(each) is history.SigningKey}
        async with OperatorClient(self.operator_kit, TIMEOUT) as operator:
            details = "\n".join(record.detail for record in await operator.get_audit_log())
        keys = re.findall(r"verification key (\S+), after version (\d+)", details)
        new_keys = [(key, int(version)) for key, version in keys if key not in known_keys]
        keeps_signing_key = self.kind == "operator" or "--keep-signing-key" in self._arguments
        assert bool(new_keys) != keeps_signing_key
        for key, version in new_keys:
            self.cluster.history.write_event(history.SigningKey(key, version, self._start, end))
        await self.wait_for_refusal()
        await self.cluster.wait_for_contributions()

    async def wait_for_refusal(self) -> None:
        """Wait until every replica refuses the previous TLS key."""
        context = create_client_context(self._old_kit)
        for address in () if self.kind == "signing" else self.cluster.addresses:
            async with ConnectionPool(address.host, address.port, context) as pool:

                async def is_refused(pool=pool) -> bool:
                    reply = await pool.send_request("GET", "/healthz", inactivity_timeout=TIMEOUT)
                    return reply.status == 403

                await wait_until(f"{address.name} refuses the old key", is_refused)


async def crash_in_replacement(kind: str, cluster: Cluster, random: Random) -> None:
    """Kill the publishing replica and the command, then all replicas; repeat the command."""
    replacement = Replacement(kind, cluster, random)
    failpoint = {"step": "publish_configuration", "moment": random.choice(["before", "after"])}
    for replica in cluster.replicas:
        replica.failpoint_reached.clear()
        replica.send_command("arm_failpoint", **failpoint, action="crash")
    process = await replacement.start_command()
    await wait_until(
        f"a replica reaches {failpoint}",
        lambda: any(replica.failpoint_reached.is_set() for replica in cluster.replicas),
    )
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()
    await asyncio.sleep(random.uniform(0, MAX_FAULT_DELAY))
    await kill_all(cluster.replicas)
    for replica in cluster.replicas:
        await replica.start()
    await replacement.install_kit()
    await replacement.run_command()
    await replacement.finish()


async def partition_in_replacement(kind: str, cluster: Cluster, random: Random) -> None:
    """Cut off a minority while the command runs, and then every replica from every other."""
    replacement = Replacement(kind, cluster, random)
    command = asyncio.create_task(replacement.run_command())

    async def isolate_replicas(replicas) -> None:
        await asyncio.sleep(random.uniform(0, MAX_FAULT_DELAY))
        for inside in replicas:
            for outside in set(cluster.replicas) - {inside}:
                links = [(inside.name, outside.name), (outside.name, inside.name)]
                cluster.network.block_links(links)

    await isolate_replicas(split_replicas(cluster, random)[0])
    await asyncio.wait([command], timeout=2 * OUTAGE_DURATION)
    await isolate_replicas(cluster.replicas)
    await asyncio.sleep(OUTAGE_DURATION)
    cluster.network.unblock_links()
    await command
    await replacement.finish()


async def miss_replacement(kind: str, cluster: Cluster, random: Random) -> None:
    """Replace the key while a minority of the replicas and some banks are down."""
    replacement = Replacement(kind, cluster, random)
    await kill_all([*split_replicas(cluster, random)[0], random.choice(cluster.loads)])
    await replacement.run_command()
    await replacement.finish()


async def restore_before_replacement(kind: str, cluster: Cluster, random: Random) -> None:
    """Lose every disk, and restore a backup that was taken before the key was replaced."""
    replacement = Replacement(kind, cluster, random)
    kept_version, directory = cluster.observer.latest_version, cluster.directory / "backup"
    async with OperatorClient(replacement.operator_kit, TIMEOUT) as operator:
        await write_backup(operator, directory)
    await replacement.run_command()
    await replacement.finish()
    await asyncio.gather(*(replica.destroy() for replica in cluster.replicas))
    replica, floor = random.choice(cluster.replicas), await choose_version_floor(cluster, random)
    await run_restore(cluster, replica, floor, kept_version, f"--backup={directory}")
    await replacement.wait_for_refusal()


KEY_FAULTS = (
    crash_in_replacement,
    partition_in_replacement,
    miss_replacement,
    restore_before_replacement,
)
