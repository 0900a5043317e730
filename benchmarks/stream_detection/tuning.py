"""Fits each stream statistic's drift and threshold to the updates that `--records` has kept.

python -m benchmarks.stream_detection.tuning RECORDS_DIRECTORY... [--margin 1.25]

For each drift, the threshold is `margin` times the largest total at a bank without a fault. A
statistic is judged alone, on the faults of its kind, and without the discount of common events.
"""

import argparse
import json
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.stream_detection.replay import BankRun
from benchmarks.stream_detection.summary import GRACE_STEP_COUNT, RATE_BANDS, list_scored_faults
from fedspectra.detection.statistic import Statistic
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import STREAM_SOURCE, Interval

DRIFT_OFFSETS = (-0.25, 0.0, 0.25, 0.5, 1.0)


def list_intervals(run: BankRun) -> list[tuple[int, Interval]]:
    """Return each stream interval of `run` once, with the step that first reported it."""
    intervals = {}
    for step, contribution in enumerate(run.contributions):
        if evidence := contribution.evidence.get(STREAM_SOURCE):
            for interval in evidence.intervals:
                intervals.setdefault(interval.token, (step, interval))
    return [*intervals.values()]


def fit_statistic(
    statistic: Statistic, banks: list[tuple[BankRun, list[tuple[int, Interval]]]], margin: float
) -> list[dict]:
    """Return the results of the present setting, and then of the fitted one for each drift."""
    series = []
    for run, intervals in banks:
        rows = [
            (
                step,
                each.weight,
                score.deviation if (score := each.scores.get(statistic.name)) else 0,
            )
            for step, each in intervals
        ]
        series.append((run, *np.array(rows).reshape(-1, 3).T))
    results = []
    for offset in (None, *DRIFT_OFFSETS):
        drift, limit, totals = statistic.drift + (offset or 0), statistic.max_deviation, []
        for run, steps, weights, deviations in series:
            sums = np.cumsum(weights * (deviations.clip(-limit, limit) - drift))
            totals.append((run, steps, sums - np.minimum.accumulate(sums).clip(max=0)))
        peaks = sorted(each.max(initial=0) for run, _, each in totals if not run.true_incidents)
        threshold = statistic.threshold if offset is None else max(margin * peaks[-1], 1.0)
        caught_count = in_time_count = 0
        for run, steps, each in totals:
            for fault in list_scored_faults(run):
                delays = steps[(each >= threshold) & (steps <= fault.last_step + GRACE_STEP_COUNT)]
                delays = delays[delays >= fault.first_step] - fault.first_step
                if statistic.kind in fault.kinds and len(delays):
                    allowed_delay = next(band[2] for band in RATE_BANDS if fault.rate >= band[0])
                    caught_count += 1
                    in_time_count += bool(delays[0] <= allowed_delay)
        result = {"drift": round(drift, 2), "threshold": round(threshold, 1)}
        result["healthy_peaks"] = np.round(peaks[:-4:-1], 1).tolist()
        results.append(result | {"caught": caught_count, "in_time": in_time_count})
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+", type=Path)
    parser.add_argument("--margin", type=float, default=1.25)
    arguments = parser.parse_args()
    banks = []
    for path in (path for directory in arguments.records for path in directory.glob("*.msgpack")):
        for run in msgspec.msgpack.decode(path.read_bytes(), type=list[BankRun]):
            banks.append((run, list_intervals(run)))
            run.contributions = []
    results = {
        each.name: fit_statistic(each, banks, arguments.margin) for each in STREAM_STATISTICS
    }
    for name, (present, *fitted) in results.items():
        print(f"{name}: {json.dumps(present)}", *map(json.dumps, fitted), sep="\n    ")
    print(json.dumps(results))


if __name__ == "__main__":
    main()
