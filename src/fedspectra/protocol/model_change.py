"""How the parameters of another model derive from the latest ones, without its code."""

import numpy as np

from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.feature_layout import (
    FeatureMapping,
    get_feature_input_size,
    get_sketch_size,
)
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import decode_tensors, encode_tensors


class Initialization(Message, frozen=True, kw_only=True, omit_defaults=True):
    """The first parameters of a proposed model, as a function of those that it will replace."""

    source: ModelSpec
    """The model that it replaces."""
    new_tensors: bytes
    """A safetensors file with the tensors that start afresh."""
    copied_names: tuple[str, ...] = ()
    node_input_axes: dict[str, int] = {}
    """By name of a tensor that is kept: its axis with one weight per node input."""
    link_input_axes: dict[str, int] = {}
    """The same for the inputs of the link head."""
    is_new_network: bool = False
    """Whether the result is untrained although only the features change."""

    def convert_model(self, content: bytes, target: ModelSpec) -> bytes:
        """Return the model file of `target`, given the file `content` of `source`."""
        old, new = decode_tensors(content), decode_tensors(self.new_tensors)
        names = self.source.feature_names
        mapping = FeatureMapping(names, target.feature_names)
        try:
            new |= {name: old[name] for name in self.copied_names}
            for axes, convert, min_size in (
                (
                    self.node_input_axes,
                    mapping.convert_node_weights,
                    get_feature_input_size(len(names)),
                ),
                (self.link_input_axes, mapping.convert_link_weights, get_sketch_size(len(names))),
            ):
                for name, axis in axes.items():
                    if old[name].shape[axis] < min_size:
                        raise IndexError(name)
                    new[name] = np.moveaxis(convert(np.moveaxis(old[name], axis, -1)), -1, axis)
        except LookupError as error:
            raise InputError(
                f"the latest model does not match the architecture {self.source.architecture!r} "
                f"that `set-policy` has constructed: {error!r}. Install the banks' release of it."
            ) from error
        return encode_tensors(new)
