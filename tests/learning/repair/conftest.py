import pytest


@pytest.fixture
def accept_every_change(monkeypatch):
    """Test which rows a step selects, independently of an untrained model's opinion."""
    monkeypatch.setattr("fedspectra.learning.repair.procedure.compute_z_score", lambda *_: 9.0)
    monkeypatch.setattr("fedspectra.learning.repair.procedure.MIN_PERSISTENCE", -1.0)
