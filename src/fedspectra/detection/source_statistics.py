"""The statistics that compare a bank's transfers with the control totals of its source system.

A late row or a restated total takes evidence back, so the bank accumulates the evidence itself. A
score is `ALARM_DEVIATION` while a difference lasts, and 0 otherwise.
"""

from functools import partial

from fedspectra.detection.statistic import Statistic

SOURCE_TOTALS_SOURCE = "source_totals"
ALARM_DEVIATION = 6.0

_declare_statistic = partial(
    Statistic, source=SOURCE_TOTALS_SOURCE, threshold=1.0, drift=2.0, closing_slots=1.0
)

SOURCE_DEFICIT = _declare_statistic(
    name="source_deficit",
    kind="drop",
    meaning="Periods have fewer rows than the control totals of the source system.",
    advice="`fedspectra inspect --config` lists the periods. Export their rows again.",
)
SOURCE_SURPLUS = _declare_statistic(
    name="source_surplus",
    kind="phantom",
    meaning="Periods have more rows than the control totals of the source system.",
    advice="`fedspectra inspect --config` lists the periods. Look for replayed or test rows.",
)
SOURCE_AMOUNTS = _declare_statistic(
    name="source_amounts",
    kind="phantom",
    meaning="Periods have the row count of their control totals, but another sum of amounts.",
    advice="`fedspectra inspect --config` lists the periods. Look for replaced rows or amounts.",
)
SOURCE_STATISTICS = (SOURCE_DEFICIT, SOURCE_SURPLUS, SOURCE_AMOUNTS)
