"""A bank's directory with the rows of a generated feed."""

import polars as pl

from tests.support.signature.stream.feeds import ACCOUNT_COUNT, HISTORY_END, create_feed

HOUR, DAY = 3600, 86_400


def create_transfers(day_count, rows_per_slot=80):
    """Return the rows of the `day_count` days before `HISTORY_END`, with counter ids."""
    feed = create_feed(step_count=0, history_days=day_count, rows_per_slot=rows_per_slot)
    return feed.transfers.drop("step").with_row_index("transfer_id", 1)


def is_in_hours(start, stop):
    """Return whether a row is from `start` to `stop` hours after `HISTORY_END`."""
    return (pl.col("timestamp") - HISTORY_END).is_between(start * HOUR, stop * HOUR, "left")


def split_by_period(transfers, seconds):
    groups = transfers.group_by(period=pl.col("timestamp") // seconds, maintain_order=True)
    return [part for _, part in groups]


def write_bank(directory, parts, settings=""):
    """Write the frames `parts` and a TOML file that ends with `settings`, and return its path."""
    (directory / "transfers").mkdir()
    accounts = pl.DataFrame({"account_id": range(ACCOUNT_COUNT)})
    accounts.write_parquet(directory / "accounts.parquet")
    for index, part in enumerate(parts):
        part.write_parquet(directory / f"transfers/part-{index}.parquet")
    (path := directory / "bank.toml").write_text(
        f'[input]\naccounts = "accounts.parquet"\ntransfers = "transfers"\n{settings}'
    )
    return path
