import math

import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions
from fedspectra.tables.control_totals import ControlTotalsReader

HEADER = "period_start,period_end,row_count,amount_sum\n"
START = 1_767_225_600


def read_text(tmp_path, text, **options):
    (tmp_path / "totals.csv").write_text(text)
    return ControlTotalsReader().read_totals(tmp_path, TableOptions(settle_seconds=0, **options))


@pytest.mark.parametrize(
    "text",
    [
        f"{HEADER}2026-01-01T00:00:00Z,2026-01-02T00:00:00Z,1200,123456789.25\n",
        f"{HEADER}2026-01-01 00:00:00,2026-01-01 23:59:59,1200,123456789.25\n",
        f"{HEADER}2026-01-01 00:00:00.000,2026-01-01 23:59:59.997,1200,123456789.25\n",
        f"{HEADER}2026-01-01,2026-01-01,1200,123456789.25\n",
        f"{HEADER}{START},{START + 86_400},1200.0,123456789.25\n",
        "\ufeffDaily report\r\nPeriod Start;Period End;Row Count;Amount Sum\r\n"
        "2026-01-01;2026-01-02;1200;123.456.789,25\r\n",
    ],
)
def test_spellings_of_one_total_are_equal(tmp_path, text):
    assert read_text(tmp_path, text).rows() == [(START, START + 86_400, 1200, 123456789.25)]


def test_columns_can_be_mapped_and_amounts_omitted(tmp_path):
    text = "period_start,period_end,n\n2026-01-01,2026-01-02,7\n"
    ((_, _, row_count, amount_sum),) = read_text(tmp_path, text, columns={"row_count": "n"}).rows()
    assert row_count == 7
    assert math.isnan(amount_sum)


def test_table_may_have_no_totals_yet(tmp_path):
    assert ControlTotalsReader().read_totals(tmp_path, TableOptions()).is_empty()
    assert read_text(tmp_path, HEADER).is_empty()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"{HEADER}2026-01-02,2026-01-01,1,1\n", "is not after period_start"),
        (f"{HEADER}2026-01-01,2026-01-02,-1,1\n", "is not a whole number"),
        (f"{HEADER}2026-01-01,2026-01-02,,1\n", "is no row_count"),
        ("period_start,period_end\n2026-01-01,2026-01-02\n", 'column "row_count" not found'),
    ],
)
def test_invalid_total_is_refused_with_its_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=f"totals.csv.*{message}"):
        read_text(tmp_path, text)
