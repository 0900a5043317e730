"""A bank's accounts: their activity, opening times, features and labels."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .clock import DAY
from .network import ACCOUNT_STRIDE, Bank, Network

MULE_SHARE = 0.01


@dataclass(frozen=True)
class Accounts:
    """Arrays with one value per account, in order of popularity as a payee."""

    ids: np.ndarray
    activity: np.ndarray
    opening_times: np.ndarray
    is_mule: np.ndarray


def draw_accounts(network: Network, bank: Bank) -> Accounts:
    rng = np.random.default_rng([network.seed, 1, bank.index])
    count = bank.account_count
    ranks = np.arange(count)
    activity = rng.lognormal(0, rng.uniform(0.8, 1.3), count) * (1 + 30 / (1 + ranks / 10))
    activity[rng.random(count) < rng.uniform(0.05, 0.3)] *= 0.01
    opening_times = np.zeros(count)
    launch_count = int(bank.launch_share * count)
    new_count = launch_count + int(rng.uniform(0.004, 0.03) * count)
    opening_times[count - new_count :] = rng.uniform(0, network.end_day * DAY, new_count)
    opening_times[count - launch_count :] = bank.launch_time + rng.uniform(0, 3 * DAY, launch_count)
    is_mule = rng.random(count) < MULE_SHARE
    return Accounts(bank.index * ACCOUNT_STRIDE + ranks, activity, opening_times, is_mule)


def build_account_table(network: Network, bank: Bank, export_time: float) -> pl.DataFrame:
    """Return the accounts that are open at `export_time`, with 6 features and 60% of the labels."""
    accounts = draw_accounts(network, bank)
    rng = np.random.default_rng([network.seed, 2, bank.index])
    count = bank.account_count
    signals = {
        "activity": np.log(accounts.activity),
        "turnover": -np.log((1 + np.arange(count)) / count),
        "tenure": -1.0 * accounts.is_mule - 2.0 * (accounts.opening_times > 0),
        "device_changes": 1.2 * accounts.is_mule,
        "balance": 0.3 * np.log(accounts.activity) - 0.5 * accounts.is_mule,
        "region": np.zeros(count),
    }
    labels = pl.Series(accounts.is_mule.astype(np.int8))
    table = pl.DataFrame(
        {
            "account_id": accounts.ids,
            "label": labels.scatter(np.flatnonzero(rng.random(count) < 0.4), None),
            **{name: rng.normal(signal).astype(np.float32) for name, signal in signals.items()},
        }
    )
    return table.filter(accounts.opening_times <= export_time)
