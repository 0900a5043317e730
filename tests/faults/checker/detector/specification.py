"""The tables of docs/weighting.md and docs/window-tests.md, read so that they are under test."""

import re
from pathlib import Path
from typing import NamedTuple

DOCS = Path(__file__).parents[4] / "docs"


class Statistic(NamedTuple):
    kind: str
    source: str
    threshold: float
    drift: float
    max_deviation: float
    closing_slots: float
    marks: str


class Test(NamedTuple):
    kind: str
    loadings: dict[str, float]
    comparison: str
    routine_size: float
    marks: str


def _read_table(page: str, first_heading: str) -> list[list[str]]:
    pattern = rf"^\| {first_heading} \|.*\n\|[-|]+\n((?:\|.*\n)+)"
    body = re.search(pattern, (DOCS / page).read_text(), re.MULTILINE)[1].replace("`", "")
    return [[cell.strip() for cell in line.split("|")[1:-1]] for line in body.splitlines()]


def _parse_loadings(text: str) -> dict[str, float]:
    return {name: float(value) for name, value in map(str.split, text.split(","))}


STATISTICS = {
    name.strip(): Statistic(kind, source, *map(float, numbers), marks)
    for names, kind, source, *numbers, marks in _read_table("weighting.md", "Statistics")
    for name in names.split(",")
}
TESTS = [
    Test(kind, _parse_loadings(loadings), comparison, float(size or 0), marks)
    for kind, loadings, comparisons, size, marks in _read_table("window-tests.md", "Kind")
    for comparison in comparisons.split(", ")
]
MULTIPLES = {name: float(multiple) for name, _, multiple in _read_table("window-tests.md", "Term")}
