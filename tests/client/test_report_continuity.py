"""Neither a step of the clock nor a change of the client looks like a change of the data."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedspectra.client import clock_steps
from fedspectra.client.volume_origins import SharedOrigin
from fedspectra.protocol.evidence import Deadlines
from tests.support.coordinator.cluster import create_update


@pytest.mark.parametrize("step", [-3600, 3600])
def test_clock_step_counts_until_the_feed_has_new_deadlines(monkeypatch, step):
    clocks = SimpleNamespace(time=lambda: 1000.0, monotonic=lambda: 0.0)
    monkeypatch.setattr(clock_steps, "time", clocks)
    steps, deadlines = clock_steps.ClockSteps(), Deadlines(1300, 2800)
    clocks.time, clocks.monotonic = lambda: 6000.0, lambda: 5000.0
    assert steps.measure_steps(deadlines) == 0
    clocks.time = lambda: 6000.0 + step
    assert [steps.measure_steps(deadlines) for _ in range(2)] == [step, step]
    assert steps.measure_steps(Deadlines(6300 + step, 7800 + step)) == 0


@pytest.mark.xfail(
    reason="the offset of the clocks is not stored", raises=AssertionError, strict=True
)
def test_clock_step_while_the_client_is_stopped_counts(monkeypatch):
    clocks = SimpleNamespace(time=lambda: 1000.0, monotonic=lambda: 0.0)
    monkeypatch.setattr(clock_steps, "time", clocks)
    clock_steps.ClockSteps().measure_steps(deadlines := Deadlines(1300, 2800))
    clocks.time, clocks.monotonic = lambda: 4660.0, lambda: 60.0
    assert clock_steps.ClockSteps().measure_steps(deadlines) == 3600


def test_next_export_is_reported_from_the_origin_of_the_other_client():
    origin = SharedOrigin()
    own = {"relative_volume": 0.1, "volume_origin": 123_456.0}
    origin.observe_scores(own, {"relative_volume": 0.3, "volume_origin": 7.0})
    report = replace(create_update().report, scores=own | {"relative_volume": -0.6})
    assert origin.convert_report(report).scores == {"relative_volume": -0.4, "volume_origin": 7.0}
