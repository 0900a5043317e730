"""Checks that a sequence of versions is the one that the published scores imply."""

import gc
import math
import multiprocessing
import os
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any, Self

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.detection.digest import PARAMETERS_DIGEST
from fedspectra.detection.encoding import create_initial_state
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import FedspectraError, VerificationError
from fedspectra.protocol.manifest import (
    MANIFEST_FORMAT_VERSION,
    WEIGHTING_RULES,
    Contribution,
    Manifest,
)
from fedspectra.protocol.policy import MIN_QUORUM_PERCENT, is_quorum_share
from fedspectra.protocol.wire import decode_message, format_update_id
from fedspectra.weighting.earlier_rules import EarlierRulesChecker
from fedspectra.weighting.weights import RoundWeights, weigh_round

RELATIVE_TOLERANCE = 1e-9
"""Allowed difference of a recomputed number, since `exp` may round differently on another CPU."""
_WORKER_COUNT = min(len(os.sched_getaffinity(0)), 24)
_MIN_PARALLEL_WEIGHT_COUNT = 20_000
"""Fewer weights take less time than starting the processes."""
_MAX_PENDING_WEIGHT_COUNT = 120_000
"""Bounds the workers' memory in a large consortium."""
_COLLECTION_THRESHOLD = 1_000_000
"""Above the objects of a version of 400 banks, which reference counting frees."""


class _EntryOutline(msgspec.Struct, gc=False):
    client_id: ClientId
    update_id: str
    base_version: int
    account_count: int
    ready_proposal: int | None = None


class _ManifestOutline(Manifest, frozen=True, kw_only=True):
    """Suffices for every check but that of the weights, and decodes several times as fast."""

    contributors: tuple[_EntryOutline, ...]  # type: ignore[assignment]


def decode_manifest(version: int, content: bytes, result: type[Manifest] = Manifest) -> Manifest:
    """Return the manifest of `version` as the type `result`, or raise `VerificationError`."""
    try:
        manifest = decode_message(content, result)
    except FedspectraError as error:
        raise VerificationError(f"version {version}: {error}") from error
    if manifest.version != version or not 1 <= manifest.format_version <= MANIFEST_FORMAT_VERSION:
        raise VerificationError(
            f"version {version}: the manifest has version {manifest.version} and format_version "
            f"{manifest.format_version}, expected {version} and at most {MANIFEST_FORMAT_VERSION}"
        )
    return manifest


class ChainVerifier:
    """Verifies versions in increasing order.

    If the first version is not version 0, its weights are taken on trust, and the rest are
    recomputed from it. In a `with` block, `verify_content` recomputes a long chain's weights on all
    cores, and may then raise a version's error as late as the end of the block.
    """

    def __init__(self) -> None:
        self.version_count = 0
        self.weight_count = 0
        self.head_digest: Digest | None = None
        """Digest of the last verified manifest, which commits to all earlier ones."""
        self.earlier_versions = range(0)
        """The versions under earlier rules, whose suspicions were not recomputed."""
        self.earlier_rules: set[int] = set()
        """The `weighting_rules` of those versions."""
        self._earlier_rules = EarlierRulesChecker()
        self._parent: Manifest | None = None
        self.gap_ends: list[int] = []
        """The versions whose parents are lost, so that only their digests were checked."""
        self._parent_state = create_initial_state()
        self._base_versions: dict[ClientId, int] = {}
        self._model_digests: set[Digest] | None = set()
        """Of all earlier versions, or None if the first verified version is not version 0."""
        self._pool: ProcessPoolExecutor | None = None
        self._pending: deque[Future[None]] = deque()

    def __enter__(self) -> Self:
        context = multiprocessing.get_context("spawn")
        self._pool = ProcessPoolExecutor(
            _WORKER_COUNT, context, gc.set_threshold, (_COLLECTION_THRESHOLD,)
        )
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        assert self._pool is not None
        try:
            while self._pending and error_type in (None, VerificationError):
                self._pending.popleft().result()  # An earlier version's error takes precedence.
        finally:
            self._pool.shutdown(cancel_futures=True)
            self._pool = None

    def skip_lost_versions(self, next_version: int) -> None:
        """Treat `next_version`, whose parent is lost, like the first version of a partial chain."""
        self.gap_ends.append(next_version)
        self._parent = None

    def verify_content(
        self, version: int, content: bytes, digest: Digest, model: bytes, state: bytes
    ) -> None:
        """Like `verify_version`, for the manifest of `version` that `content` encodes."""
        parent, parent_state = self._parent, self._parent_state
        if self._pool and parent and self.weight_count >= _MIN_PARALLEL_WEIGHT_COUNT:
            outline = decode_manifest(version, content, _ManifestOutline)
            if outline.origin == "training" and outline.weighting_rules == WEIGHTING_RULES:
                self.verify_version(outline, digest, model, state)
                arguments = version, content, state, parent.version, parent_state
                self._pending.append(self._pool.submit(_verify_weights, *arguments))
                return
        self.verify_version(decode_manifest(version, content), digest, model, state)

    def verify_version(
        self, manifest: Manifest, digest: Digest, model: bytes, state: bytes
    ) -> None:
        """Raise `VerificationError` unless `manifest`, whose file has `digest`, is the next one."""
        _raise_problem(manifest.version, self._find_problems(manifest, model, state))
        count = len(manifest.contributors)
        max_count = min(2 * _WORKER_COUNT, _MAX_PENDING_WEIGHT_COUNT // max(count, 1))
        while len(self._pending) > max_count:
            self._pending[0].result()  # After an error, `__exit__` raises the same one first.
            self._pending.popleft()
        if self._parent is None and manifest.version > 0:
            self._model_digests = None
        if self._model_digests is not None:
            self._model_digests.add(manifest.model_digest)
        self._parent, self._parent_state, self.head_digest = manifest, state, digest
        self._base_versions |= {each.client_id: each.base_version for each in manifest.contributors}
        self.version_count += 1
        self.weight_count += count

    def _find_problems(self, manifest: Manifest, model: bytes, state: bytes) -> Iterator[str]:
        for name, content in (("model_digest", model), ("detector_state_digest", state)):
            if (digest := compute_digest(content)) != getattr(manifest, name):
                yield f"{name} is {getattr(manifest, name)}, but the file's digest is {digest}"
        parent = self._parent
        if parent is None and manifest.version > 0:
            return
        if manifest.parent_digest != self.head_digest:
            yield (
                f"parent_digest is {manifest.parent_digest}, but the manifest of version "
                f"{parent.version if parent else None} has the digest {self.head_digest}; "
                "one of the two was changed"
            )
        if parent and manifest.origin != "restore" and manifest.version != parent.version + 1:
            yield f"it follows version {parent.version}, but only a restore may skip versions"
        first_rules = parent.weighting_rules if parent else 1
        if not first_rules <= manifest.weighting_rules <= WEIGHTING_RULES:
            yield (
                f"weighting_rules is {manifest.weighting_rules}, expected {first_rules} to "
                f"{WEIGHTING_RULES}. Verify later rules with the release that wrote them"
            )
        is_current = manifest.weighting_rules == WEIGHTING_RULES
        if is_current and manifest.parameters_digest != PARAMETERS_DIGEST:
            yield (
                f"parameters_digest is {manifest.parameters_digest}, but this program's detector "
                f"has {PARAMETERS_DIGEST}. Verify with the program that wrote the version"
            )
        if parent and manifest.origin == "training":
            yield from _check_quorum(manifest)
            yield from self._check_exactly_once(manifest, parent)
            if isinstance(manifest, _ManifestOutline):
                pass  # A worker decodes all of it, and checks the weights.
            elif is_current:
                yield from _check_weights(manifest, state, parent.version, self._parent_state)
            elif manifest.policy.weighting.aggregation != "fidelity":
                yield from _check_earlier_baseline(manifest, state, parent, self._parent_state)
            else:
                yield from self._earlier_rules.find_problems(manifest, state, self._parent_state)
                self.earlier_rules.add(manifest.weighting_rules)
                first_version = self.earlier_versions.start or manifest.version
                self.earlier_versions = range(first_version, manifest.version + 1)
        elif manifest.contributors or ((parent or is_current) and state != self._parent_state):
            yield f"origin {manifest.origin} allows no contributors and no new detector state"
        if (manifest.origin == "initial") != (parent is None):
            yield f"origin is {manifest.origin}, but version 0 and no other is initial"
        if parent:
            yield from self._check_inheritance(manifest, parent)

    def _check_inheritance(self, manifest: Manifest, parent: Manifest) -> Iterator[str]:
        """Only training creates a model, and only the operator's amendment changes the policy."""
        policy, is_amendment = manifest.policy, manifest.origin == "rollback"
        if manifest.lineage and parent.lineage:
            actual, expected = manifest.lineage.rollback_version, parent.lineage.rollback_version
            if actual != expected and not (is_amendment and actual == manifest.version):
                yield f"rollback_version is {actual}, expected the parent's {expected}"
        if manifest.origin == "model_change":
            yield from _check_model_change(manifest, parent)
            return
        if is_amendment and policy.model != parent.policy.model:  # A rollback to another model.
            parent = replace(
                parent, policy=replace(parent.policy, model=policy.model, proposal=UNSET)
            )
        if manifest.policy != parent.policy and not is_amendment:
            yield f"origin {manifest.origin} allows no other policy than the parent's"
        if manifest.origin == "training" or manifest.model_digest == parent.model_digest:
            return
        if not is_amendment or manifest.policy != parent.policy:
            yield "a restore or a change of the policy allows no other model than the parent's"
        if self._model_digests is not None and manifest.model_digest not in self._model_digests:
            yield f"it is a rollback to model {manifest.model_digest}, which no earlier version has"

    def _check_exactly_once(self, manifest: Manifest, parent: Manifest) -> Iterator[str]:
        if manifest.round <= parent.round:
            yield f"round {manifest.round} does not follow the parent's round {parent.round}"
        client_ids = set()
        for each in manifest.contributors:
            if each.client_id in client_ids:
                yield f"{each.client_id} contributes twice"
            client_ids.add(each.client_id)
            if each.update_id != (expected := format_update_id(each.client_id, each.base_version)):
                yield f"{each.client_id} has update_id {each.update_id!r}, expected {expected!r}"
            if each.base_version <= self._base_versions.get(each.client_id, -1):
                yield f"update {each.update_id}, or a later one, already counted in a past round"
            if each.base_version > parent.version:
                yield f"update {each.update_id} has a base_version after the parent version"


def _raise_problem(version: int, problems: Iterator[str]) -> None:
    try:
        problem = next(problems, None)
    except (FedspectraError, ArithmeticError, ValueError) as error:
        problem = f"the weights cannot be recomputed: {error}"
    if problem:
        raise VerificationError(f"version {version}: {problem}")


def _verify_weights(
    version: int, content: bytes, state: bytes, parent_version: int, parent_state: bytes
) -> None:
    manifest = decode_manifest(version, content)
    _raise_problem(manifest.version, _check_weights(manifest, state, parent_version, parent_state))


def _check_model_change(manifest: Manifest, parent: Manifest) -> Iterator[str]:
    proposal = parent.policy.proposal
    if not proposal or manifest.policy != replace(
        parent.policy, model=proposal.model, proposal=UNSET
    ):
        yield "origin model_change allows no other policy than the one that its parent proposes"
    elif parent.origin == "training":  # A skip to a version floor may come between the two.
        ready = (each for each in parent.contributors if each.ready_proposal == proposal.version)
        ready_count, enrolled = (
            sum(each.account_count for each in ready),
            parent.enrolled_account_count,
        )
        if not is_quorum_share(ready_count, enrolled, parent.policy.rounds.quorum_percent):
            yield f"the banks that are ready for it hold {ready_count} of {enrolled} accounts"


def _check_quorum(manifest: Manifest) -> Iterator[str]:
    reported = sum(each.account_count for each in manifest.contributors)
    enrolled, percent = manifest.enrolled_account_count, manifest.policy.rounds.quorum_percent
    if reported > enrolled or not is_quorum_share(reported, enrolled, percent):
        yield (
            f"the contributors hold {reported} of {enrolled} enrolled accounts; "
            f"the quorum needs {max(percent, MIN_QUORUM_PERCENT)}% to 100%"
        )
    if manifest.weighting_rules == 1:
        return
    count, absent = len(manifest.contributors), manifest.absent_account_counts
    if reported + sum(absent) != enrolled or min(absent, default=1) < 1:
        yield f"absent_account_counts does not list the other {enrolled - reported} accounts"
    if absent and count < (minimum := manifest.policy.rounds.min_contributors):
        yield f"it has {count} contributors of {count + len(absent)}; min_contributors is {minimum}"


def recompute_round(manifest: Manifest, parent_version: int, parent_state: bytes) -> RoundWeights:
    """Return the weights and the detector state that the scores in `manifest` give."""
    contributions = [
        Contribution(**{name: getattr(each, name) for name in Contribution.__struct_fields__})
        for each in manifest.contributors
    ]
    return weigh_round(
        contributions,
        parent_state,
        manifest.policy,
        parent_version,
        manifest.accepted_baselines,
        manifest.revoked_clients,
        manifest.absent_account_counts,
        manifest.lineage.rollback_version if manifest.lineage else 0,
    )


def _check_weights(
    manifest: Manifest, state: bytes, parent_version: int, parent_state: bytes
) -> Iterator[str]:
    recomputed = recompute_round(manifest, parent_version, parent_state)
    for published, expected in zip(manifest.contributors, recomputed.contributors, strict=True):
        if published == expected:
            continue
        expected_fields = msgspec.to_builtins(expected)
        for name, value in msgspec.to_builtins(published).items():
            if not _is_close(value, expected_fields[name]):
                yield (
                    f"{published.client_id} has {name} {value}, "
                    f"but the published scores give {expected_fields[name]}"
                )
    if state != recomputed.state:
        yield "the detector state differs from the one that the published scores give"


def _check_earlier_baseline(
    manifest: Manifest, state: bytes, parent: Manifest, parent_state: bytes
) -> Iterator[str]:
    """Check a `fedavg` or `fedsdr` version of earlier rules, which had the same weights."""
    has_state = manifest.weighting_rules >= 3
    if not has_state:
        manifest = replace(manifest, accepted_baselines=(), revoked_clients=())
    used_state = parent_state if has_state else create_initial_state()
    # The recomputed state has the present format, so only its entries can be compared.
    recomputed = recompute_round(manifest, parent.version, used_state).state
    yield from _check_weights(manifest, recomputed, parent.version, used_state)
    if state != parent_state and not (manifest.accepted_baselines or manifest.revoked_clients):
        yield "the detector state differs from the parent's"


def _is_close(first: Any, second: Any) -> bool:
    if isinstance(first, float) and isinstance(second, float):
        return math.isclose(first, second, rel_tol=RELATIVE_TOLERANCE)
    if isinstance(first, dict) and isinstance(second, dict) and first.keys() == second.keys():
        return all(_is_close(first[key], second[key]) for key in first)
    return bool(first == second)
