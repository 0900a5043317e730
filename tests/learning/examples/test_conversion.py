import copy

import numpy as np
import pytest
from msgspec.structs import replace

from fedspectra.learning import create_initial_parameters, train_update
from fedspectra.learning.examples import ExampleStore, advance_examples
from fedspectra.learning.examples.conversion import convert_subgraph
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.subgraphs import sample_subgraph
from fedspectra.learning.label_log import update_label_log
from fedspectra.learning.training_set import TrainingSet
from fedspectra.protocol.model import TrainingSpec
from tests.support.learning.examples.streams import MODEL, TIMELINE, list_examples, replay_weeks

OTHER_MODELS = [
    replace(MODEL, feature_names=("risk", "age")),
    replace(MODEL, hidden_size=8),
    replace(MODEL, class_count=3),
]


def count_cases(graph, examples, model, hop_count=1):
    return TrainingSet(graph, model, hop_count, examples).minority_count


@pytest.mark.parametrize("model", OTHER_MODELS)
def test_every_example_survives_a_change_of_the_model_and_a_return(tmp_path, model):
    previous, examples = replay_weeks(63)
    graph, expected = replay_weeks(70)
    ExampleStore(tmp_path).update_examples(lambda _: examples)

    ExampleStore(tmp_path).update_examples(
        lambda old: advance_examples(old, graph, previous, model)
    )

    changed = ExampleStore(tmp_path).load_examples()
    fields = ["key", "cutoff"]
    assert {*list_examples(changed)[fields].tolist()} == {*list_examples(expected)[fields].tolist()}
    assert {each.model for each in changed.segments} == {MODEL, model}
    for each in (model, MODEL):
        assert count_cases(graph, changed, each) == pytest.approx(
            count_cases(graph, expected, MODEL)
        )
        parameters = create_initial_parameters(each, 0)
        result = train_update(graph, parameters, each, TrainingSpec(local_steps=1), 0, changed)
        assert result.delta["network.encoder.weight"].any()


def test_labels_that_arrive_with_an_added_feature_get_their_examples():
    previous, examples = replay_weeks(63)
    graph, expected = replay_weeks(70)
    previous = copy.copy(previous)
    previous.feature_names = tuple(name.replace("risk", "other") for name in previous.feature_names)

    changed = advance_examples(examples, graph, previous, MODEL)

    assert {*list_examples(changed)["key"]} == {*list_examples(expected)["key"]}
    assert count_cases(graph, changed, MODEL) == pytest.approx(count_cases(graph, expected, MODEL))


def test_model_with_fewer_classes_keeps_the_times_of_the_other_labels():
    graph, examples = replay_weeks(63)

    log = update_label_log(examples.log, graph, None, class_count=1)

    assert log.entries["label"].any() and (log.entries == examples.log.entries).all()


def sample_accounts(model, hop_count):
    builder = InputBuilder(TIMELINE.build_snapshot(42), model)
    return sample_subgraph(builder, np.arange(40)[::-1], hop_count)


def test_fewer_hops_give_the_subgraph_of_a_new_capture():
    converted = convert_subgraph(sample_accounts(MODEL, 2), MODEL, MODEL, 1)

    expected = sample_accounts(MODEL, 1)
    assert np.array_equal(converted.node_inputs, expected.node_inputs)
    assert all(map(np.array_equal, converted.hops[0], expected.hops[0]))


def test_added_hop_has_the_accounts_edges_without_their_labels():
    converted = convert_subgraph(sample_accounts(MODEL, 1), MODEL, MODEL, 2)

    def read_outer_edges(subgraph):
        outer, accounts = subgraph.hops[0], subgraph.hops[1].target_indices
        edges = np.concatenate(
            [np.arange(*outer.segment_offsets[[2 * i, 2 * i + 2]]) for i in accounts]
        )
        return subgraph.node_keys[outer.source_indices[edges]], outer.edge_inputs[edges]

    expected = read_outer_edges(sample_accounts(MODEL, 2))
    assert len(expected[0]) and all(map(np.array_equal, read_outer_edges(converted), expected))
