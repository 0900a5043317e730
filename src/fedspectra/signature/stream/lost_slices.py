"""Estimates from stored rows how much of a loss of accounts, shards or banks is left."""

import math

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.panel import (
    BANKS,
    EXTERNAL_ACCOUNTS,
    OWN_ACCOUNTS,
    SHARDS,
    Panel,
    list_slice_keys,
)
from fedspectra.signature.stream.rows import Rows

SLICE_GROUPS = {
    "silent_shards": SHARDS,
    "silent_banks": BANKS,
    "silent_accounts": OWN_ACCOUNTS + EXTERNAL_ACCOUNTS,
}
"""By statistic: the groups of its slices."""


def estimate_lost_fraction(
    incident: Incident, rows: Rows, panel: Panel, is_affected: BoolArray, is_healthy: BoolArray
) -> float:
    """Return the fraction of the rows lost in `incident` that the slots `is_affected` still lack.

    One restored part ends every run of silence, so this compares each slice's row count with its
    share in the slots `is_healthy`. If a share `r` of the slices lacks a fraction `f` of its rows,
    the ratios have a variance of at least `r * (1 - r) * f**2` beyond sampling noise. Any other
    change of the shares raises the estimate.
    """
    slices = panel.find_slices(list_slice_keys(rows))
    masks = [rows.is_routine & each[rows.slot_indices] for each in (is_affected, is_healthy)]
    counts, healthy_counts = (
        np.bincount(slices[mask].ravel() + 1, minlength=len(panel.groups) + 1)[1:] for mask in masks
    )
    scale = masks[0].sum() / max(masks[1].sum(), 1)
    expected_counts = scale * healthy_counts
    # An account has too few rows for a precise estimate, so accounts count only by themselves.
    names = [name for name in SLICE_GROUPS if name in incident.evidence]
    names = [name for name in names if name != "silent_accounts"] or names
    variances = []
    for group in (group for name in names for group in SLICE_GROUPS[name]):
        is_member = (panel.groups == group) & (expected_counts > 0)
        if is_member.any():
            observed, expected = counts[is_member], expected_counts[is_member]
            excess = ((observed - expected) ** 2 - observed) / expected - scale
            variances.append(max(excess.sum() / expected.sum(), 0.0))
    lost_share = min(max(incident.rate, 0.01), 0.5)
    return math.sqrt(max(variances, default=1.0) / (lost_share * (1 - lost_share)))
