"""Checks the columns without a role that change what a row means.

They are a change-data operation, a debit or credit indicator, and a currency.
"""

import re
from collections.abc import Callable, Iterable
from functools import lru_cache, partial

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.context import FileContext, ValueTest
from fedspectra.tables.keys import encode_ids
from fedspectra.tables.row_kinds import MIN_MIRRORED_COUNT
from fedspectra.tables.text import is_missing, normalize_value

Check = Callable[[pl.Series, pl.DataFrame, FileContext], None]
"""Takes a marker column as text and the converted transfers, and may raise `InputError`."""

_CHANGE_WORDS = r"[-+][ud]|update\w*|deleted?|modify|remove"
_DELETION_WORDS = r"d|-[ud]|update_?(preimage|before)|deleted?|remove"
_OPERATION_WORDS = (
    rf"[iudkrt]|\+i|insert\w*|upsert|created?|read|add|change|pk.update|{_CHANGE_WORDS}"
    r"|replace|modified|load|snapshot|truncate|merge"
)
_TRANSLATED_DELETION = (
    r"(ge)?l(ö|oe)sch(t|en|ung)|supprim(ée?|er?)|suppression|(elimin|borr|apag)(ar|ad[oa])"
    r"|(elimin|cancell)(a|at[oa]|azione)|exclu(ir|[ií]d[oa]|s[aã]o)|verwijder(d|en)|usuni[eę]t[eoy]"
    r"|raderad|slettet|poistettu|smaz[aá]no?|törölve|silindi|удал(ить|[её]но?|ение)|删除|刪除|削除|삭제"
)
_SPELLED_DELETION = (
    r"((sql|hard|soft|row|record|account)[._]?)?(deleted?|deletion|removed?|purged?)"
    rf"|del|tombstone|-[ud]|update_?(preimage|before)|{_TRANSLATED_DELETION}"
)
_SPELLED_UPDATE = r"updt?|(sql|row|record)[._]?(comp)?updated?"
_INSERTION_WORDS = (
    r"\+?i|ins|((sql|row|record|account)[._]?)?(insert\w*|upsert|created?|add(ed)?|open(ed)?|new)"
)
_ABBREVIATED_OPERATION = (
    r"del|ins|add|new|neu|cre|crt|opn|act|ups|upd|upt|mod|maj|aen|chg|cha|amd|edt|rep|rpl|mrg"
    r"|put|set"
)
_OPERATION_NAME = r"operation|op(eration)?(type|code|flag)"
_EVENT_NAME = r"action|event(name|type)"
_GENERIC_NAME = rf"{_EVENT_NAME}|{_OPERATION_NAME}"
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


def find_deletion_check(column: str, *, is_labels_table: bool) -> Check | None:
    """Return the check of an accounts or labels column of this name, or None for another column.

    An update is valid in these tables. An account's own flag such as `is_deleted` can be a feature.
    """
    name = normalize_name(column).replace("_", "")
    if not is_labels_table and re.fullmatch("(is)?deleted(flag|at)?", name):
        return None
    if not is_labels_table and re.fullmatch(_GENERIC_NAME, name):
        return _reject_deletions_among_operations
    check = find_marker_check(column)
    if check is _check_operations or re.fullmatch(_EVENT_NAME, name):
        return _reject_deletions
    if name == "$operation":
        return partial(_reject_changes, "[13]")
    return check if "deleted" in name else None


def _match_values(text: pl.Series, pattern: str) -> pl.Series:
    """Return whether each of `text` is not missing and, once normalized, matches `pattern`."""
    values = {value: normalize_value(value) for value in text.unique().drop_nulls()}
    matches = [k for k, v in values.items() if not is_missing(v) and re.fullmatch(pattern, v)]
    return text.is_in(matches).fill_null(False)


def _reject_changes(
    pattern: str, text: pl.Series, transfers: pl.DataFrame, context: FileContext
) -> None:
    """Refuse the values that match `pattern`, whose rows would be read as more transfers."""
    context.reject_values(
        text,
        _match_values(text, pattern),
        "marks an update or a deletion, as in a change-data export. Export the current rows, or "
        f"pass --ignore {text.name} to read every row.",
    )


def _reject_deletions(text: pl.Series, rows: pl.DataFrame, context: FileContext) -> None:
    _reject_changes(_DELETION_WORDS, text, rows, context)
    _reject_spelled_changes(_SPELLED_DELETION, text, rows, context)


def _reject_spelled_changes(
    pattern: str, text: pl.Series, rows: pl.DataFrame, context: FileContext
) -> None:
    """Refuse the values that match `pattern`, unless the other values show them to be categories.

    Under a name such as `action`, only an insertion shows that the column is one of operations.
    """
    if not _match_values(text, pattern).any():
        return
    has_value = _create_value_search(text, context)
    is_event = re.fullmatch(_EVENT_NAME, normalize_name(text.name).replace("_", ""))
    if has_value(_is_insertion) if is_event else not _has_airport_codes(has_value):
        _reject_changes(pattern, text, rows, context)


def _create_value_search(text: pl.Series, context: FileContext) -> Callable[[ValueTest], bool]:
    """Return a function that tests the values of `text`, and then its column in every part."""
    values = [*map(normalize_value, text.unique().drop_nulls())]
    return lambda test: any(map(test, values)) or context.table.has_value(text.name, test)


def _has_airport_codes(has_value: Callable[[ValueTest], bool]) -> bool:
    return has_value(_is_airport_code) and not has_value(_contradicts_airport_codes)


def _reject_deletions_among_operations(
    text: pl.Series, accounts: pl.DataFrame, context: FileContext
) -> None:
    """Refuse deletions, unless the column is a feature that has such a value as a category."""
    name = normalize_name(text.name)
    is_deletion = _match_values(text, f"{_DELETION_WORDS}|{_SPELLED_DELETION}")
    if not is_deletion.any():
        return
    has_value = _create_value_search(text, context)
    # C and M are Debezium's "create" and "message" beside its U or R, and otherwise categories.
    if not has_value(_is_category) and (
        not has_value(_is_letter_c_or_m) or has_value(_is_letter_u_or_r)
    ):
        is_change_data = True
    elif _has_airport_codes(has_value):
        is_change_data = False
    elif has_value(_is_spelled_deletion):
        is_operation = re.fullmatch(_OPERATION_NAME, name.replace("_", ""))
        is_change_data = bool(is_operation) or (has_value(_is_delete) and has_value(_is_insertion))
    else:
        is_change_data = has_value(_is_insertion) and has_value(_is_update)
    if is_change_data:
        context.reject_values(
            text,
            is_deletion,
            "marks a deletion, as in a change-data export. Export the current rows. To read every "
            f"row, pass --ignore {text.name}, or --categorical {text.name} if it is a feature.",
        )


def _is_spelled_deletion(value: str) -> bool:
    return bool(re.fullmatch(_SPELLED_DELETION, value))


def _is_airport_code(value: str) -> bool:
    """Return whether `value` has three letters and is no operation. DEL is then Delhi."""
    return bool(re.fullmatch(f"(?!{_ABBREVIATED_OPERATION})[a-z]{{3}}", value)) and _is_category(
        value
    )


def _contradicts_airport_codes(value: str) -> bool:
    return not (value == "del" or is_missing(value) or _is_airport_code(value))


def _is_delete(value: str) -> bool:
    """Unlike "removed", this is no usual state of an account or of an alert."""
    return value == "del" or ("delet" in value and _is_spelled_deletion(value))


def _is_insertion(value: str) -> bool:
    return bool(re.fullmatch(_INSERTION_WORDS, value))


def _is_update(value: str) -> bool:
    return bool(re.fullmatch(r"\+?u|u[bnop]|upd\w*", value))


def _is_category(value: str) -> bool:
    return not is_missing(value) and not re.fullmatch(f"[cm]|{_OPERATION_WORDS}", value)


def _is_letter_c_or_m(value: str) -> bool:
    return value in ("c", "m")


def _is_letter_u_or_r(value: str) -> bool:
    return value in ("u", "r")


def _check_operations(text: pl.Series, transfers: pl.DataFrame, context: FileContext) -> None:
    has_credits = (text == "C").any()  # D is then a debit. Debezium's "create" is in lower case.
    _reject_changes(f"{_CHANGE_WORDS}|{'u' if has_credits else '[ud]'}", text, transfers, context)
    _reject_spelled_changes(f"{_SPELLED_DELETION}|{_SPELLED_UPDATE}", text, transfers, context)
    _reject_statement_rows(text, transfers, context)


def _check_events(text: pl.Series, transfers: pl.DataFrame, context: FileContext) -> None:
    _reject_changes(_CHANGE_WORDS, text, transfers, context)
    _reject_spelled_changes(f"{_SPELLED_DELETION}|{_SPELLED_UPDATE}", text, transfers, context)


def _reject_statement_rows(text: pl.Series, transfers: pl.DataFrame, context: FileContext) -> None:
    """Refuse debits and credits if they mirror each other, or if `dst` is a counterparty."""
    is_debit, is_credit = _match_values(text, _DEBIT), _match_values(text, _CREDIT)
    if is_debit.any() and is_credit.any():
        debits, credits = transfers.filter(is_debit), transfers.filter(is_credit)
        is_statement = _are_mirrored(debits, [credits], 1, context)
    elif (is_debit.any() or is_credit.any()) and not context.row_offset:
        # The other rows can be later in a sorted file, or in another partition.
        pattern, test = (_CREDIT, _is_credit) if is_debit.any() else (_DEBIT, _is_debit)
        batches = context.table.iter_related_batches(context.origin, text.name, test)
        opposite = (f.filter(_match_values(marks.cast(pl.String), pattern)) for marks, f in batches)
        rows = transfers.filter(is_debit | is_credit)
        is_statement = _are_mirrored(rows, opposite, MIN_MIRRORED_COUNT, context)
    else:
        return
    if is_statement:
        raise InputError(
            f'{context.origin}: column "{text.name}" gives the direction of each row, as in a '
            "statement. Export each transfer once, from payer (src) to payee (dst). If the file "
            f"already is like that, pass --ignore {text.name}."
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
    r"(cdc|dml)?(op|operation)(type|code|flag)?|(cdc|change|dml)(type|flag|action)|rowkind"
    r"|metadata\$action|syschangeoperation|headerchangeoper": _check_operations,
    _EVENT_NAME: _check_events,
    r"(is|fivetran|hoodieis)?deleted(flag)?": partial(_reject_changes, "true|t|1|yes|y"),
    r"(abcdc|sdc)?deletedat": partial(_reject_changes, r"(?!0$|0001|1970|9999).+"),
    r"\$operation": partial(_reject_changes, "[134]"),
    r"(d/?c|c/?d|dr/?cr|cr/?dr|cdtdbt|debit/?credit|credit/?debit)(ind|indicator|flag|mark|code)?"
    r"|direction|side|(entry|transaction|txn)?type|soll/?haben": _reject_statement_rows,
    r"(payment|transaction|transfer|txn?|amount|iso)?(currency|ccy|curr?)(code)?|währung": (
        _reject_mixed_currencies
    ),
}
"""By the pattern of a normalized column name without its underscores."""
