"""No version has exactly one trained update while three banks can download it."""

import dataclasses

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.rounds.sealing import can_seal
from fedspectra.coordinator.rounds.state import create_sealed_head
from fedspectra.protocol.policy import RoundPolicy
from tests.support.coordinator.rounds.states import create_state


@pytest.mark.parametrize("is_sealed", [False, True])
@pytest.mark.parametrize(
    ("reported", "changes", "expected"),
    [
        ("a", {"b": "suspended", "c": "suspended"}, False),
        ("a", {"b": "suspended", "c": "revoked"}, True),
        ("ab", {"c": "suspended"}, True),
    ],
)
def test_suspended_banks_count_as_readers(reported, changes, expected, is_sealed):
    state = create_state(dict.fromkeys("abc", 1), reported)
    changed = {key: replace(state.enrollments[key], **{changes[key]: True}) for key in changes}
    state = dataclasses.replace(state, enrollments=state.enrollments | changed)
    if is_sealed:
        state = dataclasses.replace(state, head=create_sealed_head(state))
    assert can_seal(state, RoundPolicy()) == expected
