"""Neither a step of the clock nor a change of the client looks like a change of the data."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedspectra.client import clock_steps
from fedspectra.client.volume_origins import SharedOrigin
from fedspectra.protocol.evidence import Deadlines
from tests.support.coordinator.cluster import create_update

DEADLINES = Deadlines(1300, 2800)


@pytest.fixture
def clocks(monkeypatch, tmp_path):
    """The wall clock, the monotonic one, and the time in the latest version."""
    clocks = SimpleNamespace(wall=1000.0, uptime=0.0, version=900.0)
    functions = SimpleNamespace(time=lambda: clocks.wall, monotonic=lambda: clocks.uptime)
    monkeypatch.setattr(clock_steps, "time", functions)
    monkeypatch.setattr(clock_steps, "read_version_time", lambda _: clocks.version)
    monkeypatch.setattr(clock_steps, "_BOOT_ID_PATH", tmp_path / "boot_id")
    clock_steps._BOOT_ID_PATH.write_text("first")
    return clocks


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("step", [-3600, 3600])
def test_clock_step_counts_until_the_feed_has_new_deadlines(clocks, tmp_path, step, restarts):
    steps = clock_steps.ClockSteps(tmp_path)

    def measure_steps(deadlines):
        return (clock_steps.ClockSteps(tmp_path) if restarts else steps).measure_steps(deadlines)

    clocks.wall, clocks.uptime = 6000.0, 5000.0
    assert measure_steps(DEADLINES) == 0
    clocks.wall += step
    assert [measure_steps(DEADLINES) for _ in range(2)] == [step, step]
    assert measure_steps(Deadlines(6300 + step, 7800 + step)) == 0


@pytest.mark.parametrize(("step", "downtime"), [(3600, 60), (0, 7200), (3600, 7200)])
def test_replicas_tell_a_step_from_a_downtime_across_a_reboot(clocks, tmp_path, step, downtime):
    clock_steps.ClockSteps(tmp_path).measure_steps(DEADLINES)
    clock_steps._BOOT_ID_PATH.write_text("second")
    clocks.wall, clocks.uptime, clocks.version = 1000.0 + downtime + step, 30.0, 900.0 + downtime
    steps = clock_steps.ClockSteps(tmp_path)
    assert [steps.measure_steps(DEADLINES) for _ in range(2)] == [step, step]
    assert steps.measure_steps(Deadlines(20_000, 21_500)) == 0


def test_next_export_is_reported_from_the_origin_of_the_other_client():
    origin = SharedOrigin()
    own = {"relative_volume": 0.1, "volume_origin": 123_456.0}
    origin.observe_scores(own, {"relative_volume": 0.3, "volume_origin": 7.0})
    report = replace(create_update().report, scores=own | {"relative_volume": -0.6})
    assert origin.convert_report(report).scores == {"relative_volume": -0.4, "volume_origin": 7.0}
