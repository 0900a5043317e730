"""Recognizes a table's location under another spelling of its path.

Parts are identified by their paths, which `..` or a symbolic link can change between two commands.
Resolving the paths would instead change those that earlier releases have stored.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from fedspectra.tables.source import Location
from fedspectra.tables.urls import Url


def respell_location(location: Location, stored_names: Sequence[str]) -> Location:
    """Return `location` as the absolute paths `stored_names` of its parts spell it, if they do."""
    if isinstance(location, tuple):
        return tuple(_respell_path(path, stored_names) for path in location)
    return _respell_path(location, stored_names)


def _respell_path(path: Path | Url, stored_names: Sequence[str]) -> Path | Url:
    if isinstance(path, Url):
        return path
    prefix = f"{path.absolute()}/"
    names = (f"{name}/" for name in stored_names)
    if any(name.startswith(prefix) and "/../" not in name[len(prefix) - 1 :] for name in names):
        return path
    candidates = {Path(name) for name in stored_names}
    if path.is_dir():
        candidates = {parent for each in candidates for parent in each.parents}
    # In "a/../a/1.csv", the first "a" is not the table's directory.
    for candidate in sorted(candidates, key=lambda each: (-len(each.parts), each)):
        with suppress(OSError):
            if candidate.samefile(path):
                return candidate
    return path
