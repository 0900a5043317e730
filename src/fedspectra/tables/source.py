"""Where a bank's tables are, and how to interpret them."""

import codecs
import re
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import Literal, get_args

import msgspec

from fedspectra.protocol.errors import ConfigurationError
from fedspectra.tables.order_options import SourceOrder
from fedspectra.tables.urls import Url

CHANNELS = ("other", "instant", "batch", "wire", "card")

LABEL_ROLES = ("account_id", "label", "labelled_at")
ACCOUNT_ROLES = (*LABEL_ROLES, "account_bank")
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
CONTROL_TOTAL_ROLES = ("period_start", "period_end", "row_count", "amount_sum")
REQUIRED_ROLES = ("account_id", "src", "dst", "period_start", "period_end", "row_count")
EXACT_CODE_COLUMN = "code of the exact account_id"
"""Under loose matching, the code that each `account_id` has under exact matching."""
WRITTEN_ID_COLUMNS = {role: f"{role} as written" for role in ("account_id", "src", "dst")}
"""By role, the frame's column of bank-qualified ids in the file's spelling, if any is respelled."""
PARTIAL_ROLES = ("labelled_at", "end_to_end_id", "channel")
"""Some part files of a table may lack these."""

Location = Path | Url | tuple[Path | Url, ...]
"""A file, a directory of part files, a URL, or several of these."""
DecimalSeparator = Literal[".", ","]
DateOrder = Literal["day-first", "month-first", "year-first"]
TimeUnit = Literal["s", "ms", "us", "ns", "serial-date", "step"]
Quoting = Literal["doubled", "backslash", "none"]
IdMatching = Literal["exact", "loose"]
EmptyLabels = Literal["legitimate", "unknown"]
ANY_VALUE = "*"
"""In `deletions`: any value except an empty cell, false, 0 and a placeholder time."""
_CHOICES = {
    "decimal_separator": DecimalSeparator,
    "date_order": DateOrder,
    "time_unit": TimeUnit,
    "quoting": Quoting,
    "id_matching": IdMatching,
    "empty_labels": EmptyLabels,
}
_OMITTED_IF_UNSET = ("deletions", "empty_labels", "id_format", "literal_ids")
_LISTING_OPTIONS = ("include", "exclude")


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
    """Required only if the values do not determine it, like the next four."""
    date_order: DateOrder | None = None
    time_unit: TimeUnit | None = None
    """The unit of numeric times."""
    quoting: Quoting | None = None
    """How a CSV file escapes a quote inside quotes, or "none" if quotes are ordinary text."""
    id_matching: IdMatching | None = None
    """Whether ids that differ only in case, punctuation or leading zeros are equal ("loose")."""
    id_format: str | None = None
    """The spelling of account ids, with "#" for each letter or digit, such as "##-######-#"."""
    literal_ids: tuple[str, ...] = ()
    """Ids such as "TOTAL" that are accounts, although they look like the caption of a total row."""
    deletions: dict[str, tuple[str, ...]] = msgspec.field(default_factory=dict)
    """Column name to the values, or `ANY_VALUE`, that mark a row of any table as deleted."""
    empty_labels: EmptyLabels | None = None
    """What an account without a label is. None estimates that from the numbers of labels."""
    include: tuple[str, ...] = ()
    """Globs of the files and directories to read although they are skipped by default."""
    exclude: tuple[str, ...] = ()
    """Globs of the files and directories to skip. It overrides `include`."""
    negative_amounts: bool = False
    """Read negative amounts as they are, also if the rows look like a statement's."""
    account_updates: bool = False
    """A later row of an account replaces the earlier one, instead of being an error."""
    settle_seconds: float = 2.0
    """A CSV file has no end marker, so it is read only after it is unmodified for this long."""

    def __post_init__(self) -> None:
        for name, annotation in _list_checked_fields():  # Only decoding checks types by itself.
            try:
                msgspec.convert(getattr(self, name), annotation)
            except msgspec.ValidationError as error:
                raise ConfigurationError(
                    f"Invalid {name} {getattr(self, name)!r}: {error}."
                ) from None
        for role, name in self.columns.items():
            if role not in ACCOUNT_ROLES + TRANSFER_ROLES + CONTROL_TOTAL_ROLES:
                roles = ", ".join(ACCOUNT_ROLES + TRANSFER_ROLES + CONTROL_TOTAL_ROLES)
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
        if self.columns.get("account_bank") and not self.columns.get("src_bank"):
            raise ConfigurationError("account_bank is mapped. Map src_bank and dst_bank too.")
        for name, choices in _CHOICES.items():
            if (value := getattr(self, name)) not in (None, *get_args(choices)):
                listed = " or ".join(f'"{choice}"' for choice in get_args(choices))
                raise ConfigurationError(
                    f'Invalid {name.replace("_", " ")} "{value}". Use {listed}.'
                )
        if self.id_format is not None and not re.fullmatch(
            r"#{1,40}([-./_: ]#{1,40}){0,7}", self.id_format
        ):
            raise ConfigurationError(
                f'Invalid id format "{self.id_format}". Write # for each letter or digit, with one '
                'of "-./_: " between up to 8 fields of up to 40, as in "##-######-#".'
            )
        try:
            codecs.lookup(self.encoding)
        except LookupError:
            raise ConfigurationError(
                f'Unknown encoding "{self.encoding}". Use a name such as utf-8, utf-16 or cp1252.'
            ) from None


@cache
def _list_checked_fields() -> list[tuple[str, object]]:
    fields = msgspec.structs.fields(TableOptions)
    return [(each.name, each.type) for each in fields if each.name not in _CHOICES]


class InputOptions(TableOptions, frozen=True, kw_only=True):
    """`TableOptions`, and the order of the rows that replace each other."""

    label_sources: dict[str, SourceOrder] = msgspec.field(default_factory=dict)
    """By a glob for paths within the labels table, the order of those files' rows."""
    account_sources: dict[str, SourceOrder] = msgspec.field(default_factory=dict)
    """The same for the accounts table, which needs `account_updates` for it."""

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.account_sources and not self.account_updates:
            raise ConfigurationError("account_sources needs account_updates = true.")


class BankSource(InputOptions, frozen=True, kw_only=True):
    """One bank's two tables."""

    accounts: Location
    transfers: Location
    labels: Location | None = None
    """Labels that arrive later, as `account_id` and `label`."""
    control_totals: Location | None = None
    """The source system's totals by period, as `CONTROL_TOTAL_ROLES`."""
    is_final: bool = False
    """The files will not be corrected: an invalid part is an error, and a table may shrink."""

    def list_locations(self, *tables: str) -> list[Path | Url]:
        """Return the paths and URLs of `tables`, by default of all."""
        names = tables or ("accounts", "transfers", "labels", "control_totals")
        locations = (getattr(self, name) or () for name in names)
        return [one for each in locations for one in (each if isinstance(each, tuple) else [each])]

    def list_paths(self) -> list[Path]:
        """Return the local files and directories of all tables."""
        return [each for each in self.list_locations() if isinstance(each, Path)]


def encode_options(options: TableOptions) -> str:
    """Return the JSON of the `TableOptions` that determine a part's rows.

    A snapshot stores it, and is read again whole when it changes.
    """
    values = {
        name: getattr(options, name)
        for name in TableOptions.__struct_fields__
        if name not in _LISTING_OPTIONS
        and (getattr(options, name) or name not in _OMITTED_IF_UNSET)
    }
    return msgspec.json.encode(values, order="deterministic").decode()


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
