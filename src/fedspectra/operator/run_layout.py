"""The files that a simulation writes to its output directory."""

from dataclasses import dataclass
from pathlib import Path

import polars as pl

from fedspectra.pki.layout import VERIFICATION_KEY
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import InputError


@dataclass(frozen=True)
class RunLayout:
    """The paths in the output directory of a simulation."""

    directory: Path

    @property
    def head_path(self) -> Path:
        """The `SignedHeader` of the latest version, which no child manifest protects."""
        return self.directory / "head.json"

    @property
    def verification_key_path(self) -> Path:
        """The public key that checks the signature in `head_path`."""
        return self.directory / VERIFICATION_KEY

    @property
    def decisions_path(self) -> Path:
        """A row per contributor per version."""
        return self.directory / "decisions.parquet"

    @property
    def audit_log_path(self) -> Path:
        """The operator's changes during the run, as a JSON list of `AuditRecord`."""
        return self.directory / "audit.json"

    @property
    def dataset_digest_path(self) -> Path:
        """The digest of the tables that were simulated."""
        return self.directory / "dataset.digest"

    @property
    def report_path(self) -> Path:
        """The self-contained HTML report."""
        return self.directory / "report.html"

    def get_manifest_path(self, version: int) -> Path:
        """Return the path of a manifest. `manifests/` has trained versions only."""
        return self.directory / (
            f"manifests/{version}.json" if version else "initial/manifest.json"
        )

    def get_model_path(self, version: int) -> Path:
        """Return the path of a model. `models/` has trained versions only."""
        name = f"models/{version}.safetensors" if version else "initial/model.safetensors"
        return self.directory / name

    def get_state_path(self, digest: Digest) -> Path:
        """Return the path of a detector state."""
        return self.directory / "states" / digest

    def get_predictions_path(self, bank_id: str) -> Path:
        """Return the path of a bank's scores under the last model."""
        return self.directory / "predictions" / f"{bank_id}.parquet"

    def list_versions(self) -> list[int]:
        """Return the trained versions that have a manifest or a model, in increasing order."""
        paths = [*self.directory.glob("manifests/*.json"), *self.directory.glob("models/*")]
        return sorted({int(path.stem) for path in paths if path.stem.isdecimal()})


def read_run_table(path: Path) -> pl.DataFrame:
    """Return a Parquet file of a run, or raise `InputError`."""
    if not path.is_file():
        raise InputError(f"{path}: file not found. Pass the --output of a finished simulation.")
    try:
        return pl.read_parquet(path, glob=False)
    except pl.exceptions.PolarsError as error:
        raise InputError(f"{path}: not a readable Parquet file ({error}).") from error
