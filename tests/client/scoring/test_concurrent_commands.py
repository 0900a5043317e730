import threading
from concurrent.futures import ThreadPoolExecutor

from fedspectra.client import current_state
from fedspectra.client.config import ClientConfig
from fedspectra.system import locks


def test_command_waits_for_the_ingest_of_another_and_then_reads_the_files(bank, monkeypatch):
    directory, is_waiting = bank.directory / "state", threading.Event()
    config = ClientConfig(kit_directory=directory, state_directory=directory, source=bank.source)
    monkeypatch.setattr(current_state, "INGEST_TIMEOUT", 0)
    monkeypatch.setattr(locks.logger, "info", lambda *_: is_waiting.set())

    with ThreadPoolExecutor(1) as pool:
        with locks.lock_command_ingest(directory), locks.try_lock_state(directory):
            second = pool.submit(current_state.load_current_graph, config, bank.model_version, 5.0)
            assert is_waiting.wait(60)

        assert second.result()[1].checked_at == 5.0
