"""Matches roles and feature names to a file's header."""

import unicodedata
from collections.abc import Sequence, Set
from functools import lru_cache

from fedspectra.protocol.errors import InputError
from fedspectra.tables.source import BANK_ROLES, REQUIRED_ROLES, TableOptions

_LISTED_NAME_LIMIT = 20


@lru_cache(maxsize=1 << 14)
def normalize_name(name: str) -> str:
    """Return the form in which two spellings of a column name are equal."""
    return "_".join(unicodedata.normalize("NFKC", name).casefold().replace("-", " ").split())


def get_required_names(roles: Sequence[str], options: TableOptions) -> set[str]:
    """Return the normalized names that identify a table's header line."""
    return {
        normalize_name(options.columns.get(role, role)) for role in roles if role in REQUIRED_ROLES
    }


def number_repeated_names(names: Sequence[str], required_names: Set[str]) -> list[str]:
    """Return `names` with a repeat of NAME as NAME.1, as in pandas, if that is a required name."""
    if len(set(names)) == len(names):
        return list(names)
    numbered = [f"{name}.{names[:index].count(name)}" for index, name in enumerate(names)]
    return [
        new if normalize_name(new) in required_names else old
        for old, new in zip(names, numbered, strict=True)
    ]


class Header:
    """The column names of one file."""

    def __init__(self, origin: str, names: Sequence[str]) -> None:
        self.origin = origin
        self.names = names
        self._matches: dict[str, list[str]] = {}
        for name in names:
            self._matches.setdefault(normalize_name(name), []).append(name)

    def list_spellings(self, name: str) -> list[str]:
        """Return the column that is exactly `name`, or else all that are a spelling of it."""
        matches = self._matches.get(normalize_name(name), [])
        return [name] if name in matches else matches

    def find_column(self, name: str) -> str | None:
        """Return the header's spelling of `name`, or None."""
        matches = self._matches.get(normalize_name(name), [])
        if matches.count(name) == 1:
            return name
        if len(matches) > 1:
            raise InputError(
                f'{self.origin}: column "{name}" is ambiguous; the header has '
                f"{' and '.join(matches)}. Rename all but one, or map a "
                f"second column of exactly this name as {name}.1."
            )
        return matches[0] if matches else None

    def require_column(self, name: str, fix: str) -> str:
        """Return the header's spelling of `name`, or raise an error that ends with `fix`."""
        column = self.find_column(name)
        if column is None:
            listed = ", ".join(other[:40] for other in self.names[:_LISTED_NAME_LIMIT])
            ellipsis = ", ..." if len(self.names) > _LISTED_NAME_LIMIT else ""
            raise InputError(
                f'{self.origin}: column "{name}" not found; the header has '
                f"{listed}{ellipsis}. {fix}"
            )
        return column

    def resolve_roles(
        self, roles: Sequence[str], options: TableOptions, optional_roles: Sequence[str] = ()
    ) -> dict[str, str]:
        """Return role to column for the `roles` that the file has.

        A mapped column is required, unless its role is one of `optional_roles` and the file has no
        column of the role's default name either.
        """
        # No role takes one of these columns by its default name.
        reserved = {normalize_name(options.columns.get(role, "")) for role in roles}
        reserved.update((*BANK_ROLES, "account_bank"))
        if "labelled_at" in map(normalize_name, options.features or ()):
            reserved.add("labelled_at")
        resolved: dict[str, str] = {}
        for role in roles:
            name = options.columns.get(role, role)
            if name and not self.find_column(name):  # A header can be written as a comment.
                name = self.find_column(f"#{name}") or self.find_column(f"# {name}") or name
            if role in optional_roles and not (self.find_column(name) or self.find_column(role)):
                continue
            if role in REQUIRED_ROLES or options.columns.get(role):
                fix = f"Map it with --column {role}=NAME, or under [input.columns] in a TOML file."
                if len(self.names) == 1:
                    fix += " If the file is not a table, start its name with _ or use --exclude."
                column = self.require_column(name, fix)
            elif normalize_name(name) in reserved or not (found := self.find_column(name)):
                continue
            else:
                column = found
            for other_role, other_column in resolved.items():
                if other_column == column:
                    raise InputError(
                        f'{self.origin}: column "{column}" is mapped to both {other_role} and '
                        f"{role}. Change one with --column."
                    )
            resolved[role] = column
        return resolved
