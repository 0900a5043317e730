"""Decodes a published detector state of the current rules into the checker's records."""

import dataclasses

from tests.faults.checker.detector.clocks import Clock
from tests.faults.checker.detector.evidence import Accumulator, Incident
from tests.faults.checker.detector.rounds import Bank, Detector
from tests.faults.checker.detector.windows import Accounts, Window

CLOCK_FIELD_NAMES = {
    "early_delivery_count": "early_count",
    "has_partial_shift": "is_partial",
    "has_routine_jump": "is_routine",
    "has_unconfirmed_lead": "is_waiting",
    "phase_lead": "phase",
}
"""From the published name of a field to the checker's, where they differ."""


def decode_detector(state: dict) -> Detector:
    """Return a detector that continues after the version that published `state`."""
    banks, revoked_banks = (
        {client: _decode_bank(fields) for client, fields in state[key].items()}
        for key in ("banks", "revoked_banks")
    )
    return Detector(banks, revoked_banks, state["time"])


def _create_record(record_type, fields: dict, **overrides):
    names = {each.name for each in dataclasses.fields(record_type)}
    return record_type(**{name: fields[name] for name in names & fields.keys()} | overrides)


def _decode_bank(fields: dict) -> Bank:
    window, accounts = fields.get("window", {}), fields.get("accounts", {})
    incidents, accumulators = fields.get("incidents", []), fields.get("accumulators", {})
    accepted_versions = [each["closed_version"] for each in incidents if each.get("is_accepted")]
    return _create_record(
        Bank,
        fields,
        cursors={source: tuple(each) for source, each in fields.get("cursors", {}).items()},
        accumulators={k: _create_record(Accumulator, v) for k, v in accumulators.items()},
        recent=fields.get("recent_deviations", {}),
        incidents=[*map(_decode_incident, incidents)],
        is_flagged=any("closed_version" not in each for each in incidents),
        accepted_version=max(accepted_versions, default=0),
        faulty_slot_counts={int(k): v for k, v in fields.get("faulty_slot_counts", {}).items()},
        clock=_decode_clock(fields["clock"]) if "clock" in fields else None,
        window=_create_record(Window, window, release=None if window.get("is_outdated") else "0.2"),
        accounts=_create_record(
            Accounts,
            accounts,
            alarms=set(accounts.get("alarms", ())),
            accepted=set(accounts.get("accepted_names", ())),
        ),
    )


def _decode_incident(fields: dict) -> Incident:
    return _create_record(Incident, {"started_at": None} | fields, names=set(fields["evidence"]))


def _decode_clock(fields: dict) -> Clock:
    feed = {"latest_time": fields.get("latest_time"), "clock_jump": fields.get("jump", 0)}
    renamed = {CLOCK_FIELD_NAMES.get(name, name): value for name, value in fields.items()}
    # `Clock` derives `has_advanced` from its last two feeds.
    previous_feed = {"latest_time": feed["latest_time"] - 1} if fields.get("has_advanced") else feed
    return _create_record(Clock, renamed, feed=feed, previous_feed=previous_feed)
