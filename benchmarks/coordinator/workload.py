"""The work that both systems get. Flower's environment imports this too, so it needs only NumPy."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np

WARM_UP_ROUND_COUNT = 2
STRAGGLER_SLOWDOWN = 10


@dataclass(frozen=True)
class Workload:
    """Clients that return a cheap, known update, after sleeping for `work_seconds`."""

    client_count: int
    model_bytes: int
    round_count: int
    work_seconds: float = 0.0
    straggler_count: int = 0
    has_flooding_client: bool = False
    """One more bank floods the replicas with requests. Flower is not run."""

    @property
    def last_version(self) -> int:
        """The last measured version. One more round shows that every client has fetched it."""
        return WARM_UP_ROUND_COUNT + self.round_count

    @property
    def waits_for_all(self) -> bool:
        """Whether every round must aggregate every enrolled client."""
        return not (self.straggler_count or self.has_flooding_client)

    def create_pattern(self) -> np.ndarray:
        """Return the vector of which every update is a multiple."""
        return np.random.default_rng(0).standard_normal(self.model_bytes // 4, np.float32)

    def get_work_seconds(self, client_index: int) -> float:
        is_straggler = client_index < self.straggler_count
        return self.work_seconds * (STRAGGLER_SLOWDOWN if is_straggler else 1)

    def write(self, directory: Path) -> None:
        (directory / "workload.json").write_text(json.dumps(asdict(self)))

    @classmethod
    def read(cls, directory: Path) -> "Workload":
        return cls(**json.loads((directory / "workload.json").read_text()))


def get_account_count(client_index: int) -> int:
    """Return a size between 1M and 40M accounts; most banks are small."""
    return int(1e6 * 40 ** ((client_index * 0.618034 % 1) ** 2))


def get_update_scale(client_index: int, base_version: int) -> float:
    """Return the multiple of the pattern, different for each client and round."""
    return 0.5 + (client_index * 0.754878 + base_version * 0.569840) % 1


def check_step(step: np.ndarray, pattern: np.ndarray, expected_scale: float, version: int) -> None:
    """Raise unless a round changed the model by `expected_scale * pattern`."""
    error = float(np.abs(step - expected_scale * pattern.astype(np.float64)).max())
    # The tolerance is the float32 rounding of a model that grows by about one pattern per round.
    if not error < 2e-6 * (version + 10):
        raise AssertionError(f"version {version} differs from the expected model by {error:g}")
