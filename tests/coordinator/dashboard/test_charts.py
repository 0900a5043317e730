from xml.etree import ElementTree

from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.coordinator.dashboard.charts import (
    BankPoint,
    Timeline,
    draw_history,
    draw_suspicions,
)


def create_timeline(count, markers=None):
    return Timeline({version: 300.0 * version for version in range(count)}, markers or {})


def test_absence_is_a_gap_and_a_rollback_is_a_marker_on_a_time_axis():
    series = list(enumerate([1, 2, None, 3, 4]))
    chart = ElementTree.fromstring(
        draw_history("title", series, create_timeline(5, {2: "rollback"}))
    )
    assert chart.find("path[@class='line']").get("d").count("M") == 2
    assert chart.find("path[@class='marker']/title").text == "Version 2: rollback"
    assert [each.text for each in chart.findall("g[@class='x']/text")] == [
        "00:00",
        "00:10",
        "00:20",
    ]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.floats(-1e12, 1e12), min_size=1, max_size=30))
def test_every_value_is_drawn_inside_the_chart(values):
    chart = ElementTree.fromstring(
        draw_history("title", list(enumerate(values)), create_timeline(len(values)))
    )
    _, _, width, height = map(int, chart.get("viewBox").split())
    coordinates = list(map(int, chart.find("path[@class='line']").get("d")[1:].split()))
    assert all(0 <= x <= width for x in coordinates[::2])
    assert all(0 <= y <= height for y in coordinates[1::2])


def test_bank_name_stays_text():
    name = '"><script>&'
    chart = ElementTree.fromstring(draw_suspicions([BankPoint(name, name, 10, -1.0, False)], 4))
    assert chart.find("a").get("href") == name
    assert chart.find("a/circle/title").text.startswith(name)
