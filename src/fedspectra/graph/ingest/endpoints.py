"""Checks of a sample of transfers against the accounts table."""

import re
from collections.abc import Iterable
from functools import cached_property

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.ids import compute_node_keys
from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.ingest.problems import EndpointError
from fedspectra.graph.tables import TableOptions
from fedspectra.graph.tables.row_kinds import MIN_NEGATIVE_SHARE, STATEMENT_ADVICE

_SAMPLE_SIZE = 128
_MIN_ROW_COUNT = 5
_MIN_SHARE = 0.1
_SHAPE_LIMIT = 4


class EndpointChecker:
    """Refuses transfers that load but would give a wrong graph with the accounts of `builder`."""

    def __init__(self, builder: SnapshotBuilder, options: TableOptions) -> None:
        self._builder, self._options = builder, options

    def check_transfers(self, transfers: pl.DataFrame, origin: str) -> None:
        """Raise `EndpointError` for misspelled account ids, or for rows of statements."""
        sample = transfers.sample(min(_SAMPLE_SIZE, len(transfers)), seed=0)
        is_account = {role: self._find_accounts(sample[role]) for role in ("src", "dst")}
        if self._options.id_matching is None:
            for role, is_matched in is_account.items():
                self._check_spelling(sample[role], is_matched, origin)
        # A later, small part can consist of refunds.
        is_first = not (self._builder.transfers and self._builder.transfers.row_count)
        if is_first and "amount" in sample.columns and not self._options.negative_amounts:
            negative_count = np.count_nonzero(sample["amount"].to_numpy() < 0)
            least_share, greatest_share = sorted(values.mean() for values in is_account.values())
            is_one_sided = greatest_share == 1 and least_share < 1 - _MIN_SHARE
            if is_one_sided and negative_count >= max(
                _MIN_ROW_COUNT, MIN_NEGATIVE_SHARE * len(sample)
            ):
                raise EndpointError(
                    f"{origin}: {negative_count / len(sample):.0%} of the amounts are negative and "
                    f"one endpoint column has only the bank's own accounts, {STATEMENT_ADVICE}"
                )

    def _check_spelling(self, ids: pl.Series, is_matched: NDArray[np.bool_], origin: str) -> None:
        min_count = max(_MIN_ROW_COUNT, _MIN_SHARE * len(ids))
        unmatched = ids.filter(~is_matched).cast(pl.String).to_list()
        if len(unmatched) < min_count or not self._templates:
            return
        if ids.dtype.is_integer() and self._account_ids.dtype.is_integer():
            return
        spellings = [_list_spellings(text, self._templates) for text in unmatched]
        is_found = self._find_accounts(pl.Series([text for row in spellings for text in row]))
        rows, columns = np.nonzero(is_found.reshape(len(spellings), -1))
        if (count := len(set(rows))) >= min_count:
            raise EndpointError(
                f"{origin}: {count / len(ids):.0%} of the {ids.name} ids are accounts only under "
                f"another spelling, such as {unmatched[rows[0]]!r} for "
                f"{spellings[rows[0]][columns[0]]!r}. Pass --id-matching loose to disregard case, "
                "punctuation and leading zeros, or --id-matching exact if these ids are different."
            )

    def _find_accounts(self, ids: pl.Series) -> NDArray[np.bool_]:
        return self._builder.find_accounts(compute_node_keys(ids))

    @cached_property
    def _account_ids(self) -> pl.Series:
        return self._builder.sample_account_ids(_SAMPLE_SIZE)

    @cached_property
    def _templates(self) -> list[str]:
        """Some account ids that differ in their length or punctuation."""
        ids = self._account_ids.cast(pl.String)
        return list({re.sub(r"[^\W_]", "0", text): text for text in ids}.values())[:_SHAPE_LIMIT]


def _list_spellings(text: str, templates: Iterable[str]) -> list[str]:
    """Return `text` in either case: as it is, bare, and padded and punctuated like `templates`."""
    compact = re.sub(r"(?<!^)-|[^\w-]|_", "", text)
    spellings = [text, compact, bare := compact.lstrip("0")]
    for template in templates:
        characters = iter(bare.zfill(sum(map(str.isalnum, template))))
        filled = [next(characters) if slot.isalnum() else slot for slot in template]
        spellings.append("".join([*filled, *characters]))
    return [change(spelling) for spelling in spellings for change in (str.upper, str.lower)]
