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
        "consortium_error": 5.5,
        "history_error": 3.6,
        "few_banks": 17.0,
        "unreported_event": 7.4,
        "merger": 1.5,
        "growth": 0.081,
        "own_variation": 1.8,
    },
    floors={
        "repeated_ids consortium": 0.02,
        "identical_rows consortium": 0.027,
        "identical_rows history": 0.025,
        "near_copies consortium": 0.027,
        "near_copies history": 0.012,
        "equal_amounts consortium": 0.027,
        "equal_amounts history": 0.016,
        "double_pairs consortium": 0.04,
        "partner_affinity consortium": 0.04,
        "partner_affinity history": 0.021,
        "account_affinity consortium": 0.023,
        "account_affinity history": 0.023,
        "foreign_rows consortium": 0.0086,
        "foreign_rows history": 0.013,
        "late_rows consortium": 0.0062,
        "lost_rows consortium": 0.0054,
        "pair_retention consortium": 0.016,
        "relative_volume history": 0.024,
        "silent_senders history": 0.093,
        "silent_sender_excess consortium": 0.067,
        "silent_ids consortium": 0.021,
        "degree_cap consortium": 0.038,
        "flat_hubs consortium": 0.026,
        "time_gaps consortium": 0.015,
        "time_gaps history": 0.025,
        "id_gaps consortium": 0.013,
        "id_gaps history": 0.025,
    },
)
