"""Decides which trained parameters another model starts from."""

from msgspec.structs import replace

from fedspectra.learning.conversion_check import can_convert_network
from fedspectra.learning.inputs.builder import get_network_shape
from fedspectra.learning.model import construct_model, create_initial_parameters
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.tensors import NETWORK_PREFIX, encode_tensors

_LINK_INPUT_AXES = {"link_head.hidden.weight": 1}


def plan_initialization(source: ModelSpec, target: ModelSpec) -> Initialization:
    """Return how `target` starts from `source`, or raise `ConfigurationError` if it is unfit.

    The network is kept if only the features change and `can_convert_network`. Otherwise it counts
    as a new one. The link head is always kept.
    """
    tensors = create_initial_parameters(target, seed=0)
    node_axes = _find_node_input_axes(source, target) if source.has_same_network(target) else None
    if node_axes is not None and not can_convert_network(source, node_axes):
        node_axes = None
    kept_prefixes = ["link_head."]
    if source.class_count == target.class_count:
        kept_prefixes.append("prior.log_pseudo_counts")
    if node_axes is not None:
        kept_prefixes += (NETWORK_PREFIX, "prior.", "calibration")
    kept_names = {name for name in tensors if name.startswith(tuple(kept_prefixes))}
    return Initialization(
        source=source,
        new_tensors=encode_tensors({name: tensors[name] for name in tensors.keys() - kept_names}),
        copied_names=tuple(sorted(kept_names - {*(node_axes or ()), *_LINK_INPUT_AXES})),
        node_input_axes=node_axes or {},
        link_input_axes=_LINK_INPUT_AXES,
        is_new_network=node_axes is None and source.has_same_network(target),
    )


def _find_node_input_axes(source: ModelSpec, target: ModelSpec) -> dict[str, int] | None:
    """Return the axis of each tensor of the network that has one weight per node input.

    The result is None if the network depends on the number of its inputs in any other way.
    """
    # `source` and `target` may have equally many inputs, unlike these two.
    probes = [replace(source, feature_names=names) for names in ((), ("x",))]
    models = [source, target, *probes]
    input_sizes = tuple(get_network_shape(each).node_input_size for each in models)
    tensors = [dict(construct_model(each, seed=0).network.named_parameters()) for each in models]
    if any(each.keys() != tensors[0].keys() for each in tensors):
        return None
    axes = {}
    for name in tensors[0]:
        sizes = zip(*(each[name].shape for each in tensors), strict=True)
        match [(axis, each) for axis, each in enumerate(sizes) if len(set(each)) > 1]:
            case [(axis, each)] if each == input_sizes:
                axes[NETWORK_PREFIX + name] = axis
            case [_, *_]:
                return None
    return axes
