"""One bank's files, graph store and monitor, judged by the detector. A step is 5 minutes."""

import shutil

import polars as pl
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.evidence import Evidence, FeedStatus, Interval
from fedspectra.signature.feed.schedule import FeedObservation, FeedSchedule
from fedspectra.signature.stream.store import StreamStore
from fedspectra.tables import BankSource
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.signature.stream.feeds import ACCOUNT_COUNT, HISTORY_END, create_feed
from tests.support.weighting.rounds import create_contribution, create_policy

SRC, DST, TIME, STEP = (pl.col(name) for name in ("src", "dst", "timestamp", "step"))
DAY = 86_400


def sample_share(rows, share):
    return rows.filter(pl.struct("timestamp", "amount").hash(1) % 1000 < 1000 * share)


FAULTS = {
    "healthy": lambda rows: rows,
    "duplicate": lambda rows: pl.concat([rows, sample_share(rows, 0.5)]),
    "random_drop": lambda rows: sample_share(rows, 0.35),
    "lost_inbound": lambda rows: rows.filter(SRC < ACCOUNT_COUNT),
    "truncation": lambda rows: rows.filter(TIME % 300 < 200),
    "wrong_mapping": lambda rows: rows.with_columns(DST ^ 7),
    "swapped": lambda rows: rows.with_columns(src=DST, dst=SRC),
    "amount_scale": lambda rows: rows.with_columns(pl.col("amount") * 100),
    "shift_ahead": lambda rows: rows.with_columns(TIME + 7200),
    "shift_behind": lambda rows: rows.with_columns(TIME - 5 * 3600),
}
KINDS = dict.fromkeys(("random_drop", "lost_inbound", "truncation"), "drop") | {
    "wrong_mapping": "phantom",
    "shift_ahead": "time_shift",
    "shift_behind": "time_shift",
}


class RunningBank:
    """It starts with its history as one part per day, which `prepare_history` may change."""

    def __init__(
        self, directory, seed=0, has_dates=False, prepare_history=None, schedule=None, **settings
    ):
        self.schedule = schedule or FeedSchedule()
        self.directory, self.has_dates = directory, has_dates
        self.feed = create_feed(
            seed, **{"step_count": 96, "rows_per_slot": 150, "history_days": 3} | settings
        )
        self.parts = directory / "parts"
        self.parts.mkdir(parents=True)
        self.accounts = directory / "accounts.parquet"
        self.feed.account_ids.to_frame("account_id").write_parquet(self.accounts)
        self.source = BankSource(accounts=self.accounts, transfers=self.parts, settle_seconds=0)
        self.set_aside_tables = ()
        self.entry, self.entries, self.step = None, [], 0
        self._state = create_initial_state()
        history = self.get_rows(0)
        if prepare_history:
            self.write_part("history", prepare_history(history))
        else:
            for (day,), rows in history.group_by(TIME // DAY, maintain_order=True):
                self.write_part(f"day-{day}", rows)
        self.restart()
        self.run_round()

    def get_rows(self, step):
        return self.feed.transfers.filter(step=step).drop("step")

    def write_part(self, name, rows):
        rows = rows.with_columns(TIME // DAY * DAY) if self.has_dates else rows
        rows.write_parquet(self.parts / f"{name}.parquet")

    def restart(self, *lost_names):
        for name in lost_names:
            shutil.rmtree(self.directory / name, ignore_errors=True)
        self.graphs = GraphStore(self.directory / "graphs")
        self.stream = StreamStore(self.directory / "stream")
        if self.graphs.get_latest():
            self._record_snapshot()
        self.poll(was_running=False)

    @property
    def time(self):
        return HISTORY_END + 300 * self.step

    def poll(self, was_running=True):
        if self.graphs.ingest(self.source):
            self._record_snapshot(self.time if was_running else None)
            self.graphs.collect_garbage()

    def append_part(self, name, rows):
        self.write_part(name, rows)
        self.poll()

    def run_steps(self, count, fault="healthy", deliver=None, has_rounds=True):
        """Return the entries of `count` steps, whose rows `deliver(bank, rows)` writes."""
        first, transform = len(self.entries), FAULTS.get(fault, fault)
        for _ in range(count):
            self.step += 1
            rows = transform(self.get_rows(self.step))
            if deliver:
                deliver(self, rows)
            elif len(rows):
                self.append_part(f"part-{self.step}", rows)
            if has_rounds:
                self.run_round()
        return self.entries[first:]

    def run_round(self, **changes):
        if self.stream.has_settled_export(self.time):
            self._record_snapshot()
        feed = self.report.feed and replace(self.report.feed, observed_at=self.time)
        evidence = {"stream": self.report.select_evidence(self._get_cursor())}
        fields = {"base_version": len(self.entries), "snapshot": self.graphs.get_latest().snapshot}
        contributions = [create_contribution("0", evidence=evidence, feed=feed, **fields)]
        contributions[0] = replace(contributions[0], set_aside_tables=self.set_aside_tables)
        time = self.time
        interval = Interval(token=str(time), snapshot=1, start_time=time, end_time=time)
        fields["feed"] = FeedStatus(window_start=0, latest_time=time)
        fields["evidence"] = {"stream": Evidence(intervals=(interval,))}
        contributions += [create_contribution(name, **fields) for name in "12"]
        weights = weigh_round(
            contributions, self._state, create_policy(), len(self.entries), **changes
        )
        self._state, self.entry = weights.state, weights.contributors[0]
        self.entries.append(self.entry)

    def describe_incidents(self):
        return [(each.kind, each.is_open) for each in self.entry.incidents]

    def _get_cursor(self):
        return self.entry.cursors.get("stream") if self.entry else None

    def _record_snapshot(self, arrived_at=None):
        incidents = self.entry.incidents if self.entry else None
        arguments = (self.graphs.get_latest(), incidents, self._get_cursor())
        observation = FeedObservation(self.time, arrived_at, None, self.schedule)
        self.report = self.stream.record_snapshot(*arguments, observation)
