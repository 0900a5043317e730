"""A whole backtest: the replay of the real rows, and the trials that start from it."""

import math
import multiprocessing
import tempfile
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median_high

import msgspec
import numpy as np

from fedspectra.arrays import Int64Array
from fedspectra.backtest.deliveries import plan_deliveries
from fedspectra.backtest.faults import FAULTS
from fedspectra.backtest.replay import BankReplay
from fedspectra.backtest.shared_graph import open_shared_graph, save_checkpoint, write_shared_graph
from fedspectra.backtest.trials import Run, Trial, run_trials, start_worker
from fedspectra.client.config import ClientConfig
from fedspectra.client.coverage import Gap, find_gaps
from fedspectra.client.inspection import assess_window, detach_spools, ingest_temporarily
from fedspectra.client.model_features import apply_model_policy
from fedspectra.detection.incident_reports import create_reports
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import FedspectraError, InputError
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.signature import FaultKind
from fedspectra.signature import compute_signature
from fedspectra.tables.control_totals import ControlTotalsReader

ProgressCallback = Callable[[str, int, int], None]
"""Receives a stage's name, its completed items, and their total."""

_ONSET_QUANTILES = (0.2, 0.5, 0.8)
"""Of the replayed rows, so that faults begin in the hours in which the bank has rows."""
_MIN_TRIAL_DELIVERY_COUNT = 3


class Sensitivity(msgspec.Struct, frozen=True, kw_only=True):
    """How well the detector sees one fault in the bank's own rows."""

    fault: str
    kind: FaultKind
    description: str
    smallest_rate: float | None
    """The smallest tried rate that is caught at every onset, as are all larger ones."""
    delay_seconds: int | None
    """The median delay at that rate."""
    advice: list[str]
    trials: list[Trial]


class Backtest(msgspec.Struct, frozen=True, kw_only=True):
    """The result of `run_backtest`. Times are Unix seconds on the clock of the timestamps."""

    incidents: list[IncidentReport]
    sensitivity: list[Sensitivity]
    """Empty if the replay has no period without an incident."""
    bank_id: str
    baseline_seconds: int
    """The time span of the rows before `replayed_from`."""
    replayed_from: int
    replayed_until: int
    account_count: int
    transfer_count: int


@dataclass
class Steps:
    """The values of each step after the history, for plots."""

    row_counts: list[int]
    suspicions: list[float] = field(default_factory=list)
    trusts: list[float] = field(default_factory=list)
    flags: list[bool] = field(default_factory=list)


def run_backtest(
    config: ClientConfig, fault_names: Collection[str], report_progress: ProgressCallback
) -> tuple[Backtest, Steps]:
    """Replay the files of `config`. Nothing in its state directory changes."""
    source, policy = apply_model_policy(config)
    source, bank_id = detach_spools(source), "bank"
    with suppress(FedspectraError):  # The bank has not joined yet.
        bank_id = read_kit(config.kit_directory, "bank").name
    with tempfile.TemporaryDirectory(prefix="fedspectra-backtest-") as name:
        directory = Path(name)
        report_progress("Reading the files", 0, 1)
        with ingest_temporarily(source, config.state_directory) as (_, graph):
            if graph.time_kind not in ("instant", "date"):
                raise InputError(
                    "A backtest replays the transfers by their dates or times, which they lack. "
                    'Map timestamp = "NAME" under [input.columns], or use `inspect` for one window.'
                )
            order, stops, start_time, history_seconds = plan_deliveries(graph, config.feed)
            if len(stops) == 1:
                raise InputError("The transfers are one delivery, and a backtest needs several.")
            window_incident = assess_window(bank_id, graph, compute_signature(graph), policy)
            gaps = find_gaps(graph, source, config.feed, config.matching)
            write_shared_graph(graph, order, directory)
            del graph, order
        report_progress("Reading the files", 1, 1)
        graph, totals = open_shared_graph(directory), None
        if location := source.control_totals:
            totals = ControlTotalsReader().read_totals(location, source).sort("period_end")
        run = Run(BankReplay(bank_id, graph, start_time, config.feed, totals), policy)
        steps = Steps(np.diff(stops).tolist())
        incidents: dict[str, IncidentReport] = {}
        futures: dict[Future[list[Trial]], str] = {}
        context = multiprocessing.get_context("spawn")
        pool = ProcessPoolExecutor(min(get_thread_count(), len(fault_names)), context, start_worker)
        try:
            for checkpoint, onset, end in _replay_rows(
                run, stops, directory, steps, incidents, report_progress
            ):
                arguments = stops[onset : end + 1], start_time + SLOT_SECONDS * onset
                futures |= {
                    pool.submit(run_trials, checkpoint, f, *arguments): f
                    for f in FAULTS
                    if f in fault_names
                }
            for count, future in enumerate(as_completed(futures), 1):
                future.result()  # The first error cancels the other trials.
                report_progress("Injecting faults", count, len(futures))
        finally:
            pool.shutdown(cancel_futures=True)
    reports = [*incidents.values()]
    if window_incident and window_incident.kind not in {each.kind for each in reports}:
        reports.insert(0, window_incident)
    trials = {
        name: [each for future in futures if futures[future] == name for each in future.result()]
        for name in futures.values()
    }
    return Backtest(
        incidents=reports,
        sensitivity=[_summarize_trials(name, each, gaps) for name, each in trials.items()],
        bank_id=bank_id,
        baseline_seconds=history_seconds,
        replayed_from=start_time,
        replayed_until=start_time + SLOT_SECONDS * (len(stops) - 1),
        account_count=graph.account_count,
        transfer_count=int(stops[-1]),
    ), steps


def _replay_rows(
    run: Run,
    stops: Int64Array,
    directory: Path,
    steps: Steps,
    incidents: dict[str, IncidentReport],
    report_progress: ProgressCallback,
) -> Iterator[tuple[Path, int, int]]:
    """Add each round to `steps` and `incidents`, and yield the periods that suit a trial.

    Each is a checkpoint, its step, and the last step of the trial. None has an incident, so only
    the injected fault can cause a flag.
    """
    trial_length = min(SLOTS_PER_DAY, len(stops) // (len(_ONSET_QUANTILES) + 1))
    onsets, last_incidents, candidate = _plan_onsets(stops, trial_length), None, None
    for step, stop in enumerate(stops.tolist()):
        entry = run.run_round(stop)
        if entry.incidents != last_incidents:
            incidents |= {each.incident_id: each for each in create_reports(entry, time.time())}
            last_incidents = entry.incidents
        if step:
            steps.suspicions.append(entry.suspicion)
            steps.trusts.append(entry.trust)
            steps.flags.append(entry.flagged)
        if entry.flagged:
            candidate = None
        elif candidate and step == candidate[2]:
            yield candidate
            candidate, onsets = None, onsets[1:]
        elif not candidate and onsets and step >= onsets[0]:
            end = max(step + trial_length, _skip_deliveries(stops, step))
            candidate = directory / f"checkpoint-{len(onsets)}", step, end
            save_checkpoint(run, candidate[0])
        report_progress("Replaying", step + 1, len(stops))


def _plan_onsets(stops: Int64Array, trial_length: int) -> list[int]:
    """Return the ascending steps after which the trials should begin."""
    last_stop = stops[-1 - trial_length]
    rows = stops[0] + np.multiply(_ONSET_QUANTILES, last_stop - stops[0])
    return [max(step, 1) for step in stops.searchsorted(rows).tolist()]


def _skip_deliveries(stops: Int64Array, onset: int) -> int:
    """Return the step that is `_MIN_TRIAL_DELIVERY_COUNT` deliveries after `onset`."""
    end = onset
    for _ in range(_MIN_TRIAL_DELIVERY_COUNT):
        end = int(stops.searchsorted(stops[min(end, len(stops) - 1)], "right"))
    return end


def _summarize_trials(name: str, trials: list[Trial], gaps: dict[Gap, str]) -> Sensitivity:
    fault = FAULTS[name]
    missed_rate = max((each.rate for each in trials if each.delay_seconds is None), default=0)
    rate = min((rate for rate in fault.rates if rate > missed_rate), default=None)
    delays = [each.delay_seconds or math.inf for each in trials if each.rate == rate]
    can_improve = missed_rate > 0 or len(fault.rates) == 1
    return Sensitivity(
        fault=name,
        kind=fault.kind,
        description=fault.description,
        smallest_rate=rate,
        delay_seconds=int(median_high(delays)) if delays else None,
        advice=[gaps[gap] for gap in fault.gaps if gap in gaps and can_improve],
        trials=trials,
    )
