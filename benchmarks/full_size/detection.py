"""The evidence that the versions have counted, and the flags beside the planned faults."""

from collections import defaultdict

from benchmarks.full_size.events import Event, select_events
from benchmarks.full_size.plan import get_bank_id
from benchmarks.full_size.results import Results

Entries = list[tuple[Event, Event]]
"""One bank's manifests, each with its entry in it."""


def measure_evidence_delays(results: Results, source: str) -> dict[int, list[int | None]]:
    """Return, by round, how many rounds later the evidence of each update's snapshot was counted.

    Only a bank's first update with a snapshot is measured, and its first snapshot, which has no
    live rows, is not. None means that the evidence was never counted.
    """
    delays = defaultdict(list)
    for entries in _group_entries(results).values():
        snapshot = entries[0][1]["snapshot"]
        for index, (manifest, entry) in enumerate(entries):
            if entry["snapshot"] == snapshot:
                continue
            snapshot = entry["snapshot"]
            counted = (
                later["round"] - manifest["round"]
                for later, later_entry in entries[index:]
                for interval in later_entry.get("evidence", {}).get(source, {}).get("intervals", ())
                if interval["snapshot"] >= snapshot
            )
            delays[manifest["round"]].append(next(counted, None))
    return dict(sorted(delays.items()))


def judge_flags(results: Results) -> tuple[list[Event], list[Event]]:
    """Return a row for each bank whose fault has begun, and one for each wrongly flagged bank."""
    faults, false_flags, entries_by_bank = [], [], _group_entries(results)
    for bank in range(results.plan.banks):
        bank_id, fault = get_bank_id(bank), results.plan.get_fault(bank)
        entries = entries_by_bank.get(bank_id, [])
        deliveries = select_events(results.banks.get(bank_id, []), "delivery")
        onsets = [each["end"] for each in deliveries if fault and each["part"] >= fault.onset_part]
        faulty = [each for each in entries if onsets and each[0]["committed_at"] > onsets[0]]
        if flags := _describe_flags(entries[: len(entries) - len(faulty)]):
            false_flags.append({"bank": bank_id, **flags})
        if not faulty:
            continue
        row = {"bank": bank_id, "fault": fault.kind, "rate": fault.rate, "rounds": len(faulty)}
        if flags := _describe_flags(faulty):
            earlier = [each for each, _ in faulty if each["round"] <= flags["first_round"]]
            row |= {
                "rounds_to_flag": len(earlier),
                "parts_to_flag": sum(time < earlier[-1]["committed_at"] for time in onsets),
                **flags,
            }
        faults.append(row)
    return faults, false_flags


def _describe_flags(entries: Entries) -> Event | None:
    flagged = [
        (manifest["round"], each["diagnosis"]) for manifest, each in entries if each["flagged"]
    ]
    if not flagged:
        return None
    first, last = flagged[0][1], flagged[-1][1]
    return {
        "first_round": flagged[0][0],
        "flagged_rounds": len(flagged),
        "is_still_flagged": entries[-1][1]["flagged"],
        "first_diagnosis": f"{first['kind']} {first['rate']:.0%}",
        "last_diagnosis": f"{last['kind']} {last['rate']:.0%}",
        "statistics": sorted({name for _, each in flagged for name in each["evidence"]}),
    }


def _group_entries(results: Results) -> dict[str, Entries]:
    entries = defaultdict(list)
    for manifest in results.manifests:
        for each in manifest["contributors"]:
            entries[each["client_id"]].append((manifest, each))
    return entries
