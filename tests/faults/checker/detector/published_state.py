"""Decodes a published detector state of the current rules into the checker's records."""

import dataclasses

from tests.faults.checker.detector.evidence import Accumulator, Incident
from tests.faults.checker.detector.feeds import Clock, Silence
from tests.faults.checker.detector.rounds import Bank, Detector
from tests.faults.checker.detector.windows import Accounts, Window


def decode_detector(state: dict) -> Detector:
    """Return a detector that continues after the version that published `state`."""
    banks, revoked_banks = (
        {client: _decode_bank(fields) for client, fields in state[key].items()}
        for key in ("banks", "revoked_banks")
    )
    return Detector(banks, revoked_banks)


def _create_record(record_type, fields: dict, **overrides):
    names = {each.name for each in dataclasses.fields(record_type)}
    return record_type(**{name: fields[name] for name in names & fields.keys()} | overrides)


def _decode_bank(fields: dict) -> Bank:
    window, accounts = fields.get("window", {}), fields.get("accounts", {})
    incidents, accumulators = fields.get("incidents", []), fields.get("accumulators", {})
    delivery = fields.get("delivery", {})
    accepted_versions = [each["closed_version"] for each in incidents if each.get("is_accepted")]
    accepted = [_decode_incident(each) for each in incidents if each.get("is_accepted")]
    return _create_record(
        Bank,
        fields,
        cursors={source: tuple(each) for source, each in fields.get("cursors", {}).items()},
        accumulators={k: _create_record(Accumulator, v) for k, v in accumulators.items()},
        recent=fields.get("recent_deviations", {}),
        incidents=[*map(_decode_incident, incidents)],
        is_flagged=any("closed_version" not in each for each in incidents),
        accepted_version=max(accepted_versions, default=0),
        accepted_kinds=accepted[-1].list_kinds() if accepted else frozenset(),
        faulty_slot_counts={int(k): v for k, v in fields.get("faulty_slot_counts", {}).items()},
        silence=Silence(delivery.get("deadlines"), delivery.get("type") == "Excused"),
        clock=_decode_clock(fields["clock"]) if "clock" in fields else Clock(),
        window=_create_record(Window, window),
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
    if fields["type"] == "Shifted":
        return Clock(fields["reference_seconds"], is_shifted=True)
    seconds, jump_time = [*fields["offset"], None][:2]
    return Clock(
        seconds, jump_time, fields.get("previous_seconds"), fields.get("previous_until", 0)
    )
