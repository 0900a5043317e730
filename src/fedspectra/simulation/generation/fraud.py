"""Fraud rings, and legitimate accounts that resemble them.

Victims pay mules (one hop), and mules forward the money to their ring's collector, which is
recognizable only through the mules' own neighbours (two hops). Fraud accounts also make ordinary
payments, and some are inactive, so that no model can be perfect. A ring of the new pattern has no
victims: its accounts pay amounts just below a reporting limit to strangers.
"""

import numpy as np
import polars as pl

from fedspectra.arrays import Int64Array
from fedspectra.simulation.generation.payments import create_frame, draw_times
from fedspectra.simulation.generation.population import Population
from fedspectra.simulation.generation.rings import RING_SIZE, Lifecycles
from fedspectra.simulation.generation.settings import DAY_SECONDS, WINDOW_SECONDS

_PAYOUTS_PER_WINDOW = 14
_VICTIMS_PER_WINDOW = 4.5


class FraudModel:
    """Draws the transfers of fraud rings in any time range."""

    def __init__(
        self,
        population: Population,
        members: Int64Array,
        lifecycles: Lifecycles,
        rng: np.random.Generator,
    ) -> None:
        self._population, self._rng = population, rng
        self._cumulative_vulnerability = np.cumsum(population.vulnerability)
        self._lifecycles = lifecycles
        ranks = np.arange(len(members))
        is_mule = (ranks % RING_SIZE > 0) & (rng.random(len(members)) < 0.88)
        is_mule &= ~lifecycles.has_new_pattern[members]
        self._mules = members[is_mule]
        self._collectors = members[ranks - ranks % RING_SIZE][is_mule]
        self._peers = members[ranks - 1][is_mule]
        self._intensities = rng.lognormal(-0.15, 0.55, len(self._mules))

    def create_background(self, duration: float) -> pl.DataFrame:
        """Return the ordinary level of fraud, and look-alike private sellers."""
        victim_counts = _VICTIMS_PER_WINDOW * self._intensities * duration / WINDOW_SECONDS
        sellers = np.flatnonzero(self._rng.random(len(self._population.is_fraud)) < 0.04)
        sellers = np.repeat(sellers, self._rng.poisson(3 * duration / WINDOW_SECONDS, len(sellers)))
        sales = create_frame(
            self._choose_victims(sellers),
            sellers,
            self._rng.lognormal(5.0, 1.1, len(sellers)),
            draw_times(len(sellers), 0, duration, self._rng),
        )
        scams = self._create_scams(victim_counts, 0, duration)
        return pl.concat([scams, sales, self._create_payouts(duration)])

    def create_wave(self, bank_index: int, start: float, end: float) -> pl.DataFrame:
        """Return a campaign in which one bank's mules have several times their usual victims."""
        is_targeted = self._population.bank_indices[self._mules] == bank_index
        factor = self._rng.uniform(4, 10) * (end - start) / WINDOW_SECONDS
        return self._create_scams(
            _VICTIMS_PER_WINDOW * factor * self._intensities * is_targeted, start, end
        )

    def _create_scams(self, victim_counts: np.ndarray, start: float, end: float) -> pl.DataFrame:
        rng = self._rng
        scams = np.repeat(np.arange(len(self._mules)), rng.poisson(victim_counts))
        mules = self._mules[scams]
        amounts = rng.lognormal(5.4, 1.0, len(scams))
        times = draw_times(len(scams), start, end, rng)
        recipients = np.where(
            rng.random(len(scams)) < 0.75, self._collectors[scams], self._peers[scams]
        )
        forwarded = create_frame(
            mules,
            recipients,
            amounts * rng.uniform(0.8, 1.0, len(scams)),
            times + rng.exponential(0.5 * DAY_SECONDS, len(scams)),
        )
        received = create_frame(self._choose_victims(mules), mules, amounts, times)
        has_started = times >= self._lifecycles.fraud_start_times[mules]
        is_forwarded = has_started & (rng.random(len(scams)) < 0.45)
        return pl.concat([received.filter(has_started), forwarded.filter(is_forwarded)])

    def _create_payouts(self, duration: float) -> pl.DataFrame:
        rng = self._rng
        payers = np.flatnonzero(self._lifecycles.has_new_pattern)
        mean_count = _PAYOUTS_PER_WINDOW * duration / WINDOW_SECONDS
        payers = np.repeat(payers, rng.poisson(mean_count, len(payers)))
        payees = rng.integers(len(self._population.is_fraud), size=len(payers))
        times = rng.uniform(0, duration, len(payers))
        rows = create_frame(payers, payees, rng.uniform(850, 1000, len(payers)), times)
        return rows.filter(times >= self._lifecycles.fraud_start_times[payers])

    def _choose_victims(self, recipients: Int64Array) -> Int64Array:
        """Return a vulnerable account for each recipient, mostly from the recipient's bank."""
        cumulative, banks = self._cumulative_vulnerability, self._population.bank_indices
        bank_ends = np.searchsorted(banks, np.arange(banks[-1] + 1), "right")
        bounds = np.append(0, cumulative[bank_ends - 1])
        is_local = self._rng.random(len(recipients)) < 0.6
        lower = np.where(is_local, bounds[banks[recipients]], 0)
        upper = np.where(is_local, bounds[banks[recipients] + 1], bounds[-1])
        return np.searchsorted(cumulative, self._rng.uniform(lower, upper))
