"""Applies the declared deletion markers, and asks for a declaration where one seems to be missing.

No word decides what a row means. The lists below only select the rows that are refused until the
bank names their column in `deletions`, `ignore` or `categorical`.
"""

import re
from functools import lru_cache
from shlex import quote
from typing import Literal

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, normalize_name
from fedspectra.tables.context import AmbiguityError, FileContext, ValueTest
from fedspectra.tables.source import ANY_VALUE, TableOptions
from fedspectra.tables.text import is_missing, match_values, normalize_value

_Kind = Literal["operation", "operation number", "flag"]

_OPERATION_NAME = (
    r"op|(cdc|dml)(op|operation)(type|code|flag)?|(cdc|change|dml)(type|flag|action)|rowkind"
    r"|metadata\$action|syschangeoperation|headerchangeoper"
)
_EVENT_NAME = r"action|event_?(name|type)"
_GENERIC_OPERATION_NAME = rf"operation|op(eration)?(type|code|flag)|{_EVENT_NAME}"
_FLAG_SUFFIX = r"(flag|flg|ind|indicator|at|on|date|time|timestamp|ts)"
_FLAG_NAME = (
    rf".*(delet(ed?|ion)|tombstoned?|isremoved){_FLAG_SUFFIX}?|(is)?del{_FLAG_SUFFIX}|isdel"
)
_REPLICATION_FLAG_NAME = r"_.*|.*cdc.*|.+is_?deleted|(fivetran|sdc).*"
"""Among an account's flags, those of a replication tool. Any other flag is a feature."""
_DELETION_WORD = (
    r"d|del|-[ud]|tombstone|update_?(preimage|before)"
    r"|((sql|hard|soft|row|record|account)[._]?)?(deleted?|deletion|removed?|purged?)"
    r"|(ge)?l(ö|oe)sch(t|en|ung)|supprim(ée?|er?)|suppression|(elimin|borr|apag)(ar|ad[oa])"
    r"|(elimin|cancell)(a|at[oa]|azione)|exclu(ir|[ií]d[oa]|s[aã]o)|verwijder(d|en)|usuni[eę]t[eoy]"
    r"|raderad|slettet|poistettu|smaz[aá]no?|törölve|silindi|удал(ить|[её]но?|ение)|删除|刪除|削除|삭제"
)
_UPDATE_WORD = r"\+?u|updt?|update\w*|(sql|row|record)[._]?(comp)?updated?|modify"
_WRITE_WORD = r"[iu]|ins|upd|account.?opened|(\w+[._]|account)?(insert|upsert|creat|add|updat)e?d?"
_TRUE_WORDS = frozenset({"true", "t", "1", "yes", "y"})
_FALSE_WORDS = frozenset({"false", "f", "0", "no", "n"})
_PLACEHOLDER_TIME = re.compile(
    r"-?infinity|-\d{5,}|(\d\d?[-./]\w{1,3}[-./])?"
    r"(000[01]|1[0-8]\d\d|19[0-6]\d|1970|2099|2[1-9]\d\d|[3-9]\d{3})(\D.*|0101|123[01])?"
)
"""A time before 1971 or from 2099, which a NOT NULL column such as `deleted_at` has for "never"."""


class DeletionMarkers:
    """The deletion markers among the columns of `header`.

    `roles` maps the table's roles to their columns, which are never checked.
    """

    def __init__(self, header: Header, roles: dict[str, str], options: TableOptions) -> None:
        self._is_transfers = "src" in roles
        self._is_accounts = is_accounts = not self._is_transfers and options.features != ()
        self._is_ordered = options.account_updates and not self._is_transfers
        self._declared = {
            column: _expand_values(values)
            for name, values in options.deletions.items()
            if (column := header.find_column(name))
        }
        unchecked = [*options.ignore, *roles.values(), *(options.categorical * is_accounts)]
        self._checked = {
            column: kind
            for column in header.names
            if (kind := classify_marker_name(column))
            if normalize_name(column) not in map(normalize_name, unchecked)
            if not (kind == "flag" and is_accounts and not is_replication_name(column))
            # Where rows do not replace each other, dropping a log's deletion keeps the insertion.
            if column not in self._declared or not (kind == "flag" or self._is_ordered)
        }
        self.columns = [*self._declared, *self._checked]
        """The columns that `find_deleted_rows` needs."""

    def find_deleted_rows(self, batch: pl.DataFrame, context: FileContext) -> pl.Series | None:
        """Return whether each row has a declared marker, or None if the file has no such column.

        Raise `InputError` for a row that has an undeclared one.
        """
        for column, kind in self._checked.items():
            if not batch[column].dtype.is_nested():
                self._reject_undeclared(batch[column].cast(pl.String, strict=False), kind, context)
        is_deleted = None
        for column, values in self._declared.items():
            if batch[column].dtype.is_nested():
                raise context.create_type_error(batch[column], "strings")
            matches = _match_markers(batch[column].cast(pl.String), values)
            is_deleted = matches if is_deleted is None else is_deleted | matches
        return is_deleted

    def _find_suspected_rows(self, text: pl.Series, kind: _Kind, context: FileContext) -> pl.Series:
        """Return whether each value is a deletion, or a transfer's update, by the word lists."""

        def match_words(pattern: str) -> pl.Series:
            return match_values(text, lambda value: bool(re.fullmatch(pattern, value)))

        def has_value(test: ValueTest) -> bool:
            return match_values(text, test).any() or context.table.has_value(text.name, test)

        if kind == "flag":
            return match_values(text, _is_set)
        deletion, update = (_DELETION_WORD, _UPDATE_WORD) if kind == "operation" else ("1|3", "4")
        is_marked = match_words(f"{deletion}|{update}" if self._is_transfers else deletion)
        if not is_marked.any():
            return is_marked
        if not has_value(_is_other_than_c_or_d) and has_value(_is_letter_c):
            return is_marked & (text != "D")  # A debit. Debezium's letters are in lower case.
        is_event = re.fullmatch(_EVENT_NAME, normalize_name(text.name))
        if is_event and has_value(_is_other_than_deletion) and not has_value(_is_write):
            # The table has business events, such as a login or a blocked account.
            return (
                match_words(r"d|deleted?|remove|update\w*|modify")
                & (not self._is_accounts)
                & is_marked
            )
        return is_marked

    def _reject_undeclared(self, text: pl.Series, kind: _Kind, context: FileContext) -> None:
        is_marked = self._find_suspected_rows(text, kind, context)
        if not is_marked.any():
            return
        marker = quote(f"{text.name}={ANY_VALUE if kind == 'flag' else text.filter(is_marked)[0]}")
        if kind == "flag" or self._is_ordered:
            problem = f"marks a deletion, or seems to. Pass --deletion {marker} to apply it"
        elif self._is_transfers:
            problem = "marks an update or a deletion, or seems to. Export the current rows"
        elif text.name in self._declared:
            problem = "marks a deletion in a change log. Pass --account-updates to apply it"
        else:
            problem = (
                f"marks a deletion, or seems to. Pass --deletion {marker} and --account-updates to "
                "apply it"
            )
        problem += f", or pass --ignore {quote(text.name)} to read every row"
        if self._is_accounts:
            problem += f", or --categorical {quote(text.name)} if the column is a feature"
        error_type = AmbiguityError if (text == "D").all() else InputError
        context.reject_values(text, is_marked, f"{problem}.", error_type)


@lru_cache(maxsize=1 << 12)
def classify_marker_name(column: str) -> _Kind | None:
    """Return the kind of deletion marker that the name `column` suggests, or None."""
    name = normalize_name(column).replace("_", "")
    if re.fullmatch(f"{_OPERATION_NAME}|{_GENERIC_OPERATION_NAME}", name):
        return "operation"
    if name == "$operation":  # SQL Server's
        return "operation number"
    return "flag" if re.fullmatch(_FLAG_NAME, name) else None


def is_replication_name(column: str) -> bool:
    """Return whether `column` is a marker that a replication tool adds, and so is no feature."""
    name, kind = normalize_name(column), classify_marker_name(column)
    if kind == "flag":
        return bool(re.fullmatch(_REPLICATION_FLAG_NAME, name))
    return kind is not None and not re.fullmatch(_GENERIC_OPERATION_NAME, name.replace("_", ""))


def _expand_values(values: tuple[str, ...]) -> set[str]:
    """Return the normalized `values`, with every spelling of the words "true" and "false"."""
    spellings = {"true": _TRUE_WORDS, "false": _FALSE_WORDS}
    return {
        each for value in map(normalize_value, values) for each in spellings.get(value, [value])
    }


def _match_markers(text: pl.Series, values: set[str]) -> pl.Series:
    return match_values(
        text, lambda value: value in values or (ANY_VALUE in values and _is_set(value))
    )


def _is_set(value: str) -> bool:
    return value not in _FALSE_WORDS and not _PLACEHOLDER_TIME.fullmatch(value)


def _is_write(value: str) -> bool:
    return bool(re.fullmatch(_WRITE_WORD, value))


def _is_other_than_deletion(value: str) -> bool:
    return not is_missing(value) and not re.fullmatch(_DELETION_WORD, value)


def _is_letter_c(value: str) -> bool:
    return value == "c"


def _is_other_than_c_or_d(value: str) -> bool:
    return value not in ("c", "d") and not is_missing(value)
