"""Every fitted number of the window tests. `python -m benchmarks.detection.tuning` prints them."""

from typing import NamedTuple


class Margins(NamedTuple):
    """Coefficients of the terms whose root sum of squares is the size that raises an alarm."""

    multiples: dict[str, float]
    """By the name of a term of `scoring.compute_terms`."""
    floors: dict[str, float]
    """The smallest size that raises an alarm: by consortium test, and one for all of `history`."""

    def scale_thresholds(self, factor: float) -> "Margins":
        """Return the margins whose thresholds are `factor` times these."""
        return Margins(*({name: factor * value for name, value in each.items()} for each in self))


MARGINS = Margins(
    multiples={
        "consortium_error": 6.0,
        "history_error": 4.0,
        "few_banks": 14.0,
        "unreported_event": 9.0,
        "merger": 1.8,
        "growth": 0.3,
        "own_variation": 1.7,
    },
    floors={
        "history": 0.015,
        "repeated_ids": 0.023,
        "identical_rows": 0.026,
        "near_copies": 0.025,
        "double_pairs": 0.034,
        "partner_affinity": 0.033,
        "account_affinity": 0.043,
        "foreign_rows": 0.011,
        "late_rows": 0.01,
        "lost_rows": 0.007,
        "pair_retention": 0.011,
        "silent_sender_excess": 0.058,
        "silent_ids": 0.031,
        "degree_cap": 0.045,
        "flat_hubs": 0.011,
        "time_gaps": 0.071,
        "id_gaps": 0.013,
    },
)
