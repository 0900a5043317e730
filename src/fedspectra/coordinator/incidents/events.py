"""The incident events of a range of versions, for the operator's webhook."""

from collections.abc import Iterable, Sequence
from operator import itemgetter

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.incident_reports import list_notifications
from fedspectra.protocol.notification import IncidentReport, Notification


def list_events(
    reports: Iterable[IncidentReport], versions: Sequence[int], cursor: int, last_version: int
) -> list[Notification]:
    """Return the events after version `cursor` up to `last_version`, in order.

    `versions` are those of the chain. No replica may know the events of the versions that a restore
    has lost, so one event ends every incident, and those that are open follow it with new ids.
    """
    restores = list_restore_events(versions)
    events = [*restores.items()]
    for report in reports:
        if (end := report.closed_version or last_version) <= cursor:
            continue
        (_, opened), *closings = list_notifications(report)
        events.append((report.opened_version, opened))
        suffix = ""
        for version in restores:
            if report.opened_version < version <= end:
                suffix = f"-after-restore-{version}"
                events.append((version, replace(opened, id=opened.id + suffix)))
        events += ((version, replace(each, id=each.id + suffix)) for version, each in closings)
    events.sort(key=itemgetter(0))
    return [event for version, event in events if cursor < version <= last_version]


def list_restore_events(versions: Sequence[int]) -> dict[int, Notification]:
    """Return the event of each restore that has left a gap in `versions`, by its version."""
    gaps = np.flatnonzero(np.diff(np.array(versions)) > 1).tolist()
    return {versions[gap + 1]: _describe_restore(versions[gap + 1], versions[gap]) for gap in gaps}


def _describe_restore(version: int, kept_version: int) -> Notification:
    return Notification(
        id=f"restored-as-version-{version}",
        event="versions_lost",
        text=f"Version {version} restores version {kept_version}, and any later ones are lost. "
        "Every incident has ended, except those that are now reported as opened again.",
    )
