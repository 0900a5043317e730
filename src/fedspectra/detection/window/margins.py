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
        "duplicate_error": 4.1,
        "history_error": 3.7,
        "few_banks": 21.0,
        "skewness": 41.0,
        "unreported_event": 8.9,
        "merger": 1.9,
        "growth": 0.14,
        "own_variation": 1.9,
    },
    floors={
        "repeated_ids consortium": 0.023,
        "identical_rows consortium": 0.033,
        "near_copies consortium": 0.035,
        "equal_amounts consortium": 0.053,
        "equal_amounts history": 0.016,
        "double_pairs consortium": 0.043,
        "partner_affinity consortium": 0.03,
        "partner_affinity history": 0.023,
        "account_affinity consortium": 0.019,
        "account_affinity history": 0.02,
        "foreign_rows consortium": 0.017,
        "foreign_rows history": 0.023,
        "late_rows consortium": 0.0095,
        "pair_persistence consortium": 0.021,
        "lost_rows consortium": 0.014,
        "pair_retention consortium": 0.021,
        "relative_volume history": 0.024,
        "silent_senders history": 0.088,
        "silent_sender_excess consortium": 0.028,
        "silent_ids consortium": 0.032,
        "degree_cap consortium": 0.045,
        "flat_hubs consortium": 0.02,
        "time_gaps consortium": 0.017,
        "time_gaps history": 0.025,
        "id_gaps consortium": 0.016,
        "id_gaps history": 0.025,
    },
)
