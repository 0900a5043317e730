"""An immutable group of stored examples, with their inputs at one byte per value."""

import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.learning.inputs.subgraphs import Hop, Subgraph, concatenate_subgraphs
from fedspectra.protocol.model import ModelSpec

ACTIVITY_BIT_COUNT = 64
EXAMPLE_DTYPE = np.dtype(
    [
        ("key", "<u8"),
        ("start", "<f8"),
        ("cutoff", "<f8"),
        ("activity", "<u8"),
        ("captured_at", "<f8"),
        ("source_time", "<f8"),
    ]
)
"""An example shows the account `key` from `start` to `cutoff` in the data's time. `activity` has
a bit for each 64th of that period with a transfer of the account. `captured_at` is a time of
`RetentionClock`, and `source_time` is when the snapshot that it shows was recorded, or 0 if that is
unknown. The example's label is in the label log, so it follows arrivals and corrections.
"""
EVIDENCE_DTYPE = np.dtype([("example", "<i8"), ("key", "<u8")])
_INPUT_STEP = np.float32(1 / 16)


@dataclass(frozen=True)
class Segment:
    """Examples that are stored in one file, which is called `name`."""

    examples: NDArray[Any]
    """Of `EXAMPLE_DTYPE`, one per account of `subgraph`."""
    evidence: NDArray[Any]
    """Of `EVIDENCE_DTYPE`: each fraud label that an example's inputs show, by its account's key."""
    subgraph: Subgraph
    """Its inputs are the result of `quantize_inputs`."""
    model: ModelSpec
    """The model that it was captured for. Any other reads it through `convert_subgraph`."""
    name: str = field(default_factory=lambda: uuid.uuid4().hex)

    @classmethod
    def from_arrays(
        cls, arrays: Mapping[str, NDArray[Any]], model: ModelSpec, name: str
    ) -> "Segment":
        """Return the segment whose `export_arrays` gave `arrays`."""
        hop_count = sum(key.startswith("edge_inputs") for key in arrays)
        hops = [Hop(*(arrays[f"{key}_{hop}"] for key in Hop._fields)) for hop in range(hop_count)]
        subgraph = Subgraph(arrays["node_keys"], arrays["node_inputs"], tuple(hops))
        examples = convert_records(arrays["examples"], EXAMPLE_DTYPE)
        return cls(examples, arrays["evidence"], subgraph, model, name)

    def export_arrays(self) -> dict[str, NDArray[Any]]:
        """Return all arrays of the segment by name."""
        return {
            "examples": self.examples,
            "evidence": self.evidence,
            "node_keys": self.subgraph.node_keys,
            "node_inputs": self.subgraph.node_inputs,
            **{
                f"{key}_{index}": array
                for index, hop in enumerate(self.subgraph.hops)
                for key, array in hop._asdict().items()
            },
        }

    @property
    def byte_count(self) -> int:
        return sum(array.nbytes for array in self.export_arrays().values())

    def remove_examples(self, is_removed: NDArray[np.bool_]) -> "Segment":
        """Return a segment without the examples that `is_removed` marks, or this one if none."""
        if not is_removed.any():
            return self
        indices = np.flatnonzero(~is_removed)
        evidence = self.evidence[~is_removed[self.evidence["example"]]]
        evidence["example"] = indices.searchsorted(evidence["example"])
        subgraph = self.subgraph.select_accounts(indices)
        return Segment(self.examples[indices], evidence, subgraph, self.model)

    def find_dependent_examples(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each example has the inputs or the fraud label of an account in `keys`."""
        return self.subgraph.find_dependent_accounts(keys) | self.find_examples_showing(keys)

    def find_examples_showing(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return whether each example's inputs show the fraud label of an account in `keys`."""
        indices = self.evidence["example"][np.isin(self.evidence["key"], keys)]
        return np.bincount(indices, minlength=len(self.examples)) > 0


def convert_records(stored: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return `stored` as `dtype`, with 0 in the fields that its format version lacks."""
    records = np.zeros(len(stored), dtype)
    for name in stored.dtype.names or ():
        records[name] = stored[name]
    return records


def concatenate_segments(segments: Sequence[Segment]) -> Segment:
    """Return one segment with the examples of `segments`, which have one model, in order."""
    starts = np.cumsum([0, *(len(each.examples) for each in segments[:-1])])
    evidence = np.concatenate([each.evidence for each in segments])
    evidence["example"] += np.repeat(starts, [len(each.evidence) for each in segments])
    subgraph = concatenate_subgraphs([each.subgraph for each in segments])
    examples = np.concatenate([each.examples for each in segments])
    return Segment(examples, evidence, subgraph, segments[0].model)


def quantize_inputs(inputs: NDArray[np.float32]) -> NDArray[np.int8]:
    """Return network inputs, which have about unit range, in steps of 1/16 up to 8."""
    steps = inputs / _INPUT_STEP
    return np.asarray(np.rint(steps.clip(-127, 127, out=steps), out=steps), np.int8)


def restore_inputs(codes: NDArray[np.int8]) -> NDArray[np.float32]:
    """Return the inputs that `quantize_inputs` encoded."""
    return codes * _INPUT_STEP
