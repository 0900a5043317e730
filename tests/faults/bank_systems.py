"""A bank's systems around its client: the export of part files, and a reader of the scores."""

import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

import polars as pl

from fedspectra.simulation.dataset import SnapshotFiles


class BankSystems:
    """Writes `accounts.parquet` and `transfers/` in `directory`, and reads `local/scores/`."""

    def __init__(self, directory: Path, snapshots: list[SnapshotFiles]) -> None:
        self.directory, self._snapshots = directory, snapshots
        (directory / "transfers").mkdir(parents=True, exist_ok=True)
        self.part_count = len(list(directory.glob("transfers/*.parquet")))
        self._scores: pl.DataFrame | None = None

    def export_parts(self, part_count: int) -> None:
        """Deliver the snapshots up to number `part_count`, each by atomic renames."""
        for files in self._snapshots[self.part_count : part_count]:
            if files.accounts.parent == files.transfers.parent:
                self._deliver_file(files.accounts, "accounts.parquet")
            self._deliver_file(files.transfers, f"transfers/{files.name}.parquet")
            self.part_count += 1

    def read_scores(self) -> pl.DataFrame:
        """Run the query of docs/scores.md, and require equal columns, as 0.4's query does."""
        while True:
            paths = {
                path for _ in range(2) for path in self.directory.glob("local/scores/*.parquet")
            }
            with contextlib.suppress(FileNotFoundError):
                frames = [pl.read_parquet(path.read_bytes()) for path in paths]
                scores = pl.concat(frames, how="vertical_relaxed")
                return scores.sort("scored_at").unique("account_id", keep="last")

    def check_scores(self) -> Iterator[str]:
        """Scores are probabilities, and none has vanished or become older since the last call."""
        if self._scores is None and not any(self.directory.glob("local/scores/*.parquet")):
            return
        previous, self._scores = self._scores, self.read_scores()
        if not self._scores["score"].is_between(0, 1).all(ignore_nulls=False):
            yield "a score is not from 0 to 1"
        if previous is not None:
            accounts = pl.read_parquet(self.directory / "accounts.parquet", columns=["account_id"])
            previous = previous.join(accounts, "account_id", "semi")
            pairs = previous.join(self._scores, "account_id", "left", suffix="_now")
            for name in ("scored_at", "model_version"):
                if count := (pairs[f"{name}_now"] < pairs[name]).fill_null(True).sum():
                    yield f"{count} accounts have no score, or one with an earlier {name}"

    def _deliver_file(self, source: Path, name: str) -> None:
        shutil.copyfile(source, self.directory / "staged").replace(self.directory / name)
