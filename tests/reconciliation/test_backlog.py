import numpy as np
import pytest

from fedspectra.reconciliation.backlog import Backlog, update_backlog
from fedspectra.reconciliation.counting import Counts, PeriodCounts
from fedspectra.reconciliation.daily_faults import DailyFault
from fedspectra.reconciliation.series import DAY_COUNT

DEFICIT = DailyFault(level=2.0, effects=np.array([-0.1, -0.1]), first_day=90, last_day=99)


def create_counts(daily_row_counts):
    values = np.zeros((len(daily_row_counts), 2, DAY_COUNT), np.int32)
    values[:] = np.reshape(daily_row_counts, (-1, 1, 1))
    names = tuple(f"bank-{index}" for index in range(len(values)))
    days = PeriodCounts(100, values, np.ones(DAY_COUNT, np.bool_))
    return Counts(snapshot=1, names=names, days=days)


@pytest.mark.parametrize(
    ("earlier", "later", "is_backlog"),
    [([], [500, 500], False), ([500], [500, 500], False), ([500], [550, 500], True)],
)
def test_history_of_a_new_counterparty_is_no_backlog(earlier, later, is_backlog):
    backlog = update_backlog(Backlog(), create_counts(earlier), create_counts(later))

    assert backlog.explains_fault(DEFICIT) == is_backlog
