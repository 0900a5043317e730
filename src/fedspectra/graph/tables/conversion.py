"""Converts a batch of a file's columns to a canonical frame."""

from collections.abc import Sequence

import polars as pl

from fedspectra.graph.tables.columns import Header
from fedspectra.graph.tables.context import FileContext
from fedspectra.graph.tables.features import (
    Feature,
    convert_features,
    plan_features,
    select_feature_columns,
)
from fedspectra.graph.tables.identifiers import convert_ids, reject_total_row
from fedspectra.graph.tables.numbers import convert_labels, convert_numbers, learn_decimal_separator
from fedspectra.graph.tables.routing import convert_channels
from fedspectra.graph.tables.rows import Rows, extract_account_rows, extract_transfer_rows
from fedspectra.graph.tables.source import ACCOUNT_ROLES, BANK_ROLES, REQUIRED_ROLES, TableOptions
from fedspectra.graph.tables.timestamps import convert_timestamps

_FORMAT_SAMPLE_SIZE = 1000


class Converter:
    """The conversion of one file, which has the columns of `header`."""

    def __init__(self, header: Header, roles: Sequence[str], options: TableOptions) -> None:
        self._header = header
        self.roles = header.resolve_roles(roles, options)
        self._features: list[Feature] | None = []
        self._number_columns = [self.roles["amount"]] if "amount" in self.roles else []
        if roles == ACCOUNT_ROLES:
            self._features = None
            self._number_columns = select_feature_columns(header, self.roles.values(), options)
        self.columns = list(dict.fromkeys([*self.roles.values(), *self._number_columns]))
        """The file's columns that a batch must have."""
        self.needs_first_batch = self._features is None and options.features is None
        """Whether the first batch determines the features, and so must be converted first."""

    def convert_batch(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        """Return the canonical frame, and record in `context` the formats that `batch` has."""
        # An unambiguous column determines the decimal separator for the others.
        if context.decimal_separator is None:
            for column in self._number_columns:
                learn_decimal_separator(batch[column].head(_FORMAT_SAMPLE_SIZE), context)
        convert = self._convert_transfers if "src" in self.roles else self._convert_accounts
        decimal_separator = context.decimal_separator
        frame = convert(batch, context)
        # A separator that a later row has determined also applies to the earlier columns.
        return frame if context.decimal_separator == decimal_separator else convert(batch, context)

    def convert_rows(self, batch: pl.DataFrame, context: FileContext) -> Rows:
        """Return the canonical frame's values as arrays."""
        extract_rows = extract_transfer_rows if "src" in self.roles else extract_account_rows
        return extract_rows(self.convert_batch(batch, context), context.origin)

    def _convert_accounts(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        if self._features is None:
            columns, options = self._number_columns, context.options
            self._features = plan_features(self._header, columns, batch, options)
        ids = batch[self.roles["account_id"]]
        reject_total_row(ids, context)
        if "label" in self.roles:
            labels = convert_labels(batch[self.roles["label"]], context)
        else:
            labels = pl.repeat(None, batch.height, dtype=pl.Int16, eager=True)
        ids = convert_ids(ids, context)
        values = convert_features(batch, self._features, context)
        if "labelled_at" in self.roles:
            times = convert_timestamps(batch[self.roles["labelled_at"]], context)
            values.append(times.alias("labelled_at"))
        return pl.DataFrame([ids.alias("account_id"), labels.alias("label"), *values])

    def _convert_transfers(self, batch: pl.DataFrame, context: FileContext) -> pl.DataFrame:
        converted = []
        for role, column in self.roles.items():
            values = batch[column]
            if role == "amount":
                values = convert_numbers(values, context, pl.Float32())
            elif role == "timestamp":
                values = convert_timestamps(values, context)
            elif role == "channel":
                values = convert_channels(values, context.options.channel_values)
            elif role in BANK_ROLES:
                values = values.cast(pl.String)
            else:
                values = convert_ids(values, context, nullable=role not in REQUIRED_ROLES)
            converted.append(values.alias(role))
        return pl.DataFrame(converted)
