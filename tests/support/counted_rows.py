"""Transfers between a few banks, for the tests of counting."""

import numpy as np
import polars as pl

ACCOUNTS = pl.DataFrame({"account_id": range(20)})


def create_rows(times, seed=0):
    rng = np.random.default_rng(seed)
    codes = ["a", "b", "bbbbdeffxxx", "c", "outsider", None]
    columns = {name: rng.integers(40, size=len(times)) for name in ("src", "dst", "amount")}
    columns |= {name: rng.choice(codes, len(times)).tolist() for name in ("src_bank", "dst_bank")}
    channels = rng.choice(["instant", "batch"], len(times))
    return pl.DataFrame(columns | {"timestamp": times, "channel": channels})
