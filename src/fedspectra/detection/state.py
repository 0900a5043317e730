"""The detector's memory of each bank."""

import copy
from collections.abc import Collection
from typing import Self

import msgspec

from fedspectra.detection.accounts import AccountRecord
from fedspectra.detection.accumulator import Accumulator, restart_accumulator
from fedspectra.detection.feeds import ClockState, DeliveryState
from fedspectra.detection.incidents import get_open_incident, update_incidents
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.updates import UpdateRecord
from fedspectra.detection.window.record import WindowRecord
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.evidence import APPEND_SOURCE, STREAM_SOURCE, Cursor, FeedStatus
from fedspectra.protocol.incident import Incident

STATE_FORMAT_VERSION = 5
"""A new field with a default needs no new version."""


class BankState(msgspec.Struct, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """One bank's record. A round modifies only its own copy."""

    cursors: dict[str, Cursor] = {}
    """By source."""
    data_time: int | None = None
    """End of the latest counted interval."""
    scored_version: int = 0
    """The last version that counted an interval of the bank's new rows."""
    accumulators: dict[str, Accumulator] = {}
    """By statistic; only those with a positive total."""
    recent_deviations: dict[str, float] = {}
    """Moving averages, of the statistics that have a common mode."""
    agrees_until: int | None = None
    """The data time up to which reconciliation explains a fall in volume."""
    delivery: DeliveryState | None = None
    clock: ClockState | None = None
    window: WindowRecord = WindowRecord()
    accounts: AccountRecord = AccountRecord()
    updates: UpdateRecord = UpdateRecord()
    incidents: tuple[Incident, ...] = ()
    faulty_slot_counts: dict[str, float] = {}
    """With dates only, by `opened_version`: the slots from an incident's onset to its last faulty
    one. Its times are midnights, and do not give its duration."""
    onset_time: float | None = None
    """The onset of the last of those incidents, on the clock of `FeedStatus.observed_at`."""
    last_feed: FeedStatus | None = None
    feed_version: int = 0
    """The last `feed` of an entry with incidents, and its version."""
    update_norm: float = 0.0

    def copy(self) -> Self:
        """Return a record that shares no mutable value with this one."""
        bank = copy.copy(self)
        bank.cursors = dict(self.cursors)
        bank.accumulators = dict(self.accumulators)
        bank.recent_deviations = dict(self.recent_deviations)
        return bank

    def revoke(self, version: int) -> "BankState":
        """Return the record without alarms, norm and reconciliation cursors, as of `version`.

        A stream's accepted changes and faulty periods are recorded only in its incidents. An alarm
        of its rows that is not recovering keeps half of its threshold, so that it returns sooner.
        """
        incidents = self.incidents
        if get_open_incident(incidents):
            *earlier, closed = update_incidents(incidents, [], version, self.data_time)
            incidents = (*earlier, msgspec.structs.replace(closed, is_revoked=True))
        row_sources = (APPEND_SOURCE, STREAM_SOURCE)
        return BankState(
            cursors={key: each for key, each in self.cursors.items() if key in row_sources},
            data_time=self.data_time,
            accumulators={
                name: restart_accumulator(each, STATISTICS[name].threshold / 2, self.data_time)
                for name, each in self.accumulators.items()
                if each.is_alarmed
                and not (each.recovery or STATISTICS[name].is_verdict)
                and STATISTICS[name].source == STREAM_SOURCE
            },
            delivery=self.delivery,
            clock=self.clock,
            window=self.window,
            accounts=self.accounts,
            updates=self.updates,
            incidents=incidents,
            faulty_slot_counts=self.faulty_slot_counts,
            last_feed=self.last_feed,
            feed_version=self.feed_version,
        )


class DetectorState(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """All that a version's decisions depend on, apart from its contributions."""

    format_version: int = STATE_FORMAT_VERSION
    banks: dict[ClientId, BankState] = {}
    revoked_banks: dict[ClientId, BankState] = {}
    """Revoked banks' baselines and incidents. They are no reference, and return on readmission."""

    def revoke_banks(self, client_ids: Collection[ClientId], version: int) -> "DetectorState":
        """Return the state after `version` has revoked `client_ids`."""
        revoked = {
            client_id: bank.revoke(version)
            for client_id, bank in self.banks.items()
            if client_id in client_ids
        }
        return DetectorState(
            banks={key: bank for key, bank in self.banks.items() if key not in revoked},
            revoked_banks=self.revoked_banks | revoked,
        )
