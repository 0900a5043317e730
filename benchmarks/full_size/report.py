"""Prints the tables of a finished run, and its summary as one line of JSON."""

import json
import re
from collections import Counter
from itertools import pairwise

from benchmarks.full_size.checker import list_violations
from benchmarks.full_size.detection import judge_flags, measure_evidence_delays
from benchmarks.full_size.events import select_events
from benchmarks.full_size.results import Results
from benchmarks.full_size.timing import RoundTiming, format_quantiles, measure_part_latencies
from fedspectra.detection.matching_statistics import MATCHING_SOURCE
from fedspectra.detection.reconciliation.statistics import SLOT_SOURCE

_PRINTED_LINE_COUNT = 30


def print_report(results: Results) -> bool:
    """Return whether the run has kept every promise."""
    timings = [RoundTiming(results, each) for each in results.manifests]
    for timing in timings:
        print(*timing.format_lines(), sep="\n")
    print("\nSeconds from a part to its scores, at half / 99% / the last bank")
    for part, seconds in measure_part_latencies(results).items():
        print(f"  part {part}: {len(seconds)} banks, {format_quantiles(seconds, (50, 99, 100))}")
    summary = {
        "banks": results.plan.banks,
        "rounds": [each.summarize() for each in timings],
        **_report_processes(results),
        "timely_evidence_share": {
            source: _report_evidence(results, source) for source in (MATCHING_SOURCE, SLOT_SOURCE)
        },
        **_report_flags(results),
    }
    _print_log_messages(results)
    violations = list_violations(results)
    print(f"\n{len(violations)} violations", *violations[:_PRINTED_LINE_COUNT], sep="\n  ")
    print(json.dumps(summary | {"violations": len(violations)}))
    return not violations


def _report_processes(results: Results) -> dict[str, object]:
    print("\nProcesses")
    growths, terms = [], set()
    for name, events in results.replicas.items():
        sizes = [each["rss_mib"] for each in select_events(events, "usage")] or [0]
        idle = select_events(events, "usage", before=min(results.round_starts.values(), default=0))
        growths.append(max(sizes) - (idle[-1]["rss_mib"] if idle else 0))
        led = select_events(events, "etcd", is_leader=True)
        terms |= {each["term"] for each in led}
        leaderships = ", ".join(f"term {each['term']} from {each['end']:.0f}" for each in led)
        print(
            f"  {name}: RSS grew by {growths[-1]} to {max(sizes)} MiB, and ended at {sizes[-1]}; "
            f"etcd's leader in {leaderships or 'no term'}"
        )
    usages = [u for events in results.banks.values() if (u := select_events(events, "usage"))]
    peaks = [max(each["anonymous_mib"] for each in samples) for samples in usages]
    cores = [
        sum(max(b["cpu"] - a["cpu"], 0) for a, b in pairwise(u)) / (u[-1]["end"] - u[0]["end"])
        for u in usages
        if len(u) > 1
    ]
    print(f"  clients' peak anonymous MiB, at half / 90% / the largest: {format_quantiles(peaks)}")
    print(f"  clients' mean cores: {format_quantiles(cores)}")
    return {"replica_growth_mib": growths, "etcd_leader_changes": max(len(terms) - 1, 0)}


def _report_evidence(results: Results, source: str) -> float | None:
    """Return the share of new snapshots whose evidence was at most a round late.

    It omits the last round, which has no successor. Matching repeats an unchanged verdict only once
    per slot, so its share is meaningful only if the round interval is at least a slot.
    """
    print(f"\nNew snapshots by the rounds until their {source} evidence counted (None: never)")
    measured = []
    for number, delays in measure_evidence_delays(results, source).items():
        print(f"  round {number}: {dict(Counter(delays).most_common())}")
        measured += delays * (number < results.manifests[-1]["round"])
    return round(sum(each in (0, 1) for each in measured) / len(measured), 4) if measured else None


def _report_flags(results: Results) -> dict[str, object]:
    faults, false_flags = judge_flags(results)
    for title, rows in (("Faulty banks", faults), ("Flagged healthy banks", false_flags)):
        print(f"\n{title}: {len(rows)}")
        for row in rows:
            print("  " + ", ".join(f"{key}={value}" for key, value in row.items()))
    return {
        "faulty": len(faults),
        "rounds_to_flag": dict(Counter(each.get("rounds_to_flag") for each in faults)),
        "healthy_flagged": len(false_flags),
    }


def _print_log_messages(results: Results) -> None:
    counts = Counter(
        re.sub(r"\b[0-9a-f]{16,}\b|\d+(\.\d+)?", "N", match[0])[:150]
        for lines in results.logs.values()
        for line in lines
        if (match := re.search(r"\b(WARNING|ERROR|CRITICAL|Traceback)\b.*", line))
    )
    print("\nWarnings and errors in the logs")
    for message, count in counts.most_common(_PRINTED_LINE_COUNT):
        print(f"  {count:6} {message}")
