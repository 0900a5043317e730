"""Adds one vendor's defect to 30% of the banks of any consortium, in the same steps."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import polars as pl

from benchmarks.stream_detection.feeds import Feed, TrueIncident

VENDOR_SHARE = 0.3


class VendorDefect(NamedTuple):
    """Drops `rate` of the rows, or adds as many with other amounts. Step 0 is the whole history."""

    kind: str
    rate: float
    first_step: int
    last_step: int


def parse_defect(text: str) -> VendorDefect:
    """Return the defect of `drop|phantom:RATE:FIRST_STEP:LAST_STEP`."""
    kind, rate, first_step, last_step = text.split(":")
    if kind not in ("drop", "phantom"):
        raise ValueError(f"the kind is {kind!r}; expected drop or phantom")
    return VendorDefect(kind, float(rate), int(first_step), int(last_step))


def add_defect(
    bank_ids: Sequence[str], feeds: Iterable[Feed], defect: VendorDefect
) -> Iterator[Feed]:
    """Yield `feeds` with `defect` at random banks. Only that defect counts as a fault to find."""
    random = np.random.default_rng(0)
    selected = random.choice(bank_ids, round(VENDOR_SHARE * len(bank_ids)), replace=False)
    for feed in feeds:
        rows = feed.transfers
        incidents = tuple(replace(each, changed_row_count=0) for each in feed.incidents)
        if feed.bank_id in selected:
            is_drawn = pl.Series(random.random(len(rows)) < defect.rate)
            is_faulty = rows["step"].is_between(*defect[2:]) & is_drawn
            if defect.kind == "drop":
                rows = rows.filter(~is_faulty)
            else:
                phantoms = rows.filter(is_faulty).with_columns(
                    pl.selectors.matches("^(amount|end_to_end_id)$") + 1,
                    pl.selectors.matches("^transfer_id$") + 2**40,
                )
                rows = pl.concat([rows, phantoms]).sort("step", maintain_order=True)
            period, count = defect[2:], int(is_faulty.sum())
            incidents += (TrueIncident("vendor", (defect.kind,), *period, defect.rate, count),)
        yield replace(feed, transfers=rows, incidents=incidents, cache_directory=None)
