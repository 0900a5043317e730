"""Where a bank's tables are, and how to interpret them."""

import codecs
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.graph.transfers import CHANNELS
from fedspectra.protocol.errors import ConfigurationError

ACCOUNT_ROLES = ("account_id", "label", "labelled_at")
BANK_ROLES = ("src_bank", "dst_bank")
"""Read only if they are mapped, because a bank that has them sends control totals."""
TRANSFER_ROLES = (
    "src",
    "dst",
    "amount",
    "timestamp",
    "transfer_id",
    "end_to_end_id",
    *BANK_ROLES,
    "channel",
)
TRANSFER_ID_ROLES = ("src", "dst", "transfer_id", "end_to_end_id")
REQUIRED_ROLES = ("account_id", "src", "dst")

Location = Path | tuple[Path, ...]
"""A file, a directory of part files, or several of either."""
DecimalSeparator = Literal[".", ","]
DateOrder = Literal["day-first", "month-first"]


class TableOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Column names and text formats. Column names match without regard to case."""

    columns: dict[str, str] = msgspec.field(default_factory=dict)
    """Role to column name. The default is the role's own name; "" disables an optional role."""
    features: tuple[str, ...] | None = None
    """The model's feature names, in order. None selects every remaining account column."""
    ignore: tuple[str, ...] = ()
    """Account columns that are not features."""
    categorical: tuple[str, ...] = ()
    """Account columns to encode as categories although their values look like numbers."""
    label_values: dict[str, int] = msgspec.field(default_factory=dict)
    """Label text to class index, or to -1 for unlabelled."""
    channel_values: dict[str, str] = msgspec.field(default_factory=dict)
    """Text of the `channel` column to one of `CHANNELS`, in addition to the well-known names."""
    encoding: str = "utf-8"
    decimal_separator: DecimalSeparator | None = None
    """Required only if the values do not determine it, like `date_order`."""
    date_order: DateOrder | None = None
    settle_seconds: float = 2.0
    """A CSV file has no end marker, so it is read only after it is unmodified for this long."""

    def __post_init__(self) -> None:
        for role, name in self.columns.items():
            if role not in ACCOUNT_ROLES + TRANSFER_ROLES:
                roles = ", ".join(ACCOUNT_ROLES + TRANSFER_ROLES)
                raise ConfigurationError(f'Unknown column role "{role}". The roles are {roles}.')
            if role in REQUIRED_ROLES and not name:
                raise ConfigurationError(f'Column role "{role}" is required. Give it a name.')
        if len({bool(self.columns.get(role)) for role in BANK_ROLES}) > 1:
            raise ConfigurationError("Only one of src_bank and dst_bank is mapped. Map both.")
        for text, channel in self.channel_values.items():
            if channel not in CHANNELS:
                raise ConfigurationError(
                    f'channel_values maps "{text}" to "{channel}". Use {", ".join(CHANNELS)}.'
                )
        if self.decimal_separator not in (None, ".", ","):
            raise ConfigurationError(
                f'Invalid decimal separator "{self.decimal_separator}". Use "." or ",".'
            )
        if self.date_order not in (None, "day-first", "month-first"):
            raise ConfigurationError(
                f'Invalid date order "{self.date_order}". Use day-first or month-first.'
            )
        try:
            codecs.lookup(self.encoding)
        except LookupError:
            raise ConfigurationError(
                f'Unknown encoding "{self.encoding}". Use a name such as utf-8, utf-16 or cp1252.'
            ) from None


class BankSource(TableOptions, frozen=True, kw_only=True):
    """One bank's two tables."""

    accounts: Location
    transfers: Location
    labels: Location | None = None
    """Labels that arrive later, as `account_id` and `label`. The last row of an account wins."""


def parse_column_options(options: Iterable[str]) -> dict[str, str]:
    """Return `TableOptions.columns` for the command line's `ROLE=NAME` values."""
    columns: dict[str, str] = {}
    for option in options:
        role, separator, name = option.partition("=")
        if not separator:
            raise ConfigurationError(f'--column "{option}" is not ROLE=NAME, such as src=Sender.')
        if columns.setdefault(role, name) != name:
            raise ConfigurationError(
                f'--column maps {role} to both "{columns[role]}" and "{name}". Remove one.'
            )
    return columns
