"""A digest of the source files that a function depends on, as the cache key of its machine code.

Numba compiles a kernel's callees and global constants into it, but checks only the kernel's own
file before it loads cached code. The dependencies are read from the source, because a callee may
not be defined yet when a kernel's decorator runs.
"""

import ast
import hashlib
import sys
from collections import defaultdict
from collections.abc import Callable
from functools import cache
from importlib.util import resolve_name
from pathlib import Path
from typing import Any, NamedTuple

ALL_NAMES = "*"


class Symbol(NamedTuple):
    """A global name of a module. `ALL_NAMES` stands for the whole module."""

    module_name: str
    name: str


def compute_source_digest(function: Callable[..., Any]) -> str:
    """Return a digest of every file that defines a global name which `function` reaches.

    Names are followed transitively, through imports within the top-level package of `function`.
    """
    pending = [Symbol(function.__module__, function.__qualname__.partition(".")[0])]
    reached = set()
    while pending:
        if (symbol := pending.pop()) not in reached:
            reached.add(symbol)
            pending.extend(_find_references(symbol.module_name).get(symbol.name, ()))
    module_names = sorted({symbol.module_name for symbol in reached})
    return hashlib.sha256(b"".join(map(_read_source, module_names))).hexdigest()[:16]


@cache
def _read_source(module_name: str) -> bytes:
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return Path(path).read_bytes() if path and Path(path).is_file() else b""


@cache
def _find_references(module_name: str) -> dict[str, set[Symbol]]:
    """Return, for each global name of a module, the symbols that its definition uses."""
    references: dict[str, set[Symbol]] = defaultdict(set)
    for statement in ast.parse(_read_source(module_name)).body:
        if isinstance(statement, ast.Import):
            for alias in statement.names:
                name = alias.asname or alias.name.partition(".")[0]
                references[name].add(Symbol(alias.name, ALL_NAMES))
        elif isinstance(statement, ast.ImportFrom):
            relative_name = "." * statement.level + (statement.module or "")
            origin = resolve_name(relative_name, sys.modules[module_name].__package__)
            for alias in statement.names:
                submodule = Symbol(f"{origin}.{alias.name}", ALL_NAMES)
                references[alias.asname or alias.name] |= {Symbol(origin, alias.name), submodule}
        else:
            nodes = [node for node in ast.walk(statement) if isinstance(node, ast.Name)]
            if isinstance(statement, ast.FunctionDef | ast.ClassDef):
                defined_names = [statement.name]
            else:
                defined_names = [node.id for node in nodes if isinstance(node.ctx, ast.Store)]
            for name in defined_names:
                references[name] |= {Symbol(module_name, node.id) for node in nodes}
    references[ALL_NAMES] |= {Symbol(module_name, name) for name in references}
    package = module_name.partition(".")[0]
    return {
        name: {symbol for symbol in symbols if symbol.module_name.partition(".")[0] == package}
        for name, symbols in references.items()
    }
