"""Every fitted number of the window tests. `python -m benchmarks.detection.tuning` prints them."""

from typing import NamedTuple


class Margins(NamedTuple):
    """Coefficients of the terms whose root sum of squares is the size that raises an alarm."""

    multiples: dict[str, float]
    """By the name of a term of `scoring.compute_terms`."""
    floors: dict[str, float]
    """By the name of a test: the smallest size that raises an alarm."""

    def scale_thresholds(self, factor: float) -> "Margins":
        """Return the margins whose thresholds are `factor` times these."""
        return Margins(*({name: factor * value for name, value in each.items()} for each in self))


MARGINS = Margins(
    multiples={
        "consortium_error": 5.7,
        "duplicate_error": 2.9,
        "history_error": 3.7,
        "few_banks": 23.0,
        "skewness": 43.0,
        "unreported_event": 7.8,
        "merger": 1.8,
        "growth": 0.11,
        "own_variation": 2.2,
    },
    floors={
        "repeated_ids consortium": 0.022,
        "identical_rows consortium": 0.036,
        "near_copies consortium": 0.039,
        "equal_amounts consortium": 0.07,
        "equal_amounts history": 0.015,
        "double_pairs consortium": 0.046,
        "partner_affinity consortium": 0.017,
        "partner_affinity history": 0.022,
        "account_affinity consortium": 0.016,
        "account_affinity history": 0.017,
        "foreign_rows consortium": 0.013,
        "foreign_rows history": 0.017,
        "late_rows consortium": 0.0061,
        "lost_rows consortium": 0.0095,
        "pair_retention consortium": 0.02,
        "relative_volume history": 0.022,
        "silent_senders history": 0.11,
        "silent_sender_excess consortium": 0.029,
        "silent_ids consortium": 0.024,
        "degree_cap consortium": 0.053,
        "flat_hubs consortium": 0.011,
        "time_gaps consortium": 0.016,
        "time_gaps history": 0.025,
        "id_gaps consortium": 0.015,
        "id_gaps history": 0.025,
    },
)
