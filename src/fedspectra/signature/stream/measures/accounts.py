"""Slices of the panel that act out of character: silent, in the opposite role, or as a block."""

from typing import ClassVar, Self

import numpy as np

from fedspectra.detection import stream_statistics
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.signature.stream.measures.base import MIN_ROW_COUNT, Measure, Moments, SlotFeatures
from fedspectra.signature.stream.panel import BANKS, EXTERNAL_ACCOUNTS, HORIZONS, OWN_ACCOUNTS
from fedspectra.signature.stream.rows import ROLE_MASKS, map_chunks

_BUSIER_HORIZONS = np.maximum(np.arange(len(HORIZONS)) - 6, 0)
"""By horizon: the one within which the slices are expected that are 3 times as busy."""
_SILENCE_PROBABILITIES = np.triu(
    np.exp(-PARAMETERS.overdue_row_count * HORIZONS / HORIZONS[:, None])
)
"""`[i, j]`: the probability that a slice first expected within horizon i is silent throughout j."""
_BLOCK_SLOT_COUNT = 48
_MIN_DEVIATION = 2.0
"""The largest of many tests is always positive, so a smaller deviation counts as 0."""


class DenseBlock(Measure):
    """Counts the rows whose accounts both have far more recent partners than usual rows.

    Only small amounts count, because a fraud ring is a dense block of large ones.
    """

    statistic = stream_statistics.DENSE_BLOCK
    min_row_count = MIN_ROW_COUNT

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        rows, panel, conditions = slots.rows, slots.activity.panel, slots.conditions
        is_unreliable = conditions.has_new_accounts or conditions.is_lookback_frozen
        if is_unreliable and not self.is_alarmed(slots):
            return None
        usual_counts = PARAMETERS.partner_slot_count * panel.rows_per_slot * panel.shares
        limits = (
            PARAMETERS.min_dense_partner_count + PARAMETERS.dense_partner_multiple * usual_counts
        )
        slices, is_small = slots.activity.slices[:, :2], slots.strata[0] & rows.is_current
        is_dense = map_chunks(lambda r: rows.partner_counts[r] > limits[slices[r]], len(slices))
        total = rows.sum_by_slot(is_dense[:, 0] & is_dense[:, 1] & is_small)
        return Moments(total, rows.sum_by_slot(is_small))


class ReversedRoles(Measure):
    """Counts the rows in which an account that only sends receives, or the reverse."""

    statistic = stream_statistics.REVERSED_ROLES
    min_routine_row_count = MIN_ROW_COUNT

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        activity, panel, is_routine = slots.activity, slots.activity.panel, slots.rows.is_routine
        keys, slices = slots.rows.endpoint_keys, activity.slices
        opposites = map_chunks(lambda rows: panel.find_slices(keys[rows] ^ ~ROLE_MASKS), len(keys))
        is_reversed = panel.is_one_way[opposites[:, 0]] | panel.is_one_way[opposites[:, 1]]
        is_one_way = is_reversed | panel.is_one_way[slices[:, 0]] | panel.is_one_way[slices[:, 1]]
        total, exposure = (slots.sum_by_stratum(is_routine & m) for m in (is_reversed, is_one_way))
        # Salaries come from accounts that usually receive.
        return slots.add_surge_variance(Moments(total, exposure))


class SilentChannels(Measure):
    """Counts the expected rows of the channels and directions that have stopped."""

    statistic = stream_statistics.SILENT_CHANNELS

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        return Moments(*slots.activity.channel_sums)


class _SilenceMeasure(Measure):
    """Tests whether more slices are silent than stop for reasons of their own.

    The score is that of the clearest binomial test over `group_sets` and `HORIZONS`.
    """

    group_sets: ClassVar[tuple[tuple[int, ...], ...]]
    """The sets of the panel's groups by which a fault can select rows."""

    benign_share: float
    """The share of the slices that may be silent at this bank."""

    @classmethod
    def fit(cls, history: SlotFeatures) -> Self | None:
        """Raise `benign_share` by the slices' overdispersion: the squared coefficient of variation
        of a slice's share of the rows, between blocks of 4 hours."""
        presence, groups = history.activity.presence, history.activity.panel.groups
        presence = presence[:, np.isin(groups, np.concatenate(cls.group_sets))]
        starts = np.arange(0, len(presence), _BLOCK_SLOT_COUNT)
        counts = np.add.reduceat(presence.view(np.uint8), starts, dtype=np.uint8).astype(int)
        # Presence hides the variation of a slice that is in most slots.
        counts = counts[:, counts.sum(axis=0) < len(presence) / 4]
        expected = np.outer(counts.sum(axis=1), counts.sum(axis=0)) / (counts.sum() + 1)
        excess = np.sum((counts - expected) ** 2 - expected * (1 - expected / _BLOCK_SLOT_COUNT))
        dispersion = float(np.clip(excess / (np.sum(expected**2) + 1), 0, 0.6))
        return cls(PARAMETERS.min_benign_share + dispersion)

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        counts = [slots.activity.silence[:, :, each] for each in self.group_sets]
        sizes, silent_counts, _ = np.stack([each.sum(axis=2) for each in counts], 2, dtype=float)
        shares = silent_counts / (sizes + 1)
        # A loss includes the busiest slices, and they are the first to return after it.
        max_counts = (np.sqrt(silent_counts[..., _BUSIER_HORIZONS]) + 1) ** 2
        shares = np.minimum(shares, max_counts / (sizes[..., _BUSIER_HORIZONS] + 1))
        random_shares = np.diff(sizes, prepend=0) @ _SILENCE_PROBABILITIES / (sizes + 1)
        usual = self.benign_share + random_shares
        shares = np.maximum(shares, usual)
        divergences = shares * np.log(shares / usual)
        divergences += (1 - shares) * np.log((1 - shares) / (1 - usual))
        ratios = np.minimum(sizes, PARAMETERS.max_tested_slice_count) * np.abs(divergences)
        test_indices = ratios.reshape(len(ratios), -1).argmax(axis=1)
        clearest = np.arange(len(ratios)), *np.divmod(test_indices, len(HORIZONS))
        deviations = np.sqrt(2 * ratios[clearest])
        deviations *= deviations >= _MIN_DEVIATION
        ages = np.stack([each[2].min(axis=1) for each in counts], 1)[clearest] - 1
        return Moments(deviations, np.maximum(deviations, 1) / shares[clearest], age=ages)


class SilentAccounts(_SilenceMeasure):
    """Tests the own and the external accounts, the senders and the receivers."""

    statistic = stream_statistics.SILENT_ACCOUNTS
    group_sets = (
        OWN_ACCOUNTS,
        EXTERNAL_ACCOUNTS,
        *zip(OWN_ACCOUNTS, EXTERNAL_ACCOUNTS, strict=True),
    )

    def measure_slots(self, slots: SlotFeatures) -> Moments | None:
        if slots.conditions.has_new_accounts and not self.is_alarmed(slots):
            return None
        return super().measure_slots(slots)


class SilentBanks(_SilenceMeasure):
    """Tests the counterparty banks, in both directions and in each."""

    statistic = stream_statistics.SILENT_BANKS
    group_sets = (BANKS, BANKS[:1], BANKS[1:])
