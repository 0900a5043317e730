"""The cost in AUPRC of fewer bytes per update or model. journal/update-size.md has the results."""

import argparse
import json
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.quality import federation
from benchmarks.quality.consortia import Case
from benchmarks.quality.fraud import measure_fraud_method
from fedspectra.learning import train_update
from fedspectra.protocol.tensors import decode_tensors


def round_to_float16(tensor: np.ndarray) -> np.ndarray:
    return tensor.astype(np.float16).astype(np.float32)


def round_to_int8(tensor: np.ndarray) -> np.ndarray:
    scale = np.abs(tensor).max() / 127 or np.float32(1)
    return np.round(tensor / scale) * scale


ROUNDINGS = {
    "float32": (np.asarray, np.asarray),
    "float16 updates": (round_to_float16, np.asarray),
    "int8 updates": (round_to_int8, np.asarray),
    "float16 updates and downloads": (round_to_float16, round_to_float16),
}


def measure_rounding(name: str, case: Case, seed: int, data_directory: Path | None) -> float:
    """Return the pooled AUPRC with the rounding `name`."""
    round_update, round_model = ROUNDINGS[name]

    def train_rounded_update(*arguments):
        result = train_update(*arguments)
        result.delta.update({key: round_update(value) for key, value in result.delta.items()})
        return result

    def decode_rounded_model(content: bytes):
        return {key: round_model(value) for key, value in decode_tensors(content).items()}

    with mock.patch.multiple(
        federation, train_update=train_rounded_update, decode_tensors=decode_rounded_model
    ):
        return round(measure_fraud_method(case, "fedavg", seed, data_directory)["healthy"], 4)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="one seed")
    parser.add_argument("--dataset", default="economy")
    parser.add_argument("--data", type=Path, help="holds the public datasets")
    options = parser.parse_args()
    case, seeds = Case(options.dataset), range(10, 11 if options.quick else 15)
    results = {
        name: [measure_rounding(name, case, seed, options.data) for seed in seeds]
        for name in ROUNDINGS
    }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
