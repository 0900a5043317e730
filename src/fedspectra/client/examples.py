"""The bank's store of training examples, under the incidents that the consortium has recorded."""

import logging
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples, ExampleSettings, ExampleStore, advance_examples
from fedspectra.learning.examples.corrections import record_corrections
from fedspectra.learning.examples.eviction import Interval
from fedspectra.learning.examples.migration import collect_aliases, migrate_keys
from fedspectra.learning.window import DAY_SECONDS
from fedspectra.protocol.evidence import FeedStatus
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables.erasures import load_erasures

logger = logging.getLogger(__name__)

_HARMLESS_KINDS = ("stale", "labels", "update")
"""Late rows are not wrong, examples follow corrected labels by themselves, and have no update."""
_TIME_RESOLUTION = 300
"""Seconds to which an incident's times are rounded."""
_MAX_ACCEPTED_COUNT = 16


def open_example_store(state_directory: Path) -> ExampleStore:
    """Return the store of the bank whose state is in `state_directory`, without writing."""
    return ExampleStore(state_directory / "examples", partial(load_erasures, state_directory))


def record_examples(
    store: ExampleStore,
    snapshot: Graph,
    previous: Graph | None,
    model_version: ModelVersion,
    settings: ExampleSettings | None,
    load_feed: Callable[[Graph], FeedStatus | None],
    version_time: float | None,
) -> Examples:
    """Advance `store` from the snapshot `previous`, if it is available, to `snapshot`.

    Only a fixed incident deletes examples, because an operator may still accept an open or revoked
    one. They cannot be rebuilt, so without an onset it deletes only those of its flagged snapshots.
    It keeps those of the snapshots whose feed, which `load_feed` returns, shows it as corrected.
    `version_time` is the result of `read_version_time`.
    """
    model = model_version.policy.model

    def advance_store(stored: Examples | None) -> Examples:
        if stored is None and snapshot.snapshot > 1:
            logger.warning(
                "%s has no training examples. Refilling it from the current window; fraud whose "
                "transfers have expired is missing unless you restore a backup.",
                store.directory,
            )
        if stored and stored.origin and stored.origin.previous_snapshot_id == snapshot.snapshot_id:
            return stored  # A killed process has recorded the next snapshot already.
        stored = migrate_keys(stored or Examples(), snapshot, previous)
        snapshot_ids = snapshot.snapshot_id, previous and previous.snapshot_id
        is_continued = stored.origin is None or stored.origin.snapshot_id in snapshot_ids
        stored = _record_faulty_snapshots(stored, model_version, is_continued=is_continued)
        accepted = stored.origin.accepted_incidents if stored.origin else ()
        fixed = _list_fixed_incidents(model_version, accepted)
        closed = [
            (incident.started_at, incident.ended_at)
            for incident in fixed
            if incident.started_at is not None and incident.ended_at is not None
        ]
        examples = _remove_faulty_snapshots(stored, fixed)
        if count := stored.count_examples() - examples.count_examples():
            logger.info("Deleting %d training examples of a closed incident's snapshots", count)
        is_successor = (
            previous and examples.origin and examples.origin.snapshot_id == previous.snapshot_id
        )
        if closed and previous and is_successor and (feed := load_feed(previous)):
            examples = record_corrections(examples, closed, feed.corrections)
        now, erasures = store.clock.read_time(examples, version_time), store.load_erasures()
        examples = advance_examples(
            examples, snapshot, previous, model, closed, settings, now, erasures
        )
        aliases = collect_aliases(examples, stored.aliases, snapshot, previous)
        return _record_acceptances(replace(examples, aliases=aliases), model_version)

    retention_seconds = (settings or ExampleSettings()).retention_days * DAY_SECONDS
    return store.update_examples(advance_store, retention_seconds).align_with_snapshot(snapshot)


def exclude_incidents(examples: Examples | None, model_version: ModelVersion) -> Examples | None:
    """Return `examples` with the bank's incidents as of `model_version`, which training skips."""
    if examples is None:
        return None
    examples = _remove_faulty_snapshots(examples, _list_incidents(model_version))
    periods: list[Interval] = []
    cutoffs: list[Interval] = []
    for incident in _list_incidents(model_version):
        start, end = incident.started_at, incident.ended_at
        if incident.is_open:
            periods.append((-math.inf if start is None else start, math.inf))
        elif end is not None and start is not None:
            periods.append((start, end))
        elif end is not None:
            # Without an onset, the fault is known only from its detection. Wrong features are
            # only in the examples that were captured meanwhile.
            period = ((incident.detected_at or end) - _TIME_RESOLUTION, end + _TIME_RESOLUTION)
            if incident.kind != "features":
                periods.append(period)
            elif incident.opened_version not in _get_faulty_periods(examples):
                cutoffs.append(period)
    return replace(examples, incidents=tuple(periods), faulty_cutoffs=tuple(cutoffs))


def _record_acceptances(examples: Examples, model_version: ModelVersion) -> Examples:
    """Return `examples` with the accepted incidents of `model_version`."""
    if examples.origin is None or model_version.entry is None:
        return examples
    incidents = (*examples.origin.accepted_incidents, *model_version.entry.incidents)
    by_key = {(i.opened_version, i.opening_index): i for i in incidents if i.is_accepted}
    accepted = tuple(by_key[key] for key in sorted(by_key)[-_MAX_ACCEPTED_COUNT:])
    origin = msgspec.structs.replace(examples.origin, accepted_incidents=accepted)
    return replace(examples, origin=origin)


def _list_fixed_incidents(
    model_version: ModelVersion, accepted: Sequence[Incident]
) -> list[Incident]:
    """Return the fixed incidents, except those that repeat one of `accepted` after a restore."""
    incidents = model_version.entry.incidents if model_version.entry else ()
    kept_keys = {(i.opened_version, i.opening_index) for i in incidents if i.is_accepted}
    lost = [i for i in accepted if (i.opened_version, i.opening_index) not in kept_keys]
    return [
        incident
        for incident in _list_incidents(model_version)
        if not (incident.is_open or incident.is_revoked)
        and not any(_is_repetition(incident, each) for each in lost)
    ]


def _is_repetition(incident: Incident, original: Incident) -> bool:
    """Return whether `incident` is `original`, or a later detection of the same fault."""
    if incident.opened_version == original.opened_version:
        return incident.opening_index == original.opening_index
    return (
        incident.kind == original.kind
        and incident.opened_version > original.opened_version
        and (incident.started_at or math.inf) < (original.ended_at or -math.inf)
    )


def _get_faulty_periods(examples: Examples) -> dict[int, Interval]:
    return examples.origin.faulty_periods if examples.origin else {}


def _record_faulty_snapshots(
    examples: Examples, model_version: ModelVersion, *, is_continued: bool
) -> Examples:
    """Return `examples` with the snapshots that an open incident without an onset has flagged.

    Each graph store numbers its snapshots from 1. Unless the current one `is_continued` from the
    snapshot of `examples`, their numbers are discarded. They then apply only to an incident that
    they have recorded before, or whose entry has the id of one of their snapshots.
    """
    if (origin := examples.origin) is None:
        return examples
    if entry := model_version.entry:
        periods, own_ids = {}, {origin.snapshot_id, origin.previous_snapshot_id} - {None}
        # With a standby, only `graph_version` is an id of this client's graph store.
        has_same_numbers = is_continued or bool({entry.snapshot_id, entry.graph_version} & own_ids)
        for incident in _list_incidents(model_version):
            times = [*origin.faulty_periods.get(incident.opened_version, ())]
            if incident.is_open and incident.started_at is None and (times or has_same_numbers):
                first_snapshot = incident.first_snapshot
                if has_same_numbers:  # They may have restarted while the incident was open.
                    first_snapshot = min(first_snapshot, entry.snapshot)
                times += (
                    recorded_at
                    for number, recorded_at in origin.snapshot_times.items()
                    if first_snapshot <= number <= entry.snapshot
                )
            if times:
                periods[incident.opened_version] = min(times), max(times)
        origin = msgspec.structs.replace(origin, faulty_periods=periods)
    if not is_continued:
        origin = msgspec.structs.replace(origin, snapshot_times={})
    return replace(examples, origin=origin)


def _remove_faulty_snapshots(examples: Examples, incidents: list[Incident]) -> Examples:
    """Return `examples` without those that show the flagged snapshots of the closed `incidents`."""
    for incident in incidents:
        period = _get_faulty_periods(examples).get(incident.opened_version)
        if period and not incident.is_open:
            examples = examples.remove_sources(period)
    return examples


def _list_incidents(model_version: ModelVersion) -> list[Incident]:
    """Return the bank's incidents that can make an example wrong."""
    incidents = model_version.entry.incidents if model_version.entry else ()
    return [each for each in incidents if each.kind not in _HARMLESS_KINDS and not each.is_accepted]
