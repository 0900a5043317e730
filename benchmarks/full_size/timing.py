"""Where the time of each round went."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from benchmarks.full_size.events import Event, select_events
from benchmarks.full_size.results import Results
from fedspectra.client.scoring.directory import SHARD_COUNT
from fedspectra.protocol.evidence import SLOT_SECONDS

PHASES = ("update ready", "receipt", "download", "all accounts scored")


def compute_quantiles(values: Iterable[float], levels: Sequence[int] = (50, 90, 100)) -> list:
    values = [*values]
    return np.percentile(values, levels).round(2).tolist() if values else []


def format_quantiles(values: Iterable[float], levels: Sequence[int] = (50, 90, 100)) -> str:
    return " / ".join(f"{each:.2f}" for each in compute_quantiles(values, levels)) or "none"


class BankRound:
    """The events of one bank's accepted update, until the download of its version."""

    def __init__(self, events: list[Event], update: Event, receipt: Event, commit: Event) -> None:
        self._events, self._update, self._receipt, self._commit = events, update, receipt, commit
        self.end_times = {
            "update ready": update["end"],
            "receipt": receipt["end"],
            "download": commit["end"],
        }
        shard_count = 0
        for each in select_events(events, "scores"):
            shard_count += each["shards"] * ((each["version"] or 0) >= commit["version"])
            if shard_count >= SHARD_COUNT:
                self.end_times[PHASES[-1]] = each["end"]
                break
        uploads = select_events(events, "request", before=receipt["end"], resource="updates")
        self.replica_address = uploads[-1]["replica"]

    def split_time(self, start: float) -> dict[str, float]:
        """Return the seconds of each activity from the round's `start` to the download."""
        update, times = self._update, {}
        steps = select_events(self._events, "step", update["start"], update["end"], step="training")
        training = steps[0] if steps else dict.fromkeys(("start", "end"), update["start"])
        for name, end in (
            ("late start", update["start"]),
            ("waiting for ingest", training["start"]),
            ("training", training["end"]),
            ("waiting for evidence", update["end"]),
            ("saving", self._receipt["start"]),
            ("upload", self._receipt["end"]),
            ("waiting for the version", self._commit["end"]),
        ):
            times[name], start = max(end - start, 0), max(start, end)
        return times


class RoundTiming:
    """The round of `manifest`. Its period begins early, as the banks compare their rows first."""

    def __init__(self, results: Results, manifest: Event) -> None:
        self._results, self._manifest, self.number = results, manifest, manifest["round"]
        self._start = results.round_starts[self.number]
        end = results.round_starts.get(self.number + 1, math.inf)
        self._period = [each - results.plan.interval / 4 for each in (self._start, end)]
        self._banks = dict(self._iter_bank_rounds())
        self._requests = self._select_bank_events("request", resource="mailbox")

    def summarize(self) -> dict[str, object]:
        return {
            "round": self.number,
            "contributors": len(self._manifest["contributors"]),
            **{
                phase.replace(" ", "_"): compute_quantiles(self._get_seconds(phase).values())
                for phase in PHASES
            },
            "mailbox_mb": [self._sum_mailbox_megabytes(key) for key in ("sent", "received")],
        }

    def format_lines(self) -> Iterator[str]:
        present = {each["client_id"] for each in self._manifest["contributors"]}
        absent = sorted(self._results.banks.keys() - present)
        yield (
            f"\nRound {self.number}, from {self._start:.0f}: {len(present)} contributors, "
            f"committed after {self._manifest['committed_at'] - self._start:.2f} s"
            + (f"; {len(absent)} absent: {' '.join(absent[:8])}" if absent else "")
        )
        for name, events in self._results.replicas.items():
            for each in select_events(events, "kill", round=self.number):
                yield (
                    f"  SIGKILL of the {each['role']} {name} after "
                    f"{each['end'] - self._start:.2f} s and {each['reported']} updates"
                )
        if self._banks:
            yield from self._format_phases()
            yield from self._format_machines()
        yield from self._format_background_work()

    def _format_phases(self) -> Iterator[str]:
        yield "  Seconds from the start, at half / 90% / the last bank"
        for phase in PHASES:
            if seconds := self._get_seconds(phase):
                last = f"{len(seconds)} banks, last {max(seconds, key=seconds.get)}"
                yield f"    {phase:24} {format_quantiles(seconds.values())}  ({last})"
        receipts = self._get_seconds("receipt")
        last_id = max(receipts, key=receipts.get)
        splits = {bank_id: each.split_time(self._start) for bank_id, each in self._banks.items()}
        total = sum(sum(each.values()) for each in splits.values())
        yield f"  Until the download: mean, share, maximum, and {last_id} with the last receipt"
        for name, seconds in splits[last_id].items():
            values = np.array([each[name] for each in splits.values()])
            yield (
                f"    {name:24} {values.mean():6.2f} {values.sum() / total:4.0%} "
                f"{values.max():7.2f} {seconds:7.2f}"
            )
        for replica in select_events(self._results.record, "replica"):
            ids = [k for k, v in self._banks.items() if v.replica_address == replica["address"]]
            seconds = format_quantiles(splits[each]["upload"] for each in ids)
            yield f"    {len(ids)} uploads to {replica['name']}: {seconds}"

    def _format_machines(self) -> Iterator[str]:
        downloaded, scored = (
            self._start + max(compute_quantiles(self._get_seconds(phase).values(), [90]), default=0)
            for phase in PHASES[-2:]
        )
        groups = defaultdict(list)
        for name, samples in self._results.machines.items():
            groups[name if name in self._results.replicas else "bank machines"].append(samples)
        yield "  Mean per machine, until 90% of the downloads"
        for name, machines in groups.items():
            yield f"    {name:14} {_format_usage(machines, self._start, downloaded)}"
        if scored > downloaded:
            usage = _format_usage(groups["bank machines"], downloaded, scored)
            yield f"  From then until 90% of the passes\n    {'bank machines':14} {usage}"

    def _format_background_work(self) -> Iterator[str]:
        seconds = Counter()
        for each in self._select_bank_events("step"):
            seconds[each["step"]] += (each["end"] - each["start"]) / len(self._results.banks)
        steps = ", ".join(f"{step} {mean:.2f}" for step, mean in seconds.most_common(6))
        yield f"  Mean seconds in steps, in the round's period: {steps}"
        requests, posts = self._requests, self._select_bank_events("post")
        latencies = format_quantiles((e["end"] - e["start"] for e in posts), (50, 99, 100))
        failures = Counter(
            each.get("error", str(each["status"]))[:50]
            for each in requests
            if each["status"] not in (200, 204)
        )
        yield (
            f"  Mailbox: {len(requests)} requests, "
            f"{self._sum_mailbox_megabytes('sent')} MB in, "
            f"{self._sum_mailbox_megabytes('received')} MB out, failures {dict(failures)}"
        )
        yield f"    {len(posts)} posts to the prompt lane: {latencies} s at half / 99% / last"
        peaks = [
            max((e["rss_mib"] for e in select_events(v, "usage", *self._period)), default=0)
            for v in self._results.replicas.values()
        ]
        yield f"  Peak RSS of each replica's processes: {peaks} MiB"

    def _iter_bank_rounds(self) -> Iterator[tuple[str, BankRound]]:
        for each in self._manifest["contributors"]:
            events = self._results.banks.get(each["client_id"], [])
            updates = select_events(events, "update", base=each["base_version"])
            receipts = select_events(events, "receipt", update_id=each["update_id"])
            commits = select_events(events, "commit", round=self.number)
            if updates and receipts and commits:
                yield each["client_id"], BankRound(events, updates[-1], receipts[0], commits[0])

    def _get_seconds(self, phase: str) -> dict[str, float]:
        return {
            bank_id: each.end_times[phase] - self._start
            for bank_id, each in self._banks.items()
            if phase in each.end_times
        }

    def _select_bank_events(self, name: str, **fields: object) -> list[Event]:
        return [
            each
            for events in self._results.banks.values()
            for each in select_events(events, name, *self._period, **fields)
        ]

    def _sum_mailbox_megabytes(self, key: str) -> float:
        return round(sum(each[key] for each in self._requests) / 1e6, 1)


def measure_part_latencies(results: Results) -> dict[int, list[float]]:
    """Return, by part, the seconds from each bank's delivery to the scores of changed accounts.

    A part that precedes the bank's first scores belongs to its history.
    """
    latencies = defaultdict(list)
    for events in results.banks.values():
        first_time = min(
            (each["end"] for each in select_events(events, "scores")), default=math.inf
        )
        for delivery in select_events(events, "delivery", first_time):
            time = delivery["end"]
            if scores := select_events(events, "scores", time, time + SLOT_SECONDS, shards=0):
                latencies[delivery["part"]].append(scores[0]["end"] - time)
    return dict(sorted(latencies.items()))


def _format_usage(machines: list[list[Event]], start: float, end: float) -> str:
    def compute_rate(key: str) -> float:
        changes = [
            np.diff(np.interp([start, end], [e["end"] for e in samples], [e[key] for e in samples]))
            for samples in machines
        ]
        return float(np.mean(changes)) / (end - start)

    return (
        f"{compute_rate('busy'):.2f} of {machines[0][0]['cores']} cores busy, "
        f"{compute_rate('iowait'):.2f} in I/O wait, {compute_rate('steal'):.2f} stolen; "
        f"{compute_rate('received_kb') / 125:.0f} Mbit/s in, {compute_rate('sent_kb') / 125:.0f} "
        f"out; {compute_rate('read_kb') / 1e3:.0f} MB/s read, "
        f"{compute_rate('written_kb') / 1e3:.0f} written"
    )
