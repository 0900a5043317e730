"""Project a year of packs from the versions of `fedspectra simulate`, which has fewer banks.

A blob's compressed size is extrapolated from those of all banks and of half of them. Each frame has
as many versions as in a consortium of the projected size. The run has no optimizer states, so each
counts like a model.
"""

import argparse
import json
import math
from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedspectra.operator.run_layout import RunLayout
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.pack_format import FRAME_BYTES, encode_frame

VERSIONS_PER_YEAR = 105_120
_SKIPPED_VERSION_COUNT = 4
"""The first reports describe the banks' histories."""


def measure_packed_bytes(blobs: Sequence[bytes], frame_length: int) -> float:
    """Return the mean compressed size of `blobs`, in frames of up to `frame_length`."""
    frame_length = min(frame_length, len(blobs))
    starts = range(0, len(blobs) - frame_length + 1, frame_length)
    frames = ({compute_digest(b): b for b in blobs[n : n + frame_length]} for n in starts)
    return sum(len(encode_frame(each)[1]) for each in frames) / (len(starts) * frame_length)


def project_bytes(contents: Sequence[bytes], field: str, bank_count: int) -> float:
    """Return the compressed size of one of `contents`, if its `field` had `bank_count` banks."""
    documents = [msgspec.json.decode(each) for each in contents]
    count = min(len(each[field]) for each in documents)
    frame_length = math.ceil(FRAME_BYTES / (len(contents[-1]) * bank_count / count))

    def measure_first_banks(length: int) -> float:
        blobs = []
        for document in documents:
            banks = document[field]
            banks = banks[:length] if isinstance(banks, list) else dict([*banks.items()][:length])
            blobs.append(msgspec.json.encode(document | {field: banks}))
        return measure_packed_bytes(blobs, frame_length)

    full, half = measure_first_banks(count), measure_first_banks(count // 2)
    return full + (full - half) / (count - count // 2) * (bank_count - count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="the --output of a simulation with --append data")
    layout = RunLayout(parser.parse_args().run)
    versions = layout.list_versions()[_SKIPPED_VERSION_COUNT:]
    manifests = [layout.get_manifest_path(each).read_bytes() for each in versions]
    digests = (json.loads(each)["detector_state_digest"] for each in manifests)
    states = [layout.get_state_path(each).read_bytes() for each in digests]
    models = [layout.get_model_path(each).read_bytes() for each in versions]
    for bank_count in (400, 10_000):
        sizes = {
            "manifest": project_bytes(manifests, "contributors", bank_count),
            "detector_state": project_bytes(states, "banks", bank_count),
            "model_and_optimizer_state": 2 * measure_packed_bytes(models, len(models)),
        }
        result = {f"{name}_kb": round(size / 1e3) for name, size in sizes.items()}
        gigabytes = round(sum(sizes.values()) * VERSIONS_PER_YEAR / 1e9, 1)
        print(json.dumps({"banks": bank_count, **result, "gigabytes_per_year": gigabytes}))


if __name__ == "__main__":
    main()
