"""Clock shifts in a consortium whose banks all export every 30 minutes, in any order."""

import random

import polars as pl
import pytest

from fedspectra.protocol.evidence import Evidence, FeedStatus, Interval
from tests.signature.stream.feeds import HISTORY_END
from tests.signature.stream.running_bank import TIME, RunningBank
from tests.weighting.rounds import Consortium, create_contribution

STEPS_PER_EXPORT = 6
ORDER_COUNT = 20


def record_reports(directory, shifts, backfill_indices=()):
    """Return, per export, the bank's reports. Its timestamps are off by its one of `shifts`.

    The exports of `backfill_indices` come after the rows of an earlier half hour.
    """
    bank = RunningBank(directory, history_days=2, step_count=STEPS_PER_EXPORT * len(shifts))
    reports = []
    for index, shift in enumerate(shifts):
        steps = range(index * STEPS_PER_EXPORT + 1, (index + 1) * STEPS_PER_EXPORT + 1)
        rows = pl.concat(map(bank.get_rows, steps))
        reports.append([])
        if index in backfill_indices:
            bank.append_part(f"old-{index}", rows.with_columns(TIME - 3600, pl.col("amount") + 1))
            reports[-1].append(bank.report)
        bank.append_part(f"part-{index}", rows.with_columns(TIME + shift))
        reports[-1].append(bank.report)
    return reports


def list_shift_flags(reports, seed, first_share=0.5):
    """Return, per export, whether a time shift is open.

    The other banks report first in a random `first_share` of the exports.
    """
    consortium, rng, flags = Consortium(), random.Random(seed), []
    report, export_count, entry = reports[0][0], 1, None

    def run_round():
        time = HISTORY_END + 300 * STEPS_PER_EXPORT * export_count
        interval = Interval(token=str(time), snapshot=1, start_time=time, end_time=time)
        peer = {
            "evidence": {"stream": Evidence(intervals=(interval,))},
            "feed": FeedStatus(window_start=0, latest_time=time, max_pause=0),
        }
        evidence = {"stream": report.select_evidence(entry and entry.cursors["stream"])}
        own = create_contribution("0", evidence=evidence, feed=report.feed)
        return consortium.run_round([own, *(create_contribution(name, **peer) for name in "12")])[0]

    for index, export_reports in enumerate(reports):
        if rng.random() < first_share:
            export_count = index + 1
            entry = run_round()
        for report in export_reports:  # noqa: B007
            entry = run_round()
        export_count = index + 1
        entry = run_round()
        flags.append(
            any(each.is_open and "clock_offset" in each.evidence for each in entry.incidents)
        )
    return flags


def test_backward_shift_is_flagged_until_it_ends(tmp_path):
    reports = record_reports(tmp_path, [0] * 8 + [-3600] * 10 + [0] * 6)
    for seed in range(ORDER_COUNT):
        flags = list_shift_flags(reports, seed)
        assert not any(flags[:8]) and all(flags[13:18]) and not flags[-1], seed
    for first_share in (0, 1):
        assert all(list_shift_flags(reports, 0, first_share)[11:18]), "within 2 hours"


@pytest.mark.parametrize("backfill_indices", [(), (8, 9, 10, 14)])
def test_healthy_exports_are_no_time_shift(tmp_path, backfill_indices):
    reports = record_reports(tmp_path, [0] * 20, backfill_indices)
    assert not any(any(list_shift_flags(reports, seed)) for seed in range(ORDER_COUNT))
