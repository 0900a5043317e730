"""Every fitted number of the window tests. `python -m benchmarks.detection.tuning` prints them."""

Margins = dict[str, float]
"""A multiple per term of `scoring.compute_terms`. The products' root sum of squares is the size
that raises an alarm."""

MARGINS: Margins = {
    "floor": 0.014,
    "routine_floor": 0.03,
    "error": 3.6,
    "consortium_error": 4.8,
    "few_banks": 23.0,
    "skewness": 37.0,
    "unreported_event": 10.0,
    "merger": 1.2,
    "own_variation": 1.8,
}
