"""Checks of a sample of transfers or labels against the accounts table."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import compress
from shlex import quote

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.graph.ingest.builder import EndpointSample, SnapshotBuilder
from fedspectra.graph.ingest.new_accounts import NewAccountSample
from fedspectra.graph.ingest.problems import EndpointError
from fedspectra.tables.chunks import Chunk
from fedspectra.tables.context import Formats
from fedspectra.tables.conversion import CASH_PREFIX
from fedspectra.tables.id_fields import (
    ID_FIELD,
    list_separator_variants,
    pad_inner_fields,
    parse_field_widths,
)
from fedspectra.tables.id_format import derive_id_format
from fedspectra.tables.identifiers import normalize_loose_ids
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.routing import canonicalize_qualified_ids
from fedspectra.tables.row_kinds import MIN_NEGATIVE_SHARE, STATEMENT_ADVICE
from fedspectra.tables.table import Table

_SAMPLE_SIZE = 128
_LARGE_SAMPLE_SIZE = 8192
_MIN_ROW_COUNT = 5
_MIN_SHARE = 0.1
_FULL_WIDTH_FORMS = {code: code + 0xFEE0 for code in range(ord("!"), ord("~") + 1)}
_SHAPE_LIMIT = 4


@dataclass
class _SpellingEstimate:
    """The misspelled ids in one column of a part, estimated from a sample of each chunk."""

    row_count: int = 0
    misspelled_row_count: float = 0
    misspelled: list[tuple[str, str]] = field(default_factory=list)
    """Each misspelled id of the samples, with its account."""

    def add_sample(
        self, misspelled: list[tuple[str, str]], sample_size: int, row_count: int
    ) -> None:
        self.row_count += row_count
        self.misspelled_row_count += len(misspelled) * row_count / sample_size
        self.misspelled += misspelled

    def check_share(self, origin: str, kind: str, min_count: int) -> None:
        """Raise if a tenth of the rows, and at least `min_count` sampled ids, are misspelled."""
        share = self.misspelled_row_count / self.row_count
        if len(self.misspelled) >= min_count and share >= _MIN_SHARE:
            raise _create_spelling_error(origin, kind, self.misspelled, share)


class EndpointChecker:
    """Refuses transfers that load but would give a wrong graph with the accounts of `builder`."""

    def __init__(self, builder: SnapshotBuilder, table: Table, account_formats: Formats) -> None:
        self._account_formats = account_formats
        self._builder, self._options = builder, table.options
        self._is_one_file = len(table.parts) == 1
        self._estimates: defaultdict[str, _SpellingEstimate] = defaultdict(_SpellingEstimate)
        self._added_keys = np.empty(0, np.uint64)
        """The accounts that the part's chunks with misspelled updates have added."""
        self._new_accounts = NewAccountSample()

    def start_part(self) -> None:
        """Discard the samples of the previous part."""
        self._estimates.clear()
        self._new_accounts = NewAccountSample()
        self._added_keys = np.empty(0, np.uint64)

    def check_spelling(self, origin: str) -> None:
        """Raise `EndpointError` if a tenth of a column is misspelled since `start_part`."""
        for kind, estimate in self._estimates.items():
            estimate.check_share(origin, kind, _MIN_ROW_COUNT if kind in ("src", "dst") else 1)
        is_qualified = bool(self._options.columns.get("account_bank"))
        respelled = self._new_accounts.list_respelled(is_qualified=is_qualified)
        misspelled = [
            pair
            for pair in respelled
            if not _have_different_fields(*pair)
            # The sub-account 1-1 and the account 11 are both valid in one export.
            if len({len(ID_FIELD.findall(text)) for text in pair}) == 1
        ]
        if len(misspelled) >= _MIN_ROW_COUNT:
            share = self._new_accounts.estimate_share(len(misspelled))
            if share >= _MIN_SHARE:
                raise _create_spelling_error(origin, "updated", misspelled, share)

    def check_transfers(self, chunk: Chunk, origin: str) -> None:
        """Raise `EndpointError` if a part's first chunk has no account, or rows of statements."""
        sample = _sample_rows(chunk.frame, [len(chunk.frame)], _SAMPLE_SIZE)
        for role in ("src", "dst"):
            is_cash = sample[role].cast(pl.String).str.starts_with(CASH_PREFIX)
            if self._is_one_file and len(sample) >= _MIN_ROW_COUNT and is_cash.all():
                raise EndpointError(
                    f"{origin}: the {role} column is empty. Map another with --column."
                )
        # A part can be too small for `_MIN_ROW_COUNT`, but some endpoint must be an account.
        if not any(self._find_accounts(sample[role]).any() for role in ("src", "dst")):
            for role in ("src", "dst"):
                self._sample_spelling(estimate := _SpellingEstimate(), chunk.select_ids(role), 1)
                estimate.check_share(origin, role, 1)
        # A later, small part can consist of refunds.
        if self._is_first() and "amount" in sample.columns and not self._options.negative_amounts:
            count = np.count_nonzero(sample["amount"].to_numpy() < 0)
            shares = sorted(self._find_accounts(sample[role]).mean() for role in ("src", "dst"))
            is_one_sided = shares[0] < 1 - _MIN_SHARE and shares[1] == 1
            if is_one_sided and count >= max(_MIN_ROW_COUNT, MIN_NEGATIVE_SHARE * len(sample)):
                raise EndpointError(
                    f"{origin}: {count / len(sample):.0%} of the amounts are negative and one "
                    f"endpoint column has only the bank's own accounts, {STATEMENT_ADVICE}"
                )

    def sample_endpoints(self, chunk: Chunk) -> None:
        """Count the misspelled account ids of a chunk for `check_spelling`."""
        for role in ("src", "dst"):
            self._sample_spelling(self._estimates[role], chunk.select_ids(role), _MIN_ROW_COUNT)

    def sample_labels(self, chunk: Chunk) -> None:
        """Count the misspelled ids of a chunk, whose labels would never apply."""
        if self._builder.accounts:
            self._sample_spelling(self._estimates["labelled"], chunk.select_ids("account_id"), 1)

    def sample_updates(self, chunk: Chunk) -> None:
        """Count the misspelled ids of a chunk, whose rows would add accounts."""
        ids, estimate = chunk.select_ids("account_id"), self._estimates["updated"]
        self._sample_spelling(estimate, ids, 1)
        if estimate.misspelled:
            # These ids are accounts in the part's next chunks, but must still count as misspelled.
            keys = compute_node_keys(ids["id"])
            self._added_keys = np.append(self._added_keys, keys[~self._builder.find_accounts(keys)])

    def sample_new_accounts(self, chunk: Chunk) -> None:
        """Sample a chunk of accounts, whose rows can update the accounts of their own part."""
        if not self._options.id_matching:
            ids = chunk.frame["account_id"]
            self._new_accounts.add_ids(ids.filter(~self._find_accounts(ids)), len(ids))

    def check_replaced_accounts(self, stored: EndpointSample, origin: str) -> None:
        """Raise `EndpointError` if the new accounts respell a tenth of the `stored` endpoints.

        Accounts that gain at least as many of those endpoints as they lose are a correction.
        """
        if not self.has_accounts() or self._options.id_matching:
            return
        pairs = self._find_misspelled(stored.account_ids.to_frame("id"))
        pairs = [pair for pair in pairs if not _have_different_fields(*pair)]
        share = len(pairs) / (len(stored.account_ids) + len(stored.external_keys))
        gained_count = np.count_nonzero(self._builder.find_accounts(stored.external_keys))
        if len({*pairs}) >= _MIN_ROW_COUNT and share >= _MIN_SHARE and len(pairs) > gained_count:
            raise _create_spelling_error(origin, "stored endpoint", pairs, share)

    def has_accounts(self) -> bool:
        """Return whether the builder has an account that a further part could update."""
        return bool(self._builder.accounts and self._builder.accounts.nodes.length)

    def may_refuse(self, chunk: Chunk, row_counts: Sequence[int]) -> bool:
        """Return whether the parts in `chunk`, of `row_counts` transfers, need a check each."""
        return self._is_first() or any(
            self._find_misspelled(_sample_rows(chunk.select_ids(role), row_counts, _SAMPLE_SIZE))
            for role in ("src", "dst")
        )

    def _sample_spelling(
        self, estimate: _SpellingEstimate, ids: pl.DataFrame, min_count: int
    ) -> None:
        """Add a sample of `ids`, a result of `Chunk.select_ids`, to `estimate`.

        A moved separator is weak evidence. It counts only from a `min_count` of `_MIN_ROW_COUNT`.
        """
        # The small sample shows whether any are misspelled, but not reliably how many.
        for size in (_SAMPLE_SIZE, _LARGE_SAMPLE_SIZE):
            sample = _sample_rows(ids, [len(ids)], size)
            misspelled = self._find_misspelled(sample)
            if min_count < _MIN_ROW_COUNT:
                misspelled = [pair for pair in misspelled if not _have_different_fields(*pair)]
            if not misspelled:
                break
        estimate.add_sample(misspelled, len(sample), len(ids))

    def _is_first(self) -> bool:
        return not (self._builder.transfers and self._builder.transfers.row_count)

    def _find_misspelled(self, sample: pl.DataFrame) -> list[tuple[str, str]]:
        """Return each id of `sample` that is an account only if respelled, with that account."""
        if self._options.id_matching == "loose":
            return self._find_other_padding(sample)
        ids = sample["id"]
        are_integers = ids.dtype.is_integer() and self._account_ids.dtype.is_integer()
        if self._options.id_matching or are_integers:
            return []
        unmatched = ids.filter(~self._find_earlier_accounts(ids)).cast(pl.String).to_list()
        pairs = [
            (text, prefix + new)
            for text in {*unmatched}
            for prefix, own_id in [self._split_bank(text)]
            for new in _list_spellings(own_id, self._templates)
        ]
        is_account = self._find_earlier_accounts(
            pl.Series([new for _, new in pairs], dtype=pl.String)
        )
        accounts = dict(compress(pairs, is_account))
        return [(text, accounts[text]) for text in unmatched if text in accounts]

    def _find_other_padding(self, sample: pl.DataFrame) -> list[tuple[str, str]]:
        """Return `_find_misspelled` under loose matching, which keeps the zeros of inner fields."""
        widths = parse_field_widths(self._account_formats)
        if not widths or sample["exact_id"].dtype != pl.String:
            return []
        ids, exact_ids = sample.filter(~self._find_accounts(sample["id"])).drop_nulls()
        padded = pl.Series([pad_inner_fields(text, widths) for text in exact_ids], dtype=pl.String)
        prefixes = pl.Series(
            [self._split_bank(text)[0] for text in ids.cast(pl.String)], dtype=pl.String
        )
        is_account = self._find_accounts(prefixes + normalize_loose_ids(padded))
        candidates = [
            (prefix, text, new)
            for prefix, text, new in compress(
                zip(prefixes, exact_ids, padded, strict=True), is_account
            )
            if _differ_in_inner_padding(text, new)
        ]
        if not candidates:
            return []
        # The loose key of 2000-1 is also that of 200-01, so the fields must be an account's too.
        spellings = [
            prefix + each for prefix, _, new in candidates for each in list_separator_variants(new)
        ]
        is_written = self._builder.find_account_aliases(compute_node_keys(pl.Series(spellings)))
        is_confirmed = map(any, is_written.reshape(len(candidates), -1))
        return [(text, new) for _, text, new in compress(candidates, is_confirmed)]

    def _split_bank(self, text: str) -> tuple[str, str]:
        """Return the "BANK/" of a bank-qualified id, or "", and the rest of `text`."""
        length = text.find("/") + 1 if self._options.columns.get("account_bank") else 0
        return text[:length], text[length:]

    def _find_accounts(self, ids: pl.Series) -> NDArray[np.bool_]:
        return self._builder.find_accounts(compute_node_keys(ids))

    def _find_earlier_accounts(self, ids: pl.Series) -> NDArray[np.bool_]:
        """Return whether each of `ids` is an account that is not one of `_added_keys`."""
        keys = compute_node_keys(ids)
        is_account = self._builder.find_accounts(keys)
        if len(self._added_keys):
            is_account &= ~pl.Series(keys).is_in(pl.Series(self._added_keys).implode()).to_numpy()
        return is_account

    @cached_property
    def _account_ids(self) -> pl.Series:
        return self._builder.sample_account_ids(_SAMPLE_SIZE)

    @cached_property
    def _templates(self) -> list[str]:
        """Some account ids that differ in their length or punctuation."""
        texts = self._account_ids.cast(pl.String)
        if self._options.columns.get("account_bank"):
            texts = canonicalize_qualified_ids(texts)
        ids = [self._split_bank(text)[1] for text in texts]
        return list({re.sub(r"[^\W_]", "0", text): text for text in ids}.values())[:_SHAPE_LIMIT]


def _create_spelling_error(
    origin: str, kind: str, misspelled: Sequence[tuple[str, str]], share: float
) -> EndpointError:
    example = " for ".join(map(repr, misspelled[0]))
    advice = "Pass --id-matching loose to disregard case, punctuation and leading zeros, or"
    if unjoined := next((pair for pair in misspelled if _differ_in_inner_padding(*pair)), None):
        example = " for ".join(map(repr, unjoined))
        id_format = quote(derive_id_format(max(unjoined, key=len)))
        advice = f"Pad the fields of the ids with --id-format {id_format}, or pass"
    if len({unicodedata.is_normalized("NFKC", each) for each in misspelled[0]}) > 1:
        advice = "Write the ids with the same characters in all tables, or pass"
    return EndpointError(
        f"{origin}: {share:.0%} of the {kind} ids are accounts only under "
        f"another spelling, such as {example}. {advice} --id-matching exact if these ids are "
        "different."
    )


def _sample_rows(frame: pl.DataFrame, row_counts: Sequence[int], size: int) -> pl.DataFrame:
    """Return up to `size` rows, spread over each run of `row_counts` rows of `frame`."""
    counts = np.array(row_counts)[:, None]
    # Equal distances could select only the debits of alternating debits and credits.
    offsets = (np.arange(size) + np.random.default_rng(0).random(size)) * np.maximum(counts, size)
    offsets = (offsets / size).astype(np.int64)
    rows: NDArray[np.int64] = (counts.cumsum(axis=0) - counts + offsets)[offsets < counts]
    return frame[rows]


def _have_different_fields(first_id: str, second_id: str) -> bool:
    """Return whether the ids have the same separators between other values, as 11-1 and 1-11 do."""
    first, second = (
        [token.lstrip("0") for token in re.split(r"([^\w ]|_)", text.replace(" ", "").upper())]
        for text in (first_id, second_id)
    )
    return first[1::2] == second[1::2] and first[::2] != second[::2]


def _differ_in_inner_padding(first_id: str, second_id: str) -> bool:
    """Return whether the ids are equal only without the zeros that loose matching keeps."""
    first, second = (ID_FIELD.findall(text.upper()) for text in (first_id, second_id))
    are_equal = [field.lstrip("0") for field in first] == [field.lstrip("0") for field in second]
    return are_equal and "".join(first).lstrip("0") != "".join(second).lstrip("0")


def _pad_fields(text: str, template: str) -> list[str]:
    """Return `text` with the separators of `template`: with its fields' widths, and unpadded."""
    fields = [field.lstrip("0") or "0" for field in ID_FIELD.findall(text)]
    if len(fields) < 2 or len(fields) != len(ID_FIELD.findall(template)):
        return []
    padded, unpadded = iter(fields), iter(fields)
    return [
        ID_FIELD.sub(lambda slot: next(padded).zfill(len(slot[0])), template),
        ID_FIELD.sub(lambda _: next(unpadded), template),
    ]


def _list_spellings(text: str, templates: Sequence[str]) -> list[str]:
    """Return `text` in either case: as it is, bare, and padded and punctuated like `templates`."""
    compact = re.sub(r"(?<!^)-|[^\w-]|_", "", text)
    spellings = [text, compact, bare := compact.lstrip("0")]
    for template in templates:
        characters = iter(bare.zfill(sum(map(str.isalnum, template))))
        filled = [next(characters) if slot.isalnum() else slot for slot in template]
        spellings += ["".join([*filled, *characters]), *_pad_fields(text, template)]
    if integer := re.fullmatch(r"(-?\d+)[.,]0+", text):
        spellings += _list_spellings(integer[1], templates)
    if (plain := unicodedata.normalize("NFKC", text)) != text:
        spellings += _list_spellings(plain, templates)
    if not all(map(str.isascii, templates)):
        spellings += [spelling.translate(_FULL_WIDTH_FORMS) for spelling in spellings]
    return [change(spelling) for spelling in spellings for change in (str.upper, str.lower)]
