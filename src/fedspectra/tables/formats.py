"""Comparison of the formats of a table's part files."""

from collections.abc import Iterable, Sequence

from fedspectra.protocol.errors import InputError
from fedspectra.tables.context import ASSUMED_PREFIX, Formats

SHARED_PREFIXES = ("columns", "currency of", "scale of")
"""Start the names of the formats in which all parts of a table must agree."""


class ColumnsError(InputError):
    """Two parts have different roles. Reading both again can give both the table's columns."""


class SharedFormats:
    """The formats in which all part files of a table must agree."""

    def __init__(self, files: Iterable[tuple[str, Formats]] = ()) -> None:
        self._first_uses: dict[str, tuple[str, str]] = {}
        """By name, the value and the file that it came from."""
        previous = None
        for origin, formats in files:
            if formats != previous:
                self.add_file(origin, previous := formats)

    def add_file(self, origin: str, formats: Formats) -> None:
        """Record the `formats` of a file with rows, or raise if an earlier file's differ."""
        shared = {
            name: (value, origin)
            for name, value in formats.items()
            if name.startswith(SHARED_PREFIXES)
        }
        for name, (value, _) in shared.items():
            first_value, first_origin = self._first_uses.get(name, (value, origin))
            if value != first_value:
                raise (ColumnsError if name == "columns" else InputError)(
                    f"{origin}: as the {name}, the file has {value} but {first_origin} has "
                    f"{first_value}. Give all parts the same {name.split()[0]}"
                    + (", or pass --time-unit." if "step numbers" in (value, first_value) else ".")
                )
        self._first_uses = shared | self._first_uses


def has_refuted_assumption(earlier: Sequence[Formats], later: Sequence[Formats]) -> bool:
    """Return whether `later` files first determine a format that `earlier` ones assumed wrongly."""
    for name, value in {item for formats in later for item in formats.items()}:
        if not any(name in formats for formats in earlier) and any(
            formats.get(ASSUMED_PREFIX + name, value) != value for formats in earlier
        ):
            return True
    return False
