"""Only an uninterrupted outage of a replica is reported, to the operator and to a bank."""

import asyncio
from types import SimpleNamespace

import pytest
from yarl import URL

from fedspectra.client import notifier as bank_notifier
from fedspectra.client.health import Health
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.coordinator.incidents import notifier as operator_notifier
from fedspectra.protocol.errors import UnavailableError
from fedspectra.transport import Transport, webhook
from tests.support.kits import write_kits

RECEIVER_URL = URL("http://localhost")


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock to the next timer instead of waiting for it."""

    def __init__(self):
        self._time = 0.0
        super().__init__()
        self._selector.select = self._advance_time

    def time(self):
        return self._time

    def _advance_time(self, timeout):
        self._time += timeout
        return []


def create_operator_notifier(_directory, _monkeypatch, is_available):
    def get_status():
        peer = SimpleNamespace(name="replica-2", version=7, is_healthy=is_available())
        return SimpleNamespace(
            round=SimpleNamespace(elapsed_seconds=0), replicas=[peer], list_active_clients=list
        )

    policy = SimpleNamespace(rounds=SimpleNamespace(round_deadline=240))
    replica = SimpleNamespace(
        is_ready=True,
        is_halted=False,
        config=SimpleNamespace(name="replica-1", describe_exclusion=lambda: None),
        health=SimpleNamespace(
            has_majority=True,
            rank_replicas=lambda: ["replica-1"],
            is_healthy=lambda _: is_available(),
        ),
        chain=SimpleNamespace(latest=SimpleNamespace(policy=policy), versions=[]),
        get_status=get_status,
        incidents=SimpleNamespace(version=-1),
    )
    return operator_notifier.Notifier(replica, RECEIVER_URL).run()


def create_bank_notifier(directory, monkeypatch, is_available):
    async def send_request(*_, **__):
        if not is_available():
            raise UnavailableError("connection refused")

    monkeypatch.setattr(Transport, "request", send_request)
    write_kits(directory, allocate_local_addresses(1))
    return bank_notifier.Notifier(directory / "operator", directory, Health()).run(RECEIVER_URL)


@pytest.mark.parametrize("create_notifier", [create_operator_notifier, create_bank_notifier])
@pytest.mark.parametrize(
    ("outages", "expected_count"),
    [
        ([(0, 5), (14, 20), (29, 35), (44, 50)], 0),
        ([(0, 25), (28, 50), (53, 80)], 0),
        ([(5, 60)], 1),
        ([(0, 20), (23, 200)], 1),
    ],
)
def test_only_an_outage_of_the_confirmation_period_is_reported(
    tmp_path, monkeypatch, create_notifier, outages, expected_count
):
    events = []

    async def record_event(_url, notification):
        events.append(notification.event)

    async def run_notifier():
        get_time = asyncio.get_running_loop().time
        monkeypatch.setattr(webhook, "time", SimpleNamespace(monotonic=get_time))
        notifier = create_notifier(
            tmp_path, monkeypatch, lambda: not any(a <= get_time() < b for a, b in outages)
        )
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(notifier, 200)

    monkeypatch.setattr(webhook, "deliver_notification", record_event)
    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_notifier())
    assert events == ["replica_down"] * expected_count
