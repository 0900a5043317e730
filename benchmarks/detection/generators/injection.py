"""A second implementation of the fault modes, so that the detector is not tuned to one."""

import numpy as np
import polars as pl

from fedspectra.simulation.injection import Fault, inject_fault


def inject_variant(transfers, account_ids, fault: Fault, seed):
    """Return `transfers`, shuffled, with a variant of `fault` if its mode has one."""
    rng = np.random.default_rng(seed)
    count = round(fault.rate * transfers.height)
    chosen = rng.choice(transfers.height, count, replace=False)
    added = transfers[chosen]
    if "transfer_id" in transfers.columns:
        added = added.with_columns(
            transfer_id=transfers["transfer_id"].max() + 10**9 + pl.int_range(count)
        )
    match fault.mode:
        case "duplicate_jittered" if (
            "timestamp" in transfers.columns and transfers["timestamp"].max() > 1e9
        ):
            times = transfers["timestamp"].to_numpy()
            resolution = 86_400 if (times % 86_400 == 0).all() else 1
            jitter = np.round(rng.normal(0, 3600, count) / resolution) * resolution
            rows = pl.concat(
                [transfers, added.with_columns(pl.col("timestamp") + pl.Series(jitter))]
            )
        case "uniform_phantom":
            src, dst = rng.choice(account_ids.to_numpy(), (2, count))
            rows = pl.concat(
                [transfers, added.with_columns(src=src, dst=dst)], how="vertical_relaxed"
            )
        case "join_fanout":
            rows = pl.concat([transfers, added.with_columns(pl.col("dst").shuffle(seed))])
        case "wrong_join":
            destinations = transfers["dst"].clone().scatter(chosen, added["dst"].shuffle(seed))
            rows = transfers.with_columns(dst=destinations)
        case "dropped_partition":
            rows = transfers[np.argsort(transfers["src"].to_numpy(), kind="stable")[count:]]
        case "dropped_time_window":
            rows = transfers.sort("timestamp") if "timestamp" in transfers.columns else transfers
            rows = rows.head(transfers.height - count)
        case "truncated_hubs":
            ranks = transfers.select(pl.int_range(pl.len()).over("src")).to_series().to_numpy()
            rows = transfers.filter(ranks <= np.quantile(ranks, 1 - fault.rate, method="lower"))
        case _:
            rows = inject_fault(transfers, account_ids, fault, seed)
    return rows.sample(fraction=1, shuffle=True, seed=seed)
