"""Part files that are generated ahead of time and then moved into the bank's directories."""

from pathlib import Path


def list_appends(dataset_directory: Path) -> list[Path]:
    return sorted((dataset_directory / "appends").glob("*"))


def publish_append(append_directory: Path) -> dict[str, Path]:
    """Link one append's files into the bank's tables, and return the file of each table.

    A file `expired` holds the number of the oldest transfer parts that are deleted with it.
    """
    if (path := append_directory / "expired").exists():
        parts = sorted((append_directory.parent.parent / "transfers").iterdir())
        for part in parts[: int(path.read_text())]:
            part.unlink()
    paths = {path.parent.name: path for path in append_directory.glob("*/*")}
    for table, path in paths.items():
        (append_directory.parent.parent / table / path.name).hardlink_to(path)
    return paths


def withdraw_appends(dataset_directory: Path) -> None:
    """Return the bank's tables to their initial files."""
    for path in dataset_directory.glob("appends/*/*/*"):
        (dataset_directory / path.parent.name / path.name).unlink(missing_ok=True)
