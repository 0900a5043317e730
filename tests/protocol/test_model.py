import msgspec
import pytest

from fedspectra.protocol.model import ModelSpec, TrainingSpec


@pytest.mark.parametrize(
    ("spec", "fields"),
    [
        (ModelSpec, {"feature_names": ["age", "age"]}),
        (ModelSpec, {"feature_names": [], "class_count": 1}),
        (ModelSpec, {"feature_names": [], "hidden_size": 100_000}),
        (TrainingSpec, {"local_steps": -1}),
        (TrainingSpec, {"learning_rate": float("nan")}),
        (TrainingSpec, {"dropout": 1.0}),
        (TrainingSpec, {"server_momentum": 1.0}),
    ],
)
def test_setting_out_of_range_is_refused_by_name(spec, fields):
    with pytest.raises(msgspec.ValidationError, match=list(fields)[-1]):
        msgspec.convert(fields, spec)
