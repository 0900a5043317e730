"""The banks' behaviour. Flower's environment imports this too, so it needs only NumPy."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np

WARM_UP_ROUND_COUNT = 2
STRAGGLER_SLOWDOWN = 10
LARGE_BANK_COUNT = 400


@dataclass(frozen=True, kw_only=True)
class Workload:
    """Clients that sleep in place of training, and return a known update."""

    client_count: int
    model_bytes: int
    round_count: int
    """Measured rounds without a fault."""
    round_interval: float
    """Seconds between the starts of two rounds. 0 runs them back to back."""
    work_seconds: float = 0.0
    spread_seconds: float = 0.0
    """Each client sleeps for up to this much longer. 0 gives a burst."""
    straggler_share: float = 0.0
    unlabelled_share: float = 0.0
    """Of the small banks. Their updates are zero."""
    has_mailbox_traffic: bool = False
    has_faults: bool = False
    """Two more rounds follow: one loses the aggregator, and all replicas restart in the other."""
    has_verification: bool = False
    """`fedspectra verify` is timed after the rounds."""
    has_flooding_client: bool = False
    """One more bank floods the replicas with requests."""

    @property
    def measured_versions(self) -> range:
        return range(WARM_UP_ROUND_COUNT + 1, WARM_UP_ROUND_COUNT + 1 + self.round_count)

    @property
    def waits_for_all(self) -> bool:
        """Whether every round must aggregate every enrolled client, as Flower's do."""
        return not (self.straggler_share or self.has_flooding_client or self.round_interval)

    def create_pattern(self) -> np.ndarray:
        """Return the vector of which every update is a multiple. Each multiple fits float16."""
        integers = np.random.default_rng(0).integers(-63, 64, self.model_bytes // 4)
        return (integers / 64).astype(np.float32)

    def is_straggler(self, client_index: int) -> bool:
        return _is_in_share(client_index, self.straggler_share)

    def is_unlabelled(self, client_index: int) -> bool:
        is_small = client_index >= LARGE_BANK_COUNT
        return is_small and _is_in_share(client_index // 7, self.unlabelled_share)

    def get_update_scale(self, client_index: int, base_version: int) -> float:
        """Return the multiple of the pattern, which varies with the client and the round."""
        phase = (client_index * 0.754878 + base_version * 0.569840) % 1
        return 0.0 if self.is_unlabelled(client_index) else (1 + int(31 * phase)) / 16

    def get_work_seconds(self, client_index: int) -> float:
        slowdown = STRAGGLER_SLOWDOWN if self.is_straggler(client_index) else 1
        return self.work_seconds * slowdown + self.spread_seconds * (client_index * 0.414214 % 1)

    def write(self, directory: Path) -> None:
        (directory / "workload.json").write_text(json.dumps(asdict(self)))

    @classmethod
    def read(cls, directory: Path) -> "Workload":
        return cls(**json.loads((directory / "workload.json").read_text()))


def format_client_id(client_index: int) -> str:
    return f"bank-{client_index:05d}"


def get_account_count(client_index: int) -> int:
    """Return 1M to 40M accounts for the large banks, and 500 to 50,000 for the long tail."""
    exponent = (client_index * 0.618034 % 1) ** 2
    return int(1e6 * 40**exponent if client_index < LARGE_BANK_COUNT else 500 * 100**exponent)


def _is_in_share(index: int, share: float) -> bool:
    return int((index + 1) * share) > int(index * share)


def check_step(step: np.ndarray, pattern: np.ndarray, expected_scale: float, version: int) -> None:
    """Raise unless a round changed the model by `expected_scale * pattern`."""
    error = float(np.abs(step - expected_scale * pattern.astype(np.float64)).max())
    # The tolerance is the float32 rounding of a model that grows by about one pattern per round.
    if not error < 5e-7 * (version + 10):
        raise AssertionError(f"version {version} differs from the expected model by {error:g}")
