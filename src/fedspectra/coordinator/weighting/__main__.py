"""The weighting process: `python -m fedspectra.coordinator.weighting SEGMENTS RELEASE`.

SEGMENTS is the directory that it reads.
It answers each request on stdin with one reply on stdout, and exits when stdin ends. It writes no
file and holds only a cache, so the replica may replace it at any time.
"""

import contextlib
import gc
import math
import os
import signal
import sys
from pathlib import Path

import msgspec

from fedspectra.coordinator.pipeline.publication import encode_contributors
from fedspectra.coordinator.rounds.records import Seal
from fedspectra.coordinator.storage.disk import SegmentReader
from fedspectra.coordinator.weighting import messages
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import Direction
from fedspectra.protocol.tensors import get_encoded_length
from fedspectra.protocol.wire import RELEASE, UpdateMetadata, decode_update_suffix, format_update_id
from fedspectra.system.forks import map_in_forks
from fedspectra.system.path_interning import disable_path_interning
from fedspectra.weighting import RoundWeigher, RoundWeights
from fedspectra.weighting.direction import DirectionMeter, DirectionReference
from fedspectra.weighting.weights import ScoredContribution

_COLLECTION_THRESHOLD = 5_000_000
"""Above the objects of a round, so that the cycle collector runs between rounds."""
_UPDATES_PER_FORK = 60
"""So many updates take as long to score as a fork does. The forks are serial, so the best number of
processes grows with the square root."""
_MAX_PROCESS_COUNT = min(len(os.sched_getaffinity(0)), 6)
_SCORES_DECODER = msgspec.json.Decoder(tuple[list[ScoredContribution], set[str]])


class _Round:
    """The updates of one round that have been added so far."""

    _weights: RoundWeights

    def __init__(self, segment_directory: Path, start: messages.StartRound) -> None:
        self.start = start
        self._segment_directory = segment_directory
        self._contributions: dict[ClientId, Contribution] = {}
        self._meters: dict[int, DirectionMeter] = {}
        self._weigher = RoundWeigher(
            start.parent_state, start.policy, start.parent_version, start.revoked_clients
        )

    def add_updates(
        self, updates: list[messages.PendingUpdate], references: dict[int, DirectionReference]
    ) -> set[str]:
        self._meters |= {version: DirectionMeter(each) for version, each in references.items()}
        count = max(min(math.isqrt(len(updates) // _UPDATES_PER_FORK), _MAX_PROCESS_COUNT), 1)
        shares, damaged_segments = [updates[start::count] for start in range(count)], set()
        for content in map_in_forks(self._score_updates, shares):
            scores, segments = _SCORES_DECODER.decode(content)
            self._contributions |= {each.client_id: each for each, _ in scores}
            self._weigher.add_scores(scores)
            damaged_segments |= segments
        return damaged_segments

    def _score_updates(self, updates: list[messages.PendingUpdate]) -> bytes:
        """Return the scores of `updates` or else their damaged segments, for `_SCORES_DECODER`."""
        contributions, damaged_segments = [], set()
        reader = SegmentReader(self._segment_directory, (update.segment for update in updates))
        with contextlib.closing(reader):
            for update in updates:
                if body := reader.read_update(update.segment, update.stored):
                    metadata = decode_update_suffix(body[(length := get_encoded_length(body)) :])
                    meter = self._meters.get(update.stored.base_version)
                    direction = meter.measure_update(memoryview(body)[:length]) if meter else None
                    contributions.append(_create_contribution(update, metadata, direction))
                else:
                    damaged_segments.add(update.segment)
        scores = [] if damaged_segments else self._weigher.score_contributions(contributions)
        return msgspec.json.encode((scores, damaged_segments))

    def weigh_updates(self, seal: Seal, rollback_version: int) -> dict[ClientId, float]:
        # An account count can have changed since its update was added.
        contributions = [
            each
            if each.account_count == (count := seal.account_counts[client_id])
            else msgspec.structs.replace(each, account_count=count)
            for client_id, each in sorted(self._contributions.items())
        ]
        absent_counts = [
            count for key, count in seal.account_counts.items() if key not in self._contributions
        ]
        self._weights = self._weigher.weigh_contributions(
            contributions, seal.accepted_baselines, absent_counts, rollback_version
        )
        return {
            each.client_id: each.weight * each.clip_factor for each in self._weights.contributors
        }

    def encode_weights(self) -> messages.EncodedWeights:
        contributors = encode_contributors(self._weights.contributors)
        return messages.EncodedWeights(contributors, self._weights.state)

    def create_successor(self) -> "_Round":
        """Return the round that follows if this one commits and no client is revoked."""
        start = msgspec.structs.replace(
            self.start,
            parent_state=self._weights.state,
            parent_version=self.start.parent_version + 1,
            revoked_clients=(),
        )
        return _Round(self._segment_directory, start)


def _create_contribution(
    update: messages.PendingUpdate, metadata: UpdateMetadata, direction: Direction | None
) -> Contribution:
    stored, report = update.stored, metadata.report
    return Contribution(
        client_id=stored.client_id,
        update_id=format_update_id(stored.client_id, stored.base_version),
        update_digest=stored.digest,
        base_version=stored.base_version,
        graph_version=metadata.graph_version,
        account_count=update.account_count,
        snapshot=report.snapshot,
        snapshot_id=report.snapshot_id,
        scores=report.scores,
        repaired_scores=report.repaired_scores,
        update_norm=stored.norm,
        validation=metadata.validation,
        evidence=report.evidence,
        feed=report.feed,
        release=report.release,
        counterparty_counts=report.counterparty_counts,
        ready_proposal=report.ready_proposal,
        set_aside_tables=report.set_aside_tables,
        holds_version=report.holds_version,
        has_faulty_columns=report.has_faulty_columns,
        direction=direction,
    )


def serve_requests(segment_directory: Path) -> None:
    """Answer requests until stdin ends."""
    decoder: msgspec.msgpack.Decoder[messages.Request] = msgspec.msgpack.Decoder(messages.Request)
    successor: _Round | None = None
    while prefix := sys.stdin.buffer.read(messages.LENGTH_PREFIX.size):
        match decoder.decode(sys.stdin.buffer.read(*messages.LENGTH_PREFIX.unpack(prefix))):
            case messages.StartRound() as start:
                if successor is None or successor.start != start:
                    successor = _Round(segment_directory, start)
                current, successor = successor, None
                _send_reply(None)
            case messages.AddUpdates(updates, references):
                _send_reply(current.add_updates(updates, references))
            case messages.WeighUpdates(seal, rollback_version):
                _send_reply(current.weigh_updates(seal, rollback_version))
            case messages.EncodeWeights():
                _send_reply(current.encode_weights())
                # This overlaps the commit and the downloads.
                successor = current.create_successor()
                gc.collect()


def _send_reply(reply: object) -> None:
    sys.stdout.buffer.writelines(messages.encode_frame(reply))
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    disable_path_interning()
    if sys.argv[2:] != [RELEASE]:
        sys.exit(f"release {RELEASE} was installed over the running replica. Restart the replica.")
    # Ctrl-C reaches the whole process group, and the replica then ends this process.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    serve_requests(Path(sys.argv[1]))
