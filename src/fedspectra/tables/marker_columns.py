"""Checks a transfers table's debit or credit indicator and its currency, which have no role."""

import re
from collections.abc import Callable, Iterable
from functools import lru_cache
from shlex import quote

import polars as pl

from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import FileContext, LayoutError
from fedspectra.tables.keys import encode_ids
from fedspectra.tables.row_kinds import MIN_MIRRORED_COUNT
from fedspectra.tables.text import is_missing, match_values, normalize_value

Check = Callable[[pl.Series, pl.DataFrame, FileContext], None]
"""Takes a marker column as text and the converted transfers, and may raise `InputError`."""

_DEBIT = r"d|dr|db|dbit|debit|s|soll|out|outgoing|outbound"
_CREDIT = r"c|cr|crdt|credit|h|haben|in|incoming|inbound"
MARK_WORD = f"{_DEBIT}|{_CREDIT}"
_AMOUNT_WORD = r"amount|amt|value|betrag|montant|importe|importo|bedrag|ccy|currency"
_CONVERTED_AMOUNT_NAME = re.compile(
    rf"((^|[^a-z]|{_AMOUNT_WORD})(in)?|(?=usd|gbp|chf|lcy))"
    r"(usd(ollars?)?|eur|euros?|gbp|chf|lcy|base|local|home|report(ed|ing)?|convert(ed)?"
    r"|equiv(alent)?|normali[sz]ed)+"
    rf"($|[^a-z]|{_AMOUNT_WORD})"
    r"|(^|[^a-z])(usd|eur(?!op)|gbp|chf|lcy)"
    r"|(?<!un)(?<!non)(convert|[eé]quiv|normali[sz]|report|local|home)|(?<!data)base(?!line)"
)
"""A word may end in "usd", but "valeur", "debiteur" and "database" name no currency."""
_COUNTERPARTY_NAME = re.compile(r"counter_?part|cpty|contra_|gegenkonto")
_MIN_MIRRORED_SHARE = 0.2


@lru_cache(maxsize=1 << 12)
def find_marker_check(column: str) -> Check | None:
    """Return the check of a transfers column of this name, or None if it is not a marker."""
    name = normalize_name(column).replace("_", "")
    return next((check for pattern, check in _CHECKS.items() if re.fullmatch(pattern, name)), None)


def _reject_statement_rows(text: pl.Series, transfers: pl.DataFrame, context: FileContext) -> None:
    """Refuse debits and credits if they mirror each other, or if `dst` is a counterparty."""
    is_debit, is_credit = match_values(text, _is_debit), match_values(text, _is_credit)
    if is_debit.any() and is_credit.any():
        debits, credits = transfers.filter(is_debit), transfers.filter(is_credit)
        is_statement = _are_mirrored(debits, [credits], 1, context)
    elif (is_debit.any() or is_credit.any()) and not context.row_offset:
        # The other rows can be later in a sorted file, or in another partition.
        test = _is_credit if is_debit.any() else _is_debit
        batches = context.table.iter_related_batches(context.origin, text.name, test)
        opposite = (f.filter(match_values(marks.cast(pl.String), test)) for marks, f in batches)
        rows = transfers.filter(is_debit | is_credit)
        is_statement = _are_mirrored(rows, opposite, MIN_MIRRORED_COUNT, context)
    else:
        return
    if is_statement:
        raise LayoutError(
            f'{context.origin}: column "{text.name}" gives the direction of each row, as in a '
            "statement. Export each transfer once, from payer (src) to payee (dst). If the file "
            f"already is like that, pass --ignore {quote(text.name)}."
        )


def _are_mirrored(
    transfers: pl.DataFrame, opposite: Iterable[pl.DataFrame], min_count: int, context: FileContext
) -> bool:
    """Return whether `transfers` and the rows with the `opposite` mark are a statement's."""

    def encode_rows(frame: pl.DataFrame) -> pl.DataFrame:
        attributes = pl.selectors.by_name("amount", "timestamp", require_all=False).abs()
        return frame.select(attributes, **{r: encode_ids(frame[r]) for r in ("src", "dst")})

    mirrors, count = None, 0
    for frame in opposite:
        if _COUNTERPARTY_NAME.search(normalize_name(_get_column_name("dst", context))):
            return True
        if mirrors is None:
            mirrors = encode_rows(transfers).with_columns(src="dst", dst="src")
        if mirrors.width > 2 and (rows := encode_rows(frame)).schema == mirrors.schema:
            count += len(mirrors.join(rows, on=rows.columns, how="semi"))
    return count >= max(min_count, _MIN_MIRRORED_SHARE * len(transfers))


def _is_debit(value: str) -> bool:
    return bool(re.fullmatch(_DEBIT, value))


def _is_credit(value: str) -> bool:
    return bool(re.fullmatch(_CREDIT, value))


def _reject_mixed_currencies(
    text: pl.Series, transfers: pl.DataFrame, context: FileContext
) -> None:
    """Refuse several currencies, unless the amounts have a name such as `amount_usd`."""
    words = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", _get_column_name("amount", context))
    is_converted = _CONVERTED_AMOUNT_NAME.search(normalize_name(words))
    if "amount" not in transfers.columns or is_converted:
        return
    name = f'currency of column "{normalize_name(text.name)}"'
    for value in text.unique(maintain_order=True).drop_nulls():
        if not is_missing(currency := normalize_value(value)):
            context.set_format(name, first := context.get_format(name) or currency.upper())
            if currency.upper() != first:
                context.reject_values(
                    text,
                    text == value,
                    f"is another currency than the earlier {first}. Convert the amounts to one "
                    f'currency. If they already are, pass --ignore "{text.name}".',
                )


def _get_column_name(role: str, context: FileContext) -> str:
    return context.options.columns.get(role, role)


_CHECKS: dict[str, Check] = {
    r"(d/?c|c/?d|dr/?cr|cr/?dr|cdtdbt|debit/?credit|credit/?debit)(ind|indicator|flag|mark|code)?"
    r"|op(eration)?(type|code|flag)?"
    r"|direction|side|(entry|transaction|txn)?type|soll/?haben": _reject_statement_rows,
    r"(payment|transaction|transfer|txn?|amount|iso)?(currency|ccy|curr?)(code)?|währung": (
        _reject_mixed_currencies
    ),
}
"""By the pattern of a normalized column name without its underscores."""
