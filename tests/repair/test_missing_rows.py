import numpy as np
import polars as pl
import pytest

from fedspectra.protocol.disagreement import Disagreement
from fedspectra.repair.missing_rows import find_missing_rows, list_disagreements
from tests.support.repair.exports import DAY, create_graph, create_incident

EPOCH = 1_767_571_200  # 2026-01-05
ONSET = int(EPOCH + 8 * DAY)


@pytest.fixture(scope="module")
def rows():
    generator, count = np.random.default_rng(0), 90_000
    own, other = generator.integers(500, size=count), generator.integers(1000, 5000, count)
    src, dst = np.where(generator.random(count) < 0.5, (own, other), (other, own))
    columns = {
        "src": src,
        "dst": dst,
        "timestamp": np.sort(generator.integers(EPOCH, ONSET + int(DAY), count)),
        "src_bank": src // 1000,
        "dst_bank": dst // 1000,
        "channel": generator.choice(["instant", "wire"], count),
    }
    return pl.DataFrame(columns)


@pytest.mark.parametrize("has_trusted_export", [False, True])
@pytest.mark.parametrize(
    ("is_dropped", "expected"),
    [
        ((pl.col("timestamp") - ONSET) // 3600 == 5, [("period", "2026-01-13T05:00Z")]),
        (pl.col("dst") < 500, [("direction", "incoming")]),
        (pl.max_horizontal("src_bank", "dst_bank") == 3, [("counterparty", "3")]),
        (pl.col("channel") == "wire", [("channel", "wire")]),
        (pl.min_horizontal("src", "dst") // 8 == 2, [("accounts", "from 16 to before 24")]),
        (pl.lit(False), []),
    ],
    ids=["period", "direction", "counterparty", "channel", "accounts", "nothing"],
)
def test_report_names_exactly_what_was_dropped(rows, is_dropped, expected, has_trusted_export):
    is_affected = pl.lit(has_trusted_export) | (pl.col("timestamp") >= ONSET)
    snapshot = create_graph(rows.filter(~(is_dropped & is_affected)))
    trusted = create_graph(rows) if has_trusted_export else None

    report = find_missing_rows(snapshot, create_incident("drop", 0.2, started_at=ONSET), trusted)

    dimension, _, expected_count, observed_count = report.row(0)
    assert dimension == "total"
    assert expected_count - observed_count == pytest.approx(len(rows) - snapshot.row_count, abs=400)
    # A drop in another dimension also lowers every period.
    ignored = {"total", "period"} - {dimension for dimension, _ in expected}
    assert [row[:2] for row in report.rows() if row[0] not in ignored] == expected


@pytest.mark.parametrize(
    "sort_key",
    [-pl.col("timestamp"), pl.col("src"), pl.col("src") % 2],
    ids=["newest_first", "by_sender", "partitioned"],
)
def test_report_is_the_same_in_any_row_order(rows, sort_key):
    rows = rows.filter((pl.col("timestamp") < ONSET) | (pl.col("channel") != "wire"))
    incident = create_incident("drop", 0.5, started_at=ONSET, ended_at=ONSET + 40_000)

    expected, actual = (
        find_missing_rows(create_graph(each), incident, None)
        for each in (rows, rows.sort(sort_key, maintain_order=True))
    )

    assert "wire" in expected["value"]
    assert actual.equals(expected)


def test_dates_are_compared_by_whole_days(rows):
    is_dropped = (pl.col("timestamp") >= ONSET - DAY / 2) & (pl.col("channel") == "wire")
    dates = pl.col("timestamp") // int(DAY) * int(DAY)
    snapshot = create_graph(rows.filter(~is_dropped).with_columns(dates))
    incident = create_incident("drop", 0.5, started_at=int(ONSET - DAY / 2))

    report = find_missing_rows(snapshot, incident, None)

    assert report.filter(dimension="channel")["value"].to_list() == ["wire"]


def test_only_disagreements_about_missing_rows_are_listed():
    period = {"direction": "debit", "start_time": EPOCH, "end_time": EPOCH + 3600}
    disagreements = [
        Disagreement(counterparty="alpine", kind=kind, **period) for kind in ("missing", "extra")
    ]

    assert list_disagreements(disagreements)["value"].to_list() == [
        "debits with alpine from 2026-01-05T00:00Z to 2026-01-05T01:00Z"
    ]


@pytest.mark.parametrize("order", ["descending", "shuffled"])
def test_report_does_not_need_rows_in_time_order(rows, order):
    rows = rows.filter((pl.col("timestamp") < ONSET) | (pl.col("channel") != "wire"))
    reordered = (
        rows.reverse() if order == "descending" else rows.sample(fraction=1, shuffle=True, seed=0)
    )
    incident = create_incident("drop", 0.5, started_at=ONSET)

    expected, report = (
        find_missing_rows(create_graph(i), incident, None) for i in (rows, reordered)
    )

    assert report.row(0)[2:] == pytest.approx(expected.row(0)[2:], rel=0.05)
    assert report.filter(dimension="channel")["value"].to_list() == ["wire"]
