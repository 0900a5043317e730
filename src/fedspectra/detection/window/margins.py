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
        "consortium_error": 5.3,
        "history_error": 4.1,
        "few_banks": 18.0,
        "unreported_event": 9.6,
        "merger": 2.4,
        "growth": 0.13,
        "own_variation": 1.7,
    },
    floors={
        "repeated_ids": 0.022,
        "identical_rows": 0.028,
        "near_copies": 0.028,
        "history": 0.013,
        "double_pairs": 0.042,
        "partner_affinity": 0.044,
        "account_affinity": 0.023,
        "foreign_rows": 0.011,
        "late_rows": 0.025,
        "lost_rows": 0.012,
        "pair_retention": 0.016,
        "silent_sender_excess": 0.063,
        "silent_ids": 0.022,
        "degree_cap": 0.039,
        "flat_hubs": 0.029,
        "time_gaps": 0.023,
        "id_gaps": 0.014,
    },
)
