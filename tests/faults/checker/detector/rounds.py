"""The sections "A round" and "Trust" of docs/weighting.md: the detector's state across versions."""

import itertools
import math
import statistics
from dataclasses import dataclass, field, replace

from tests.faults.checker.detector.evidence import (
    SUBSTITUTED_SOURCES,
    EvidenceRecord,
    Round,
    clip_value,
)
from tests.faults.checker.detector.feeds import Clock, Silence
from tests.faults.checker.detector.reference import (
    APPENDING,
    Reference,
    compute_center,
    compute_spread,
)
from tests.faults.checker.detector.specification import STATISTICS
from tests.faults.checker.detector.windows import ACCOUNT_KINDS, Accounts, Window, has_schema

SOURCES = sorted({statistic.source for statistic in STATISTICS.values()})
ROW_SOURCES = ("append", "stream")


@dataclass
class Bank(EvidenceRecord):
    window: Window = field(default_factory=Window)
    accounts: Accounts = field(default_factory=Accounts)
    silence: Silence = field(default_factory=Silence)
    clock: Clock = field(default_factory=Clock)
    last_feed: dict | None = None
    feed_version: int = 0
    faulty_slot_counts: dict[int, float] = field(default_factory=dict)
    onset_time: float | None = None
    scored_version: int = 0
    accepted_version: int = 0
    accepted_kinds: frozenset[str] = frozenset()


class Detector:
    """Replays the manifests in order, by default from version 1."""

    def __init__(self, banks=(), revoked_banks=()) -> None:
        self._banks: dict[str, Bank] = dict(banks)
        self._revoked_banks: dict[str, Bank] = dict(revoked_banks)

    def assess_round(self, manifest: dict) -> list[dict[str, float]]:
        """Return each contributor's `suspicion`, `flagged` and `trust`."""
        settings, entries = manifest["policy"]["weighting"], manifest["contributors"]
        for client in manifest["revoked_clients"]:
            if bank := self._banks.pop(client, None):
                if bank.is_flagged:
                    bank.update_incident([], bank.data_time)
                    bank.incidents[-1].is_revoked = True
                self._revoked_banks[client] = Bank(
                    cursors={k: v for k, v in bank.cursors.items() if k in ROW_SOURCES},
                    data_time=bank.data_time,
                    accumulators=_restart_accumulators(bank),
                    faulty_slot_counts=bank.faulty_slot_counts,
                    last_feed=bank.last_feed,
                    feed_version=bank.feed_version,
                    silence=bank.silence,
                    clock=bank.clock,
                    accepted_version=bank.accepted_version,
                    accepted_kinds=bank.accepted_kinds,
                    incidents=bank.incidents,
                    window=bank.window,
                    accounts=bank.accounts,
                )
        parent = [*self._banks.values()] or [_create_stand_in(each, manifest) for each in entries]
        reference = Reference([bank.window for bank in parent])
        account_references = _compute_account_references([b.accounts.latest for b in parent])
        current = Round(settings["false_incident_rate"] ** -0.25, _compute_common_modes(parent))

        version, clients = manifest["version"], [entry["client_id"] for entry in entries]
        banks = [self._banks.setdefault(c, self._revoked_banks.pop(c, Bank())) for c in clients]
        records = self._revoked_banks | self._banks
        for client in records.keys() & manifest["accepted_baselines"]:
            _accept_bank(records[client], reference, version)
        for bank, entry in zip(banks, entries, strict=True):
            _transfer_alarms(bank, entry)
            bank.window.adopt_schema(entry["scores"])
        results = []
        window_findings = _assess_windows(banks, manifest, reference, current.factor)
        for bank, entry, finding in zip(banks, entries, window_findings, strict=True):
            findings = [finding, *bank.accounts.assess_scores(entry["scores"], account_references)]
            self._add_evidence(bank, entry, version, current, findings)
            findings = bank.list_findings(current) + findings
            findings += bank.silence.list_findings(entry.get("feed") or {})
            bank.update_incident(findings, bank.data_time)
            for incident in bank.incidents:
                incident.opened_version = incident.opened_version or version
            if entry.get("feed") and bank.incidents:
                bank.last_feed, bank.feed_version = entry["feed"], version
                shares = {(a, b): share for a, b, share in entry["feed"].get("corrections", ())}
                for each in bank.incidents:
                    period = each.started_at, each.ended_at
                    each.remaining_share = shares.get(period, each.remaining_share)
            unrepaired = _compute_unrepaired_share(bank, entry, reference, current.factor)
            trust = _compute_trust(bank, entry, findings, unrepaired, settings)
            suspicion = 4 * max(each.level for each in findings)
            results.append({"suspicion": suspicion, "flagged": bank.is_flagged, "trust": trust})
        return results

    def _add_evidence(
        self, bank: Bank, entry: dict, version: int, current: Round, findings: list
    ) -> None:
        has_delivered = False
        evidence = {k: v for k, v in entry.get("evidence", {}).items() if v.get("intervals")}
        for source in SOURCES:
            if source in evidence:
                for interval in bank.count_intervals(source, evidence[source]):
                    if entry["base_version"] < bank.accepted_version:
                        interval = _remove_accepted_scores(
                            interval, evidence[source]["intervals"], bank
                        )
                    if source in ROW_SOURCES:
                        bank.scored_version = version
                    has_delivered |= source == "stream" and interval.get("weight", 1) > 0
                    if source == "stream" or "stream" not in bank.cursors:
                        bank.data_time = interval.get("end_time") or bank.data_time
                    bank.add_interval(source, interval, current, findings)
                    feed = entry.get("feed")
                    duration = (interval.get("end_time") or 0) - (interval.get("start_time") or 0)
                    is_dated = feed and feed.get("latest_time") is None and duration % 86_400 == 0
                    if source == "stream" and is_dated:
                        _record_faulty_slots(bank, version, feed.get("observed_at"))
                    can_substitute = source in ROW_SOURCES or (
                        source == "daily_reconciliation" and bank.window.delivery == "exports"
                    )
                    if can_substitute and SUBSTITUTED_SOURCES[source] not in evidence:
                        bank.add_substitute(source, interval, current, findings)
        if feed := entry.get("feed"):
            jump_time = [*feed.get("clock_offset", ()), None, None][1]
            tables = entry.get("set_aside_tables", [])
            is_shifted = bank.clock.check_feed(feed)
            for name, is_faulty, onset in (
                ("clock_offset", is_shifted if has_delivered else is_shifted or None, jump_time),
                ("feed_age", bank.silence.check_feed(feed, has_delivered, tables), None),
            ):
                if is_faulty is not None and is_faulty != (name in bank.accumulators):
                    interval = {
                        "snapshot": entry["snapshot"],
                        "start_time": (is_faulty and onset) or bank.data_time,
                        "end_time": bank.data_time,
                        "weight": 288,
                        "scores": {name: [2, 0, 1] if is_faulty else [-6]},
                    }
                    bank.add_interval("clock", interval, current, findings)


def _compute_account_references(signatures: list[dict]) -> dict:
    schemas = [each["feature_schema"] for each in signatures if "feature_schema" in each]
    references = {"feature_schema": statistics.mode(schemas or [None])}
    signatures = [each for each in signatures if has_schema(each, references["feature_schema"])]
    for name in ACCOUNT_KINDS:
        values = [each[name] for each in signatures if name in each]
        references[name] = compute_center(values), compute_spread(values)
    counts = [each.get("empty_features", 0) for each in signatures if "binary_features" in each]
    return references | {"empty_features": statistics.median(counts or [0])}


def _restart_accumulators(bank: Bank) -> dict:
    changes = {"started_at": bank.data_time, "slot_count": 1, "rate_weight": 1, "is_alarmed": False}
    return {
        name: replace(each, total=STATISTICS[name].threshold / 2, rate_sum=each.rate, **changes)
        for name, each in bank.accumulators.items()
        if STATISTICS[name].source == "stream" and "verdict" not in STATISTICS[name].marks
        if each.is_alarmed and not each.recovery
    }


def _record_faulty_slots(bank: Bank, version: int, now: int | None) -> None:
    counts = [
        each.slot_count
        for name, each in bank.accumulators.items()
        if STATISTICS[name].source == "stream" and each.is_alarmed and not each.recovery
    ]
    if counts:
        key, count = bank.incidents[-1].opened_version or version, max(counts)
        if key not in bank.faulty_slot_counts:
            bank.onset_time = None if now is None else now - 300 * count
        if None not in (now, bank.onset_time):
            count = clip_value((now - bank.onset_time) / 300, count, 4 * count)
        bank.faulty_slot_counts[key] = max(bank.faulty_slot_counts.get(key, 0), count)


def _create_stand_in(entry: dict, manifest: dict) -> Bank:
    bank = Bank(accounts=Accounts(entry["scores"]))
    bank.window.record_entry(entry, manifest["version"])
    return bank


def _compute_common_modes(parent: list[Bank]) -> dict[str, float]:
    modes = {}
    for name in STATISTICS:
        values = [b.recent[name] for b in parent if name in b.recent and not b.is_flagged]
        if len(values) >= 3:
            excess = statistics.median_low(values) - 0.5 / len(values) ** 0.5 - 0.1
            modes[name] = clip_value(excess / 0.4, 0, 1)
    for name in ("dormant_pairs", "internal_pairs"):
        modes[name] = max(modes.get(name, 0), modes.get("new_pairs", 0))
    return modes


def _transfer_alarms(bank: Bank, entry: dict) -> None:
    window, scores = bank.window, entry["scores"]
    is_new = "accounts" in scores and entry["snapshot_id"] != window.snapshot_id
    is_export = "relative_volume" in scores
    has_uncounted_rows = any(
        EvidenceRecord(dict(bank.cursors)).count_intervals(source, each)
        for source, each in entry.get("evidence", {}).items()
        if source in ROW_SOURCES and each.get("intervals")
    )
    is_scored = has_uncounted_rows or bank.scored_version >= window.arrival
    if is_scored or not (is_new and is_export and window.delivery == "exports"):
        return
    for name, each in sorted(bank.accumulators.items()):
        kind, source = STATISTICS[name][:2]
        is_tested = kind in ("duplicate", "phantom", "drop")
        if source in ROW_SOURCES and (is_tested or not each.is_alarmed):
            del bank.accumulators[name]
            if each.is_alarmed:
                window.previous_kind, window.is_superseded = kind, False


def _remove_accepted_scores(interval: dict, intervals: list[dict], bank: Bank) -> dict:
    ended_at = [each.ended_at for each in bank.incidents if each.is_accepted][-1]
    ended_at = -math.inf if ended_at is None else ended_at
    later = [i for i in intervals if "start_time" in i and i.get("end_time", ended_at) > ended_at]
    hour_end = 3600 + max(min((each["start_time"] for each in later), default=ended_at), ended_at)
    first = [each for each in later if each["start_time"] < hour_end]

    def is_kept(name: str) -> bool:
        kind, drift = STATISTICS[name].kind, STATISTICS[name].drift
        if kind in {"stale", *bank.accepted_kinds}:
            return False
        has_other_endpoints = not {"swapped", "phantom"}.isdisjoint(bank.accepted_kinds)
        if has_other_endpoints and name in {"silent_accounts", "silent_banks"}:
            return False
        total = sum(i.get("weight", 1) * i.get("scores", {}).get(name, [0])[0] for i in first)
        is_elevated = total > drift / 2 * sum(each.get("weight", 1) for each in first)
        is_early = interval.get("start_time", math.inf) < hour_end
        return kind not in {"phantom", "drop"} or not (is_early or is_elevated)

    scores = interval.get("scores", {}).items()
    return interval | {"scores": {k: v for k, v in scores if k in STATISTICS and is_kept(k)}}


def _accept_bank(bank: Bank, reference: Reference, version: int) -> None:
    if "feed_age" in bank.accumulators:
        bank.silence = Silence(is_excused=True)
    bank.accumulators, bank.clock = {}, Clock()
    has_signature_alarm = bank.window.kind or bank.accounts.alarms
    bank.window.accept_latest(reference.shift)
    bank.accounts.accept_alarms()

    def is_continued(incident, time):
        is_timed = None not in (incident.ended_at, time)
        return incident.is_revoked and is_timed and time <= incident.ended_at + 3600

    if not bank.incidents or (last := bank.incidents[-1]).is_accepted:
        return
    has_lasting_alarm = has_signature_alarm and last.is_revoked and last.started_at is None
    if bank.is_flagged or has_lasting_alarm or is_continued(last, bank.data_time):
        last.ended_at = bank.data_time if bank.is_flagged else last.ended_at
        last.is_accepted, bank.is_flagged, bank.accepted_version = True, False, version
        bank.accepted_kinds = last.list_kinds()
        for later, earlier in itertools.pairwise(reversed(bank.incidents)):
            if earlier.kind != last.kind or not is_continued(earlier, later.started_at):
                break
            earlier.is_accepted = True


def _assess_windows(banks: list[Bank], manifest: dict, reference: Reference, factor: float):
    def test_windows(windows):
        return zip(*reference.compute_levels(windows, factor), strict=True) if windows else ()

    version, entries = manifest["version"], manifest["contributors"]
    changed = [
        (bank, entry)
        for bank, entry in zip(banks, entries, strict=True)
        if "accounts" in entry["scores"] and entry["snapshot_id"] != bank.window.snapshot_id
    ]
    archived = [
        b.window for b, _ in changed if b.window.latest and b.window.delivery not in APPENDING
    ]
    for window, results in zip(archived, test_windows(archived), strict=True):
        window.archive_latest(*results, reference.shift)
    for bank, entry in changed:
        window, feed, last = bank.window, entry.get("feed"), [None, *bank.incidents][-1]
        window.corrected_kind = None
        if last and last.kind in ("duplicate", "phantom", "drop"):
            is_in_window = feed and (last.ended_at or 0) > feed["window_start"]
            if bank.is_flagged or (is_in_window and window.delivery in APPENDING):
                window.corrected_kind = last.kind
        window.record_entry(entry, version)
    for bank, entry in zip(banks, entries, strict=True):
        if "accounts" in entry["scores"]:
            bank.window.replace_latest(entry)
    if not reference.is_streaming:
        for bank, entry in zip(banks, entries, strict=True):
            bank.window.confirm_export(entry["snapshot"], version)
    all_results = test_windows([bank.window for bank in banks])
    for bank, entry, results in zip(banks, entries, all_results, strict=True):
        snapshots = [each.first_snapshot for each in bank.accumulators.values() if each.is_alarmed]
        finding = bank.window.create_finding(*results)
        snapshots = snapshots if entry.get("feed") else []
        yield bank.window.conclude_round(finding, snapshots, version)


def _compute_unrepaired_share(bank: Bank, entry: dict, reference: Reference, factor: float):
    if not (scores := entry["repaired_scores"]) or bank.accounts.alarms:
        return 1
    if "unrepaired_share" in scores:
        for name, each in bank.accumulators.items():
            kind, source = STATISTICS[name][:2]
            is_surplus = kind == "phantom" and ("reconciliation" in source or source == "matching")
            is_surplus |= name == "source_surplus"
            if each.is_alarmed and kind != bank.incidents[-1].kind and not is_surplus:
                return 1
        return clip_value(scores["unrepaired_share"], 0, 1)
    repaired = replace(bank.window, latest=bank.window.latest | scores)
    return not bank.window.kind or reference.compute_levels([repaired], factor)[0].max() >= 0.7


def _count_open_seconds(start: int, end: int, feed: dict) -> int:
    """Return the seconds from `start` to `end` that are not in the `closed_hours` of `feed`."""
    seconds = max(end - start, 0)
    if ranges := feed.get("closed_hours"):
        for hour in range(start // 3600, end // 3600 + 1):
            if any(first <= (hour + 72) % 168 < stop for first, stop in ranges):
                seconds -= max(min(end, 3600 * hour + 3600) - max(start, 3600 * hour), 0)
    return seconds


def _compute_trust(bank: Bank, entry: dict, findings: list, unrepaired, settings: dict) -> float:
    faulty_share = 0
    feed = entry.get("feed") or (
        bank.window.previous_arrival <= bank.feed_version and bank.last_feed
    )
    start = feed["window_start"] if feed else None
    if None not in (start, bank.data_time) and bank.data_time > start:
        open_seconds = max(_count_open_seconds(start, bank.data_time, feed), 1)
        for each in bank.incidents:
            if each.ended_at is not None and not each.is_accepted and each.kind != "stale":
                first = max(each.started_at or each.ended_at, start)
                seconds = _count_open_seconds(first, each.ended_at, feed)
                rest = (each.ended_at - (each.started_at or 0)) % 86_400
                is_dated = each.started_at and (rest == 0 or feed.get("latest_time") is None)
                if is_dated and each.opened_version in bank.faulty_slot_counts:
                    onset = each.started_at + rest
                    span, window = each.ended_at + 86_400 - onset, bank.data_time - start
                    faulty = max(300 * bank.faulty_slot_counts[each.opened_version], span - 172_800)
                    seconds = _count_open_seconds(max(onset, start), each.ended_at + 86_400, feed)
                    seconds *= min(faulty / span, 1) * window / (window + 86_400)
                seconds *= each.remaining_share
                faulty_share += each.rate * seconds / open_seconds
    trust = max(0 if bank.is_flagged else 1 - 10 * faulty_share, settings["flagged_trust"])
    trust += (1 - float(unrepaired)) * max(settings["repaired_trust"] - trust, 0)
    return trust if bank.is_flagged else min(trust, *(each.trust for each in findings))
