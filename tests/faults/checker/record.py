"""A history, parsed into what the clients were told."""

import functools
import itertools
import math
import re
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy

from tests.faults import history
from tests.faults.history import Exchange

_VERSION_PATH = re.compile(r"/v1/versions/(\w+)/(header|manifest|model|bundle)")


class Violation(NamedTuple):
    promise: str
    message: str


class VersionRead(NamedTuple):
    """A reply that says which digests the parts of `version` have."""

    version: int
    digests: dict[str, str]
    exchange: Exchange


class Payload(NamedTuple):
    """The body of an update."""

    tensors: dict[str, np.ndarray]
    metadata: dict
    totals: bytes


def flatten_tensors(tensors: dict[str, np.ndarray]) -> np.ndarray:
    return np.concatenate([tensors[name].ravel() for name in sorted(tensors)]).astype(np.float64)


class Record:
    def __init__(self, directory: Path) -> None:
        self.events: dict[type, list] = defaultdict(list)
        for event in history.read_events(directory):
            self.events[type(event)].append(event)
        self._contents = {each.digest: each.compressed for each in self.events.pop(history.Content)}
        (self.genesis,) = self.events[history.Genesis]
        (self.final_read,) = self.events[history.FinalRead]
        self.rollbacks = {
            each.version: each.source_version for each in self.events[history.Rollback]
        }
        self.policy_changes = {
            each.version: each.policy for each in self.events[history.PolicyChange]
        }
        self.model_changes = {each.version: each for each in self.events[history.ModelChange]}
        for version, change in self.model_changes.items():
            self.policy_changes[change.proposed_version] = {}
            self.rollbacks[version] = (
                version if change.source_version is None else change.source_version
            )
        self.amendments = self.rollbacks.keys() | self.policy_changes.keys()
        self.clients = self.genesis.account_counts.keys() | {
            each.client for each in self.events[history.EnrollmentChange]
        }
        self.restores = {each.version: each for each in self.events[history.Restore]}
        self.exchanges: list[Exchange] = sorted(self.events[Exchange], key=lambda each: each.end)
        self.submissions: dict[str, history.Submission] = {}
        """The first submission of each body."""
        for submission in sorted(self.events[history.Submission], key=lambda each: each.time):
            self.submissions.setdefault(submission.body, submission)
        self.version_reads = list(filter(None, map(self._parse_version_read, self.exchanges)))
        self.first_seen_at: dict[int, float] = {}
        self.digests: dict[tuple[int, str], str] = {}
        """The first content that was served for each version and part."""
        for version, digests, exchange in self.version_reads:
            self.first_seen_at.setdefault(version, exchange.end)
            for part, digest in digests.items():
                if digest in self._contents:
                    self.digests.setdefault((version, part), digest)
        self._add_skips()

    def _add_skips(self) -> None:
        """Treat each skip to the floor as a restore that may lose nothing, at any time."""
        self._kept_rounds: dict[int, int] = {}
        versions = {digest: key[0] for key, digest in self.digests.items() if key[1] == "manifest"}
        for digest, version in sorted(versions.items(), key=lambda item: item[1]):
            if version in (0, *self.restores) or b'"restore"' not in self.read_content(digest):
                continue
            manifest = self.read_json(digest)
            if (parent := versions.get(manifest["parent_digest"])) is not None:
                if manifest["round"] != version:
                    self._kept_rounds[version] = self.get_round(parent)
                self.restores[version] = history.Restore(parent, version, parent, -math.inf)

    def read_content(self, digest: str) -> bytes:
        return zlib.decompress(self._contents[digest])

    def read_json(self, digest: str) -> dict:
        return msgspec.json.decode(self.read_content(digest))

    def read_tensors(self, digest: str) -> dict[str, np.ndarray]:
        return safetensors.numpy.load(self.read_content(digest))

    def read_payload(self, digest: str) -> Payload:
        """Split a body into its safetensors file, the JSON after it, and the control totals."""
        body = self.read_content(digest)
        data_start = 8 + int.from_bytes(body[:8], "little")
        header = msgspec.json.decode(body[8:data_start])
        data_end = data_start + max(tensor["data_offsets"][1] for tensor in header.values())
        metadata, _, totals = body[data_end:].partition(b"\0")
        return Payload(
            safetensors.numpy.load(body[:data_end]), msgspec.json.decode(metadata), totals
        )

    @functools.cached_property
    def versions(self) -> list[int]:
        """The unbroken chain of the versions whose manifest and model were read."""
        versions = []
        for version in self.iter_kept_numbers():
            if not all((version, part) in self.digests for part in ("manifest", "model")):
                break
            versions.append(version)
        return versions

    def iter_kept_numbers(self) -> Iterator[int]:
        """Yield, without end, the version numbers that no restore has dropped or skipped."""
        version = 0
        while True:
            yield version
            version += 1
            while self.is_lost(version):
                version = min(each for each in self.restores if each > version)

    def is_lost(self, version: int, time: float = math.inf) -> bool:
        """Return whether a restore before `time` has dropped or skipped `version`."""
        return any(
            each.source_version < version < each.version and each.time < time
            for each in self.restores.values()
        )

    def is_lost_round(self, round_number: int, time: float) -> bool:
        """Return whether a restore after `time` dropped the round, with its accepted updates."""
        return any(
            round_number > self.get_round(each.source_version) and time < each.time
            for each in self.restores.values()
        )

    def get_origin(self, version: int) -> str:
        if version in self.restores:
            return "restore"
        if version in self.model_changes and self.model_changes[version].source_version is None:
            return "model_change"
        return "rollback" if version in self.amendments else "training"

    def list_commit_times(self) -> list[float]:
        """Return when each version from 1 on, or a later one, was first served under load."""
        times = [self.first_seen_at[version] for version in self.versions[:0:-1]]
        return [time for time in itertools.accumulate(times, min) if time < self.final_read.time][
            ::-1
        ]

    def iter_manifests(self) -> Iterator[dict]:
        """Yield the manifests of the trained versions. They are too large to keep."""
        for version in self.versions[1:]:
            if self.get_origin(version) == "training":
                yield self.read_json(self.digests[version, "manifest"])

    def count_entries(self) -> dict[str, int]:
        """Return how many updates counted, and how many of them exercised each feature."""
        counts: Counter[str] = Counter()
        for manifest in self.iter_manifests():
            for entry in manifest["contributors"]:
                counts.update(["all", *entry.get("evidence", ())])
                counts.update(name for name in ("flagged", "repaired_scores") if entry[name])
        return counts

    def get_round(self, version: int) -> int:
        """Return the round of `version`. An amendment is no round; a restore's is its version."""
        restore = max((each for each in self.restores if each <= version), default=0)
        first_round = self._kept_rounds.get(restore, restore)
        return (
            first_round
            + version
            - restore
            - sum(restore < each <= version for each in self.amendments)
        )

    def _parse_version_read(self, exchange: Exchange) -> VersionRead | None:
        if exchange.status != 200 or not (match := _VERSION_PATH.match(exchange.path)):
            return None
        requested, part = match.groups()
        if part in ("manifest", "model"):
            return VersionRead(int(requested), {part: exchange.reply}, exchange)
        content = self.read_content(exchange.reply)
        if part == "bundle":
            content = msgspec.json.decode(content)["signed_header"]["header"].encode()
        header = msgspec.json.decode(content)
        digests = {
            "header": history.compute_digest(content),
            "manifest": header["manifest_digest"],
            "model": exchange.model or header["model_digest"],
        }
        return VersionRead(
            int(requested) if requested.isdigit() else header["version"], digests, exchange
        )
