import numpy as np
import pytest

from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.learning.examples import ExampleStore, advance_examples, files
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.tensors import encode_tensors
from tests.support.file_limits import limit_file_size
from tests.support.learning.examples.streams import MODEL, replay_weeks


def store_examples(directory, day=56):
    graph, examples = replay_weeks(day)
    return graph, ExampleStore(directory).update_examples(lambda _: examples)


def test_reopened_store_gives_the_same_update(tmp_path):
    graph, examples = store_examples(tmp_path)
    parameters, training = create_initial_parameters(MODEL, 0), TrainingSpec(local_steps=2)
    expected, actual = (
        encode_tensors(train_update(graph, parameters, MODEL, training, 0, each).delta)
        for each in (examples, ExampleStore(tmp_path).load_examples())
    )
    assert actual == expected


def test_failed_write_leaves_the_previous_examples(tmp_path):
    _, examples = store_examples(tmp_path, day=35)
    replay_weeks(56)
    with pytest.raises(OSError, match="too large"), limit_file_size(50_000):
        store_examples(tmp_path)
    assert ExampleStore(tmp_path).load_examples().count_examples() == examples.count_examples()


@pytest.mark.parametrize(
    "damage",
    [
        lambda content: b"",
        lambda content: content[:-100],
        lambda content: content[:9000] + b"damage" + content[9006:],
    ],
    ids=["empty", "truncated", "overwritten"],
)
def test_damaged_segment_is_reported_and_the_store_refills(tmp_path, caplog, damage):
    graph, examples = store_examples(tmp_path)
    lost = examples.segments[0]
    path = tmp_path / f"{lost.name}.npz"
    path.write_bytes(damage(path.read_bytes()))
    remaining = ExampleStore(tmp_path).load_examples()
    assert f"{path} is damaged" in caplog.text
    assert remaining.count_examples() == examples.count_examples() - len(lost.examples)
    refilled = advance_examples(remaining, graph, None, MODEL)
    assert refilled.count_examples() > remaining.count_examples()


def test_later_format_is_refused_and_left_intact(tmp_path, monkeypatch):
    store_examples(tmp_path, day=35)
    paths = set(tmp_path.iterdir())
    monkeypatch.setattr(files, "FORMAT_VERSION", 0)
    with pytest.raises(ConfigurationError, match="has format version 4"):
        store_examples(tmp_path)
    assert set(tmp_path.iterdir()) == paths


def test_erased_account_is_in_no_file(tmp_path):
    _, examples = store_examples(tmp_path)
    key = examples.segments[-1].evidence["key"][:1]

    def count_occurrences():
        return sum(path.read_bytes().count(key.tobytes()) for path in tmp_path.iterdir())

    assert count_occurrences() > 0
    erased = ExampleStore(tmp_path).update_examples(
        lambda stored: stored.erase_accounts(np.array(key))
    )
    assert count_occurrences() == 0
    assert erased.count_examples() > examples.count_examples() / 2
