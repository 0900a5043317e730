import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.counted_rows import ACCOUNTS, create_rows

TODAY = 20_000


@pytest.mark.parametrize("history_day_count", [0, 5])
@pytest.mark.parametrize(("later_count", "end"), [(5, TODAY), (40, TODAY), (400, TODAY + 1)])
def test_few_rows_with_the_next_date_complete_no_day(history_day_count, later_count, end):
    days = np.arange(TODAY - history_day_count, TODAY + 2)
    rows = create_rows(np.repeat(days, [1000] * (history_day_count + 1) + [later_count]))
    graph = build_graph(ACCOUNTS, rows.with_columns(pl.col("timestamp").cast(pl.Date)))
    assert build_timeline(graph).get_end(86_400) == end
