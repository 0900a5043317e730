from xml.etree import ElementTree

from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.coordinator.dashboard.charts import BankPoint, draw_history, draw_suspicions


@settings(derandomize=True, deadline=None)
@given(st.lists(st.floats(-1e12, 1e12), min_size=1, max_size=30))
def test_every_value_is_drawn_inside_the_chart(values):
    chart = ElementTree.fromstring(draw_history("title", list(enumerate(values))))
    _, _, width, height = map(int, chart.get("viewBox").split())
    coordinates = list(map(int, chart.find("path[@class='line']").get("d")[1:].split()))
    assert all(0 <= x <= width for x in coordinates[::2])
    assert all(0 <= y <= height for y in coordinates[1::2])


def test_bank_name_stays_text():
    name = '"><script>&'
    chart = ElementTree.fromstring(draw_suspicions([BankPoint(name, name, 10, -1.0, False)], 4))
    assert chart.find("a").get("href") == name
    assert chart.find("a/circle/title").text.startswith(name)
