"""Deliberate coordinator bugs, each of which the checker must catch."""

import msgspec

from fedspectra.coordinator.pipeline.publication import encode_contributors
from fedspectra.protocol.manifest import Contributor


def start_without_admission(can_start):
    return lambda *arguments: True


def skip_blob_verification(read_blob):
    def read_unverified_blob(disk, digest):
        path = disk._blob_directory / digest
        return path.read_bytes() if path.exists() else None

    return read_unverified_blob


def forget_high_water_mark(decide_admission):
    return lambda state, latest, *arguments: decide_admission(state, None, *arguments)


def merge_half_of_the_updates(split_into_blocks):
    return lambda client_ids: split_into_blocks(client_ids[: len(client_ids) // 2])


def round_quorum_share(has_quorum):
    return lambda state, percent: (
        round(100 * state.reported_account_count / state.enrolled_account_count) >= percent
    )


def skip_graph_version_check(check_graph_version):
    return lambda metadata: None


def publish_skewed_weights(encode_weights):
    async def encode_skewed_weights(process, *arguments):
        weights = await encode_weights(process, *arguments)
        entries = msgspec.json.decode(weights.contributors.content, type=list[Contributor])
        shares = [entry.weight * rank for rank, entry in enumerate(entries, start=1)]
        entries = [
            msgspec.structs.replace(entry, weight=share / sum(shares))
            for entry, share in zip(entries, shares, strict=True)
        ]
        return msgspec.structs.replace(weights, contributors=encode_contributors(entries))

    return encode_skewed_weights


SEEDED_BUGS = {
    create_bug.__name__: ("fedspectra." + target, create_bug)
    for target, create_bug in [
        ("coordinator.etcd.decisions:can_start", start_without_admission),
        ("coordinator.storage.disk:DiskStore.read_blob", skip_blob_verification),
        ("coordinator.rounds.admission:decide_admission", forget_high_water_mark),
        ("coordinator.pipeline.aggregation:split_into_blocks", merge_half_of_the_updates),
        ("coordinator.rounds.sealing:has_quorum", round_quorum_share),
        ("coordinator.pipeline.validation:check_graph_version", skip_graph_version_check),
        ("coordinator.weighting.process:WeightingProcess.encode_weights", publish_skewed_weights),
    ]
}
"""Name to the arguments of `replace_function`."""
