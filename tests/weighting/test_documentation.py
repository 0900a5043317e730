from pathlib import Path

from fedspectra.protocol.signature import ERROR_SUFFIX, NEW_PREFIX, SIGNATURE_NAMES
from fedspectra.weighting.hypotheses import COMPARISONS, HYPOTHESES

DOCS = Path(__file__).parents[2] / "docs"


def format_hypothesis(hypothesis):
    loadings = ", ".join(f"`{name}` {value:g}" for name, value in hypothesis.loadings.items())
    margins = [getattr(hypothesis, comparison) for comparison in COMPARISONS]
    cells = [f"{margin.scale:g}, {margin.floor:g}" if margin else "" for margin in margins]
    cells += [f"{hypothesis.unreported_shift:g}", hypothesis.fix_response]
    return "| " + " | ".join([hypothesis.kind, loadings, *cells]) + " |"


def test_documented_table_matches_the_hypotheses():
    assert "\n".join(map(format_hypothesis, HYPOTHESES)) in (DOCS / "weighting.md").read_text()


def test_every_statistic_is_documented():
    text = (DOCS / "detection.md").read_text()
    for name in SIGNATURE_NAMES:
        base = name.removesuffix(ERROR_SUFFIX).removesuffix(".contrast").removeprefix(NEW_PREFIX)
        assert f"`{base}`" in text or f"`{name}`" in text
