"""The bank's store of training examples, under the incidents that the consortium has recorded."""

import logging
import math
from dataclasses import replace
from pathlib import Path

from fedspectra.graph.version import Graph
from fedspectra.learning.examples import Examples, ExampleSettings, ExampleStore, advance_examples
from fedspectra.learning.examples.eviction import Interval
from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

_HARMLESS_KINDS = ("stale", "labels")
"""Late rows are not wrong, and examples follow corrected labels by themselves."""


def open_example_store(state_directory: Path) -> ExampleStore:
    """Return the store of the bank whose state is in `state_directory`, without writing."""
    return ExampleStore(state_directory / "examples")


def record_examples(
    store: ExampleStore,
    snapshot: Graph,
    previous: Graph | None,
    model_version: ModelVersion,
    settings: ExampleSettings | None,
) -> Examples:
    """Advance `store` from the snapshot `previous`, if it is available, to `snapshot`.

    Only a closed incident deletes examples, because an operator may still accept an open one.
    """
    model, incidents = model_version.policy.model, _list_incidents(model_version)
    closed = [(start, end) for start, end in incidents if end < math.inf]

    def advance_store(stored: Examples | None) -> Examples:
        if stored is None and snapshot.snapshot > 1:
            logger.warning(
                "%s has no training examples. Refilling it from the current window; fraud whose "
                "transfers have expired is missing unless you restore a backup.",
                store.directory,
            )
        return advance_examples(stored or Examples(), snapshot, previous, model, closed, settings)

    return store.update_examples(advance_store)


def exclude_incidents(examples: Examples | None, model_version: ModelVersion) -> Examples | None:
    """Return `examples` with the bank's incidents as of `model_version`, which training skips."""
    return examples and replace(examples, incidents=_list_incidents(model_version))


def _list_incidents(model_version: ModelVersion) -> tuple[Interval, ...]:
    return tuple(
        (
            -math.inf if incident.started_at is None else incident.started_at,
            math.inf if incident.is_open or incident.ended_at is None else incident.ended_at,
        )
        for incident in (model_version.entry.incidents if model_version.entry else ())
        if incident.kind not in _HARMLESS_KINDS
        and not incident.is_accepted
        and (incident.is_open or incident.ended_at is not None)
    )
