"""Converts a batch of a file's columns to a canonical frame."""

import re
from collections.abc import Sequence
from shlex import quote

import polars as pl

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import Header, normalize_name
from fedspectra.tables.context import FileContext
from fedspectra.tables.deletions import DeletionMarkers
from fedspectra.tables.features import (
    Feature,
    convert_features,
    plan_features,
    select_feature_columns,
)
from fedspectra.tables.id_fields import record_field_widths
from fedspectra.tables.identifiers import (
    apply_id_matching,
    convert_exact_ids,
    convert_references,
    record_id_suffixes,
)
from fedspectra.tables.keys import encode_ids
from fedspectra.tables.labels import convert_labels
from fedspectra.tables.marker_columns import find_marker_check
from fedspectra.tables.numbers import convert_numbers, learn_decimal_separator
from fedspectra.tables.order_options import DELETED_COLUMN, VersionColumn
from fedspectra.tables.routing import convert_channels, qualify_ids, qualify_written_ids
from fedspectra.tables.row_kinds import reject_double_entries, reject_split_entries
from fedspectra.tables.row_versions import convert_versions
from fedspectra.tables.source import (
    ACCOUNT_ROLES,
    BANK_ROLES,
    EXACT_CODE_COLUMN,
    PARTIAL_ROLES,
    REQUIRED_ROLES,
    TRANSFER_ID_ROLES,
    WRITTEN_ID_COLUMNS,
    TableOptions,
)
from fedspectra.tables.text import NON_SCALAR_PREFIX
from fedspectra.tables.timestamps import convert_timestamps, reject_copied_ids
from fedspectra.tables.total_rows import (
    has_caption,
    reject_total_accounts,
    reject_total_transfers,
    reject_trailer_row,
)

CASH_PREFIX = "cash:"
_POLARS_PATTERN = re.compile(r"\*|\^.*\$", re.DOTALL)
"""Polars expands such a name to other columns."""
_FORMAT_SAMPLE_SIZE = 1000
_ID_ROLES = ("account_id", *TRANSFER_ID_ROLES)
_EMPTY_ID = "is an empty id. Fill in or remove the row."


class Converter:
    """The conversion of one file, which has the columns of `header`.

    The file may lack the mapped columns of `optional_roles`. If `version_column` is given, the
    frames have its values as `VERSION_COLUMN`. Rows with a declared deletion marker are dropped, or
    if `keeps_deletions` are marked in `DELETED_COLUMN`.
    """

    def __init__(
        self,
        header: Header,
        roles: Sequence[str],
        options: TableOptions,
        optional_roles: Sequence[str] = (),
        version_column: VersionColumn | None = None,
        keeps_deletions: bool = False,
    ) -> None:
        self._header = header
        self.roles = header.resolve_roles(roles, options, optional_roles)
        self._keeps_deletions = keeps_deletions
        fix = "It is the declared version of the rows: add it, or correct the declaration."
        self._version_columns = (
            [header.require_column(version_column.name, fix)] if version_column else []
        )
        self._priority = version_column.priority if version_column else 0
        role_columns = [*self.roles.values(), *self._version_columns]
        self._features: list[Feature] | None = []
        self.number_columns = [self.roles["amount"]] if "amount" in self.roles else []
        if roles == ACCOUNT_ROLES:
            self._features = None
            self.number_columns = select_feature_columns(header, role_columns, options)
        unchecked = {*map(normalize_name, [*options.ignore, *self.roles.values()])}
        self._marker_checks = {
            name: check
            for name in header.names
            if "src" in self.roles and normalize_name(name) not in unchecked
            if (check := find_marker_check(name))
        }
        self._deletions = DeletionMarkers(header, self.roles, options)
        declared_markers = filter(None, map(header.find_column, options.deletions))
        # A transfer's id, such as {"$oid": "65a"}, is only compared with the others.
        read_columns = (each for each in role_columns if each != self.roles.get("transfer_id"))
        self._value_columns = [*read_columns, *self.number_columns, *declared_markers]
        columns = [*role_columns, *self.number_columns, *self._marker_checks]
        columns += self._deletions.columns
        self.columns = list(dict.fromkeys(columns))
        """The file's columns that a batch must have."""
        if name := next(filter(_POLARS_PATTERN.fullmatch, self.columns), None):
            raise InputError(
                f'{header.origin}: column "{name}" has a name that is a wildcard or a pattern. '
                f"Rename it, or pass --ignore {quote(name)}."
            )
        self.needs_first_batch = self._features is None and options.features is None
        """Whether the first batch determines the features, and so must be converted first."""

    def convert_batch(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        """Return the canonical frame, and record in `context` the formats that `batch` has."""
        roles = (role for role in self.roles if role not in PARTIAL_ROLES)
        context.set_format("columns", ", ".join(roles))
        reject_trailer_row(batch, self.roles, context)
        batch = self._decode_binary_columns(batch, context)
        if context.has_records:
            self._reject_non_scalars(batch, context)
        is_deleted = self._deletions.find_deleted_rows(batch, context)
        context.kept_row_indices = context.row_indices
        if is_deleted is None:
            return self._convert_rows(batch, context)
        if self._keeps_deletions:
            return self._convert_rows(batch, context).with_columns(is_deleted.alias(DELETED_COLUMN))
        indices, kept = context.row_indices, (~is_deleted).arg_true()
        context.row_indices = kept if indices is None else indices[kept]
        rows = self._convert_rows(batch.filter(~is_deleted), context)
        context.kept_row_indices, context.row_indices = context.row_indices, indices
        return rows

    def _convert_rows(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        if self._features is None:
            columns = self.number_columns
            self._features = plan_features(self._header, columns, batch.to_dict(), context.options)
        categorical = {f.column for f in self._features if f.category_bit is not None}
        # An unambiguous column determines the decimal separator for the others.
        for column in self.number_columns:
            if column not in categorical and context.get_format("decimal_separator") is None:
                learn_decimal_separator(batch[column].head(_FORMAT_SAMPLE_SIZE), context)
        convert = self._convert_transfers if "src" in self.roles else self._convert_accounts
        rows = convert(batch, context)
        for column, check in self._marker_checks.items():
            if not batch[column].dtype.is_nested():
                check(batch[column].cast(pl.String, strict=False), rows, context)
        return rows

    def may_end_in_total(self, batch: pl.DataFrame, last_rows: Sequence[int]) -> bool:
        """Return whether one of the `last_rows` of `batch` has an id such as "Total"."""
        rows = batch[[row for row in last_rows if row >= 0]]
        return any(has_caption(rows[self.roles[role]]) for role in self.roles.keys() & _ID_ROLES)

    def _reject_non_scalars(self, batch: pl.DataFrame, context: FileContext) -> None:
        """Refuse the JSON objects and arrays in the columns whose values are read."""
        for name in self._value_columns:
            if (values := batch[name]).dtype == pl.String and (
                is_nested := values.str.starts_with(NON_SCALAR_PREFIX)
            ).any():
                problem = "is not a single value. Write one number or string for the key"
                role = next((role for role, each in self.roles.items() if each == name), None)
                if role is None:
                    problem += f", or pass --ignore {quote(name)}"
                elif role not in REQUIRED_ROLES:
                    problem += f", or pass --column {role}= to leave it unread"
                text = values.str.strip_prefix(NON_SCALAR_PREFIX)
                context.reject_values(text, is_nested, f"{problem}.")

    def _decode_binary_columns(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        """Read binary columns other than ids as text, which Impala and Hive write unannotated."""
        for name, dtype in zip(batch.columns, batch.dtypes, strict=True):
            if dtype == pl.Binary and name not in map(self.roles.get, _ID_ROLES):
                try:
                    batch = batch.with_columns(batch[name].cast(pl.String))
                except pl.exceptions.PolarsError:
                    raise context.create_type_error(batch[name], "numbers or strings") from None
        return batch

    def _convert_accounts(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        assert self._features is not None
        raw_ids = batch[self.roles["account_id"]]
        if "label" in self.roles:
            labels = convert_labels(batch[self.roles["label"]], context)
        else:
            labels = pl.repeat(None, batch.height, dtype=pl.Int16, eager=True)
        ids, *other_ids = self._convert_ids(batch, "account_id", "account_bank", context)
        if ids.has_nulls():
            context.reject_values(raw_ids, ids.is_null(), _EMPTY_ID)
        if ids.dtype == pl.String:
            reject_total_accounts(raw_ids, context)
        values = convert_features(batch, self._features, context)
        if "labelled_at" in self.roles:
            times = convert_timestamps(batch[self.roles["labelled_at"]], context)
            values.append(times.alias("labelled_at"))
        values += [
            convert_versions(batch[name], self._priority, context) for name in self._version_columns
        ]
        return pl.DataFrame([ids.alias("account_id"), labels.alias("label"), *values, *other_ids])

    def _convert_transfers(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        src, *written_src = self._convert_ids(batch, "src", "src_bank", context)
        dst, *written_dst = self._convert_ids(batch, "dst", "dst_bank", context)
        if src.has_nulls():
            context.reject_values(
                batch[self.roles["src"]], src.is_null() & dst.is_null(), _EMPTY_ID
            )
        if "timestamp" in self.roles:
            endpoints = (src.alias("src"), dst.alias("dst"))
            reject_copied_ids(batch[self.roles["timestamp"]], endpoints, context)
        converted = {"src": _fill_cash_ids(src, dst), "dst": _fill_cash_ids(dst, src)}
        for role, column in self.roles.items():
            if role not in converted:
                converted[role] = _convert_attribute(role, batch[column], context)
        transfers = pl.DataFrame([values.alias(role) for role, values in converted.items()])
        for role, ids, other_ids in (("src", src, dst), ("dst", dst, src)):
            if ids.dtype == pl.String:
                reject_total_transfers(
                    batch[self.roles[role]], other_ids.is_null(), transfers, context
                )
        reject_double_entries(transfers, context)
        if "amount" in self.roles:
            reject_split_entries(self.roles["amount"], transfers, context)
        return transfers.hstack([*written_src, *written_dst])

    def _convert_ids(
        self, batch: pl.DataFrame, role: str, bank_role: str, context: FileContext
    ) -> list[pl.Series]:
        """Return the ids of `role`, and then the columns of its other spellings that differ."""
        exact_ids = convert_exact_ids(batch[self.roles[role]], context)
        ids, others = apply_id_matching(exact_ids, context), []
        if context.options.id_matching == "loose" and not context.options.id_format:
            record_id_suffixes(batch[self.roles[role]], role, context)
            context.exact_ids = {**context.exact_ids, role: exact_ids}
            if role == "account_id":
                record_field_widths(exact_ids, context)
        has_exact_codes = role == "account_id" and ids is not exact_ids
        if context.options.columns.get("account_bank"):
            banks = batch[self.roles[bank_role]]
            ids, written = qualify_ids(ids, banks), qualify_written_ids(ids, banks)
            if not written.equals(ids):
                others.append(written.alias(WRITTEN_ID_COLUMNS[role]))
            if has_exact_codes:
                exact_ids = qualify_ids(exact_ids, banks)
        if has_exact_codes:
            others.append(pl.Series(EXACT_CODE_COLUMN, encode_ids(exact_ids)))
        return [ids, *others]


def _convert_attribute(role: str, values: pl.Series, context: FileContext) -> pl.Series:
    """Convert a transfer's column other than an endpoint."""
    if role == "amount":
        return convert_numbers(values, context, pl.Float32())
    if role == "timestamp":
        return convert_timestamps(values, context)
    if values.dtype.is_nested():
        raise context.create_type_error(values, "integers or strings")
    if role == "channel":
        return convert_channels(values, context.options.channel_values)
    return values.cast(pl.String) if role in BANK_ROLES else convert_references(values, context)


def _fill_cash_ids(ids: pl.Series, other_ids: pl.Series) -> pl.Series:
    """Replace each empty endpoint, as of cash, with an id that only the row's other endpoint has.

    One shared id would make every account that uses cash a neighbour of all the others.
    """
    if not ids.has_nulls():
        return ids
    rows = ids.is_null().arg_true()
    cash_ids = CASH_PREFIX + pl.Series(encode_ids(other_ids.gather(rows))).cast(pl.String)
    return ids.cast(pl.String).clone().scatter(rows, cash_ids)
