"""The change to the shared parameters that adapts a bank's scores to its residual fault.

Fitting it takes seconds, so the client does that in the background, and each epoch only adds it.
"""

import logging
import time
from pathlib import Path

import numpy as np
import safetensors.numpy

from fedspectra.client.scored_graphs import ScoredGraph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.learning.distillation import distill_parameters, is_confirmed_by_labels
from fedspectra.learning.epoch import compute_relative_distance, get_shared_parameters
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.tensors import Tensors, decode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "correction.safetensors"
"""Each tensor stacks the shared parameter that the correction was fitted to, and its change."""
_VERSIONS_PER_FIT = 12
_FIT_DELAY_FACTOR = 20
"""The correction is fitted at most once per this multiple of the time that it takes."""
_MAX_RELATIVE_DISTANCE = 0.75
"""About 100 rounds of training, after which a correction still has most of its gain."""


class CorrectionFitter:
    """Keeps the correction in `state_directory` in step with the repair and the model version."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / _FILE_NAME
        self._inputs: object = None
        self._next_fit_time = 0.0

    def update_correction(self, current: ScoredGraph, model_version: ModelVersion) -> None:
        """Fit the correction for `current` if that is due, or delete it if no fault remains."""
        fault, started_at = current.repair.residual_fault, time.monotonic()
        if fault is None:
            self._path.unlink(missing_ok=True)
            self._inputs = None
            return
        # Early versions change quickly, so each doubling of the version number is a new fit too.
        inputs = (
            fault,
            model_version.version // _VERSIONS_PER_FIT,
            model_version.version.bit_length(),
        )
        if inputs == self._inputs or started_at < self._next_fit_time:
            return
        shared, model = get_shared_parameters(model_version), model_version.policy.model
        self._inputs = inputs
        graph, examples = current.graph, current.derived.examples
        with use_background_pool():
            fitted = distill_parameters(graph, shared, model, fault, examples)
            # Without an onset, no rows have confirmed the diagnosis.
            is_confirmed = fault.start_time is not None or is_confirmed_by_labels(
                graph, shared, fitted, model, examples
            )
        self._next_fit_time = started_at + _FIT_DELAY_FACTOR * (time.monotonic() - started_at)
        if not is_confirmed:
            self._path.unlink(missing_ok=True)
            return
        tensors = {name: np.stack([shared[name], fitted[name] - shared[name]]) for name in shared}
        write_atomically(self._path, safetensors.numpy.save(tensors, {"format_version": "1"}))
        logger.info(
            "Repair: the scores allow for %.2f dropped and %.2f invented rows per true row",
            fault.rates.drop,
            fault.rates.join_phantom + fault.rates.uniform_phantom,
        )


def load_correction(model_version: ModelVersion, state_directory: Path) -> Tensors:
    """Return the change to the parameters of `model_version` in `state_directory`, or no tensors.

    A correction that was fitted to very different parameters, as before a rollback, is ignored.
    """
    shared = get_shared_parameters(model_version)
    try:
        stored = decode_tensors((state_directory / _FILE_NAME).read_bytes())
    except (OSError, ProtocolError):  # The client's next fit replaces a damaged file.
        return {}
    shapes = {name: (2, *values.shape) for name, values in shared.items()}
    if {name: values.shape for name, values in stored.items()} != shapes:
        return {}
    base, change = ({name: values[index] for name, values in stored.items()} for index in range(2))
    return change if compute_relative_distance(shared, base) <= _MAX_RELATIVE_DISTANCE else {}


def get_correction_time(state_directory: Path) -> int:
    """Return when the correction in `state_directory` was written, or 0 if there is none."""
    try:
        return (state_directory / _FILE_NAME).stat().st_mtime_ns
    except FileNotFoundError:
        return 0
