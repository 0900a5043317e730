"""Rounds of a real cluster whose updates have the scores of reconciling banks."""

import asyncio
import dataclasses

import msgspec

from tests.support.coordinator.cluster import create_update
from tests.support.reconciliation import Network, Rounds


def create_network():
    network = Network((1,) * 6)
    network.scale_rows(2, 0.8, 6)
    network.rounds = Rounds(network)
    return network


async def run_steps(cluster, network, manifests, count, skipped_version_count=0):
    """Run `count` more rounds, in which every bank sends its update twice."""
    for step in range(len(manifests), len(manifests) + count):
        submissions, version = [], step + skipped_version_count
        entries = {each.client_id: each for each in manifests[-1].contributors} if step else {}
        counts = {name: network.create_counts(i, step) for i, name in enumerate(network.ids)}
        for name, findings in network.rounds.exchange_counts(counts, entries).items():
            update = create_update()
            report = msgspec.structs.replace(
                update.report,
                snapshot=step + 1,
                evidence=findings.evidence,
                counterparty_counts=findings.counterparty_counts,
            )
            update = dataclasses.replace(update, report=report)
            submissions += [cluster.submit(name, version, update) for _ in range(2)]
        await asyncio.gather(*submissions)
        manifests.append(await cluster.wait_for_manifest(version + 1))
