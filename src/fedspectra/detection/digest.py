"""The digest of the detector's tuned numbers, which every manifest records."""

from dataclasses import asdict
from typing import Any

import msgspec

from fedspectra.detection.accounts import ACCOUNT_TESTS
from fedspectra.detection.parameters import PARAMETERS
from fedspectra.detection.statistics import STATISTICS
from fedspectra.detection.window.hypotheses import HYPOTHESES
from fedspectra.protocol.base import Digest, compute_digest

_TEXT_FIELDS = ("meaning", "advice")


def compute_parameters_digest() -> Digest:
    """Return the digest of the parameters and of every test's declaration, without its texts."""
    tests: list[Any] = [*STATISTICS.values(), *HYPOTHESES, *ACCOUNT_TESTS]
    declarations = [
        {
            name: value
            for name, value in asdict(test).items()
            if name not in _TEXT_FIELDS and not callable(value)
        }
        for test in tests
    ]
    return compute_digest(msgspec.json.encode([PARAMETERS, declarations], order="deterministic"))


PARAMETERS_DIGEST = compute_parameters_digest()
