"""Promise 5: whatever happens to the mailbox, the reconciliation scores agree with the counts.

The counts are encrypted, but those of a synthetic bank follow from its id and the slot. So this
module checks the exact scores of a bank whose counts agree, and bounds for one that lacks rows.
"""

from collections.abc import Iterator

from tests.faults.checker.record import Record

SLOT_SECONDS = 300
FIRST_SLOT = 20_000 * 288
"""The synthetic banks' counts agree before it. Each version then adds one slot."""
DROP_RATE = 0.3
WINDOW_LENGTH = 48
MAX_WEIGHT = 3
SUSPECT_DEVIATION = 3.0
MIN_REFERENCE_COUNT = 4
MIN_DROP_SLOT_COUNT = 8
"""A drop must be scored if each of this many latest slots has it."""
RATE_TOLERANCE = 1.25
"""The factor by which a rate may exceed `DROP_RATE`. Its rounding explains 1.09."""


def is_faulty_slot(slot):
    """In these slots, banks whose id ends in 2 drop rows, and those with 3 duplicate them."""
    return slot // 16 % 3 == 1


def check_reconciliation(record: Record) -> Iterator[str]:
    flagged_clients = set()
    has_references = len(record.clients) > MIN_REFERENCE_COUNT
    for manifest in record.iter_manifests():
        for entry in manifest["contributors"]:
            client = entry["client_id"]
            if entry["graph_version"].startswith(f"{client}-"):
                messages = _check_synthetic_entry(entry, client in flagged_clients, has_references)
            else:
                messages = _check_real_entry(entry)
            yield from (f"{entry['update_id']} has {message}" for message in messages)
            if entry["flagged"] or entry.get("incidents"):
                flagged_clients.add(client)


def _list_intervals(entry: dict, source: str) -> list[dict]:
    return entry.get("evidence", {}).get(source, {}).get("intervals", [])


def _check_real_entry(entry: dict) -> Iterator[str]:
    """Of complete clients too, only one whose id ends in 2 lacks rows."""
    for source in ("reconciliation", "daily_reconciliation"):
        for interval in _list_intervals(entry, source):
            for name, score in interval.get("scores", {}).items():
                deviation, _, rate = [*score, 0, 0][:3]
                is_true = entry["client_id"].endswith("2") and name.startswith("missing")
                if deviation >= SUSPECT_DEVIATION and not (
                    is_true and rate <= RATE_TOLERANCE * DROP_RATE
                ):
                    yield f"{name} {score}, unlike its counts"


def _check_synthetic_entry(entry: dict, was_flagged: bool, has_references: bool) -> Iterator[str]:
    for interval in _list_intervals(entry, "reconciliation"):
        end, weight = interval["end_time"] // SLOT_SECONDS, interval.get("weight", 1)
        if interval["end_time"] > entry["feed"]["latest_time"]:
            yield f"a reconciliation interval that ends at slot {end}, after its data"
        if weight > MAX_WEIGHT or interval["start_time"] != (end - weight) * SLOT_SECONDS:
            yield f"a reconciliation interval with the wrong weight {weight}"
        for name, score in interval.get("scores", {}).items():
            if entry["client_id"].endswith("2"):
                reason = _compare_with_drop(name, score, end, has_references)
            else:
                reason = _compare_with_agreement(name, score, was_flagged)
            if reason:
                yield f"{name} {score}, unlike its counts: {reason}"
    for interval in _list_intervals(entry, "daily_reconciliation"):
        for name, score in interval.get("scores", {}).items():
            if any(score):
                yield f"{name} {score}, unlike its counts: its days agree"


def _compare_with_agreement(name: str, score: list[float], was_flagged: bool) -> str | None:
    deviation, error, rate, age = [*score, 0, 0, 0][:4]
    if was_flagged:  # It publishes the noise of its latest slot.
        is_expected = deviation < SUSPECT_DEVIATION
    else:
        is_expected = deviation == 0 and error in (0, int(name == "missing_rows"))
    return None if is_expected and rate == age == 0 else "its slots agree"


def _compare_with_drop(name: str, score: list[float], end: int, has_references: bool) -> str | None:
    """Return what contradicts the `score` of the slots before `end`, or None."""
    deviation, _, rate = [*score, 0, 0][:3]
    drops = [
        slot >= FIRST_SLOT and is_faulty_slot(slot) for slot in range(end - WINDOW_LENGTH, end)
    ]
    is_suspected = deviation >= SUSPECT_DEVIATION
    if not name.startswith("missing"):
        return "it only lacks rows" if is_suspected else None
    if not any(drops) and (is_suspected or rate):
        return f"it has lacked no row in {WINDOW_LENGTH} slots"
    if rate > RATE_TOLERANCE * DROP_RATE:
        return f"it lacks at most {DROP_RATE:.0%} of any count"
    has_drop = has_references and all(drops[-MIN_DROP_SLOT_COUNT:])
    if name == "missing_rows" and has_drop and not is_suspected:
        return f"it lacks {DROP_RATE:.0%} of its rows in {MIN_DROP_SLOT_COUNT} slots"
    return None
