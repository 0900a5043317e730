"""Finds the files into which a Delta table may have copied earlier rows."""

from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import msgspec


def find_rewritten_files(paths: Sequence[str]) -> list[str]:
    """Return those of the absolute `paths` that their Delta table's log shows as rewritten.

    DELETE, UPDATE, MERGE and OPTIMIZE remove files in the commit that adds their replacements.
    """
    is_table = cache(lambda directory: (directory / "_delta_log").is_dir())
    list_rewritten_files = cache(_list_rewritten_files)
    return [
        path
        for path in paths
        if (table := next(filter(is_table, Path(path).parents), None))
        and Path(path) in list_rewritten_files(table)
    ]


def _list_rewritten_files(table: Path) -> set[Path]:
    """Return the files of the commits that remove others. The log may lack the oldest commits."""
    paths: set[Path] = set()
    for commit_path in (table / "_delta_log").glob(f"{'[0-9]' * 20}.json"):
        actions = msgspec.json.Decoder(dict[str, Any]).decode_lines(commit_path.read_bytes())
        if any(action.get("remove") for action in actions):
            paths |= {table / unquote(each["add"]["path"]) for each in actions if each.get("add")}
    return paths
