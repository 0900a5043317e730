"""Every fitted number of the window tests. `python -m benchmarks.detection.tuning` prints them."""

Margins = dict[str, float]
"""A multiple per term of `scoring.compute_terms`. The products' root sum of squares is the size
that raises an alarm."""

MARGINS: Margins = {
    "floor": 0.014,
    "routine_size": 1.0,
    "error": 4.0,
    "consortium_error": 4.3,
    "few_banks": 24.0,
    "skewness": 53.0,
    "unreported_event": 11.0,
    "merger": 1.5,
    "own_variation": 1.8,
}
