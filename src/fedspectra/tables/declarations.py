"""Finds the settings of `label_sources` and `account_sources` that apply to a part."""

import os
from collections.abc import Mapping, Sequence
from fnmatch import fnmatchcase
from pathlib import Path

from fedspectra.tables.order_options import SourceOrder, VersionColumn, VersionRule
from fedspectra.tables.parts import Part
from fedspectra.tables.source import BankSource, InputOptions, TableOptions


def get_declarations(options: TableOptions, table: str) -> dict[str, SourceOrder]:
    """Return the declared orders of `table` by glob."""
    if table not in ("labels", "accounts") or not isinstance(options, InputOptions):
        return {}
    return options.label_sources if table == "labels" else options.account_sources


def find_root(options: TableOptions, table: str) -> str | None:
    """Return the common directory, with its final "/", if `table` has several locations."""
    locations = options.list_locations(table) if isinstance(options, BankSource) else []
    if len(locations) < 2:
        return None
    names = [str(each.absolute() if isinstance(each, Path) else each) for each in locations]
    return os.path.commonprefix(names).rpartition("/")[0] + "/"  # noqa: RUF071


def get_matched_name(part: Part, root: str | None) -> str:
    """Return the name of `part` that the globs are matched against."""
    return part.key.removeprefix(root) if root else part.relative_name


def find_setting(
    declarations: Mapping[str, SourceOrder], name: str, field: str
) -> tuple[str, SourceOrder]:
    """Return the longest glob that matches `name` and declares `field`, and its declaration."""
    globs = [
        glob
        for glob, declaration in declarations.items()
        if getattr(declaration, field) is not None and fnmatchcase(name, glob)
    ]
    if not globs:
        return "", SourceOrder()
    glob = max(globs, key=lambda each: (len(each), each))
    return glob, declarations[glob]


def list_version_columns(
    options: TableOptions, table: str, parts: Sequence[Part]
) -> dict[str, VersionColumn]:
    """Return the declared version column of each of the `parts` of `table` that has one, by key."""
    declarations, root, columns = get_declarations(options, table), find_root(options, table), {}
    for part in parts if declarations else ():
        name = get_matched_name(part, root)
        rule = find_setting(declarations, name, "version")[1].version
        if isinstance(rule, VersionRule) and rule.column:
            priority = find_setting(declarations, name, "priority")[1].priority or 0
            columns[part.key] = VersionColumn(rule.column, priority)
    return columns
