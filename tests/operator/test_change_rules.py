import pytest

from fedspectra.operator.change_rules import plan_change
from fedspectra.protocol.configuration import Configuration, ReplicaChange
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import ReplicaAddress


def create_configuration(names, change=None):
    replicas = tuple(ReplicaAddress(name, name, 1, 2) for name in names)
    return Configuration(replicas=replicas, change=change)


@pytest.mark.parametrize(
    ("names", "ready_names", "action", "name", "message"),
    [
        ("abc", "abc", "add-replica", "a", "Use `move-replica`"),
        ("abcde", "abcde", "add-replica", "f", "5 replicas already"),
        ("abc", "abc", "move-replica", "d", "there is no replica 'd'"),
        ("abc", "ab", "remove-replica", "c", "would survive no failure"),
        ("abc", "ab", "move-replica", "a", "Start, move or remove c first"),
        ("abcde", "abcd", "remove-replica", "a", "Start, move or remove e first"),
        ("abcde", "ab", "remove-replica", "e", "Start, move or remove c, d first"),
        ("a", "a", "add-replica", "b", "without fault tolerance"),
    ],
)
def test_unsafe_change_is_refused(names, ready_names, action, name, message):
    with pytest.raises(InputError, match=message):
        plan_change(create_configuration(names), action, name, set(ready_names))


def test_either_of_two_dead_replicas_of_five_can_be_removed():
    assert plan_change(create_configuration("abcde"), "remove-replica", "e", set("abc")).is_lost


def test_unfinished_change_is_resumed_and_excludes_any_other():
    configuration = create_configuration("abcd", change := ReplicaChange("remove-replica", "d"))
    assert plan_change(configuration, "remove-replica", "d", set("abc")) == change
    with pytest.raises(InputError, match="remove-replica of 'd' is not complete"):
        plan_change(configuration, "add-replica", "e", set("abcd"))
