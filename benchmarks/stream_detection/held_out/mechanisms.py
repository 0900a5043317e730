"""The ways in which an ingest job duplicates, invents or drops rows."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import polars as pl

from .network import ACCOUNT_STRIDE
from .recording import Conventions
from .sampling import draw_log_uniform


@dataclass(frozen=True)
class Job:
    """A defective job, which should change about `rate` of `rows`."""

    rng: np.random.Generator
    rate: float
    rows: pl.DataFrame  # The correct rows of the incident's parts
    earlier_rows: pl.DataFrame
    bank_index: int
    conventions: Conventions

    def select_random(self, is_eligible: pl.Series | None = None) -> np.ndarray:
        """Return a mask of `rate` of all rows, drawn from the eligible ones while they suffice."""
        mask = np.ones(len(self.rows), bool) if is_eligible is None else is_eligible.to_numpy()
        return mask & (self.rng.random(len(mask)) * mask.mean() < self.rate)

    def select_groups(self, key: pl.Expr) -> np.ndarray:
        """Return a mask of all rows of random values of `key`, about `rate` of the rows."""
        keys = self.rows.select(key).to_series().to_numpy()
        _, groups, counts = np.unique(keys, return_inverse=True, return_counts=True)
        order = self.rng.permutation(len(counts))
        midpoints = np.cumsum(counts[order]) - counts[order] / 2
        return np.isin(groups, order[midpoints < self.rate * len(keys)])

    def select_part_tails(self) -> np.ndarray:
        """Return a mask of the last `rate` of each part's rows, rounded at random."""
        _, counts = np.unique(self.rows["step"].to_numpy(), return_counts=True)
        tail_counts = np.floor(self.rate * counts + self.rng.random(len(counts)))
        return np.arange(len(self.rows)) >= np.repeat(np.cumsum(counts) - tail_counts, counts)

    def select_channel(self) -> np.ndarray:
        channels = self.rows["channel"]
        return self.select_random(channels == channels[int(self.rng.integers(len(channels)))])

    def select_own_accounts(self) -> np.ndarray:
        is_debit = pl.col("src_bank") == self.bank_index
        return self.select_groups(pl.when(is_debit).then("src").otherwise("dst"))

    def sample_rows(self) -> pl.DataFrame:
        return self.rows.filter(self.select_random())

    def renew_ids(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return `rows` with null transfer ids, which `inject_incident` replaces with new ones."""
        return rows.with_columns(transfer_id=pl.lit(None, pl.Int64))

    def invent_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Return `rows` with new transfer ids, and new references where they have one."""
        references = pl.Series(self.rng.integers(1, 2**53, size=len(rows)))
        return self.renew_ids(rows).with_columns(pl.col("end_to_end_id") * 0 + references)


@dataclass(frozen=True)
class Change:
    added_rows: pl.DataFrame | None = None
    is_removed: np.ndarray | None = None  # One value per row of `Job.rows`


def redeliver_messages(job: Job) -> Change:
    """A queue delivers random rows again, in the same part or one of the next two."""
    rows = job.sample_rows()
    delays = pl.Series(job.rng.choice(3, len(rows), p=[0.7, 0.2, 0.1]), dtype=pl.Int32)
    return Change(rows.with_columns(pl.col("step") + delays))


def overlap_extracts(job: Job) -> Change:
    """Each extract starts before the previous one ended."""
    return Change(job.rows.filter(job.select_part_tails()).with_columns(pl.col("step") + 1))


def retry_writes(job: Job) -> Change:
    """A write that timed out is repeated, with a new id and a later timestamp."""
    rows, resolution = job.sample_rows(), job.conventions.time_resolution
    delays = draw_log_uniform(job.rng, 2, 90) * job.rng.uniform(1, 2, len(rows))
    ticks = np.floor(delays / resolution + job.rng.random(len(rows))).astype(np.int64)
    rows = rows.with_columns(pl.col("timestamp") + pl.Series(ticks * resolution))
    return Change(job.renew_ids(rows))


def join_duplicate_accounts(job: Job) -> Change:
    """Some accounts have two current rows in a joined table."""
    return Change(job.rows.filter(job.select_own_accounts()))


def write_channel_twice(job: Job) -> Change:
    """During a migration, two systems export rows of one channel under their own ids."""
    return Change(job.renew_ids(job.rows.filter(job.select_channel())))


def reload_parts(job: Job) -> Change:
    """Some whole parts are loaded again with the next one."""
    rows = job.rows.filter(job.select_groups(pl.col("step")))
    return Change(rows.with_columns(pl.col("step") + 1))


def leak_test_traffic(job: Job) -> Change:
    """A load test writes payments among a pool of the bank's accounts."""
    rows, rng = job.sample_rows(), job.rng
    payers = job.earlier_rows["src"].tail(200_000).to_numpy()
    accounts = np.unique(payers[payers // ACCOUNT_STRIDE == job.bank_index])
    pool = rng.permutation(accounts)[: int(draw_log_uniform(rng, 50, 50_000))]
    indices = rng.integers(len(pool), size=len(rows))
    rows = rows.with_columns(
        src=pool[indices],
        dst=pool[indices - rng.integers(1, len(pool), size=len(rows))],
        src_bank=pl.lit(job.bank_index, pl.Int16),
        dst_bank=pl.lit(job.bank_index, pl.Int16),
    )
    return Change(job.invent_rows(rows))


def leak_declined_payments(job: Job) -> Change:
    """A status filter is lost, so attempts within real relationships appear as payments."""
    rows = job.sample_rows()
    attempts = job.earlier_rows[job.rng.integers(len(job.earlier_rows), size=len(rows))]
    cents = np.ceil(attempts["cents"].to_numpy() * job.rng.lognormal(0.2, 0.5, len(rows)))
    rows = rows.with_columns(
        *attempts.select("src", "dst", "src_bank", "dst_bank", "channel"),
        cents=cents.astype(np.int64),
    )
    return Change(job.invent_rows(rows))


def restamp_backfill(job: Job) -> Change:
    """A backfill writes consecutive old rows with the load time and new transfer ids."""
    rows = job.sample_rows().head(len(job.earlier_rows))
    offset = int(job.rng.integers(len(job.earlier_rows) - len(rows) + 1))
    old_rows = job.earlier_rows.slice(offset, len(rows))
    return Change(job.renew_ids(old_rows.with_columns(*rows.select("timestamp", "step", "order"))))


def export_contra_entries(job: Job) -> Change:
    """The contra entry of a posting is exported as a payment in the opposite direction."""
    rows = job.sample_rows()
    rows = rows.with_columns(src="dst", dst="src", src_bank="dst_bank", dst_bank="src_bank")
    return Change(job.renew_ids(rows))


def _shift_payees(job: Job, rows: pl.DataFrame) -> pl.DataFrame:
    """Give each row the payee of the next row of its direction, so one endpoint stays internal."""
    payee = pl.col("dst", "dst_bank")
    is_debit = pl.col("src_bank") == job.bank_index
    return rows.with_columns(payee.shift(-1).fill_null(payee.first()).over(is_debit))


def join_on_ambiguous_key(job: Job) -> Change:
    """A join of debit and credit legs also matches the credit leg of another payment."""
    return Change(_shift_payees(job, job.sample_rows()))


def misalign_payees(job: Job) -> Change:
    """Rows receive the payee of another row; the row count does not change."""
    is_removed = job.select_random()
    rows = job.rows.filter(is_removed)
    shifted_rows = _shift_payees(job, rows)
    is_changed = (shifted_rows["dst"] != rows["dst"]).to_numpy()
    is_removed[np.flatnonzero(is_removed)] = is_changed
    return Change(shifted_rows.filter(is_changed), is_removed)


def lose_messages(job: Job) -> Change:
    return Change(is_removed=job.select_random())


def lose_account_shard(job: Job) -> Change:
    return Change(is_removed=job.select_own_accounts())


def truncate_parts(job: Job) -> Change:
    return Change(is_removed=job.select_part_tails())


def skip_parts(job: Job) -> Change:
    return Change(is_removed=job.select_groups(pl.col("step")))


def reject_channel_format(job: Job) -> Change:
    return Change(is_removed=job.select_channel())


def lose_credits(job: Job) -> Change:
    return Change(is_removed=job.select_random(job.rows["src_bank"] != job.bank_index))


def lose_bank_routes(job: Job) -> Change:
    """An inner join with an incomplete routing table loses all rows of some bank pairs."""
    return Change(is_removed=job.select_groups(pl.col("src_bank") + pl.col("dst_bank")))


def overflow_amounts(job: Job) -> Change:
    """A narrow numeric type rejects the largest amounts."""
    cents = job.rows["cents"].to_numpy()
    return Change(is_removed=cents > np.quantile(cents, 1 - job.rate))


_MECHANISMS_BY_KIND = {
    "duplicate": (
        redeliver_messages,
        overlap_extracts,
        retry_writes,
        join_duplicate_accounts,
        write_channel_twice,
        reload_parts,
    ),
    "phantom": (
        leak_test_traffic,
        leak_declined_payments,
        restamp_backfill,
        export_contra_entries,
        join_on_ambiguous_key,
        misalign_payees,
    ),
    "drop": (
        lose_messages,
        lose_account_shard,
        truncate_parts,
        skip_parts,
        reject_channel_format,
        lose_credits,
        lose_bank_routes,
        overflow_amounts,
    ),
}
# The kind of fault and the function of each mechanism, by name.
MECHANISMS: dict[str, tuple[str, Callable[[Job], Change]]] = {
    function.__name__: (kind, function)
    for kind, functions in _MECHANISMS_BY_KIND.items()
    for function in functions
}
