"""The options of every command that reads a bank's files."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from fedspectra.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from fedspectra.graph.tables import BankSource


def _create_option(flag: str, metavar: str, description: str) -> Any:
    return typer.Option(flag, metavar=metavar, help=description, rich_help_panel="Input files")


ColumnOption = Annotated[
    list[str] | None,
    _create_option(
        "--column",
        "ROLE=NAME",
        "Column of a role: account_id, label, src, dst, amount, timestamp or transfer_id.",
    ),
]
IgnoreOption = Annotated[
    list[str] | None, _create_option("--ignore", "NAME", "Account column that is not a feature.")
]
CategoricalOption = Annotated[
    list[str] | None,
    _create_option("--categorical", "NAME", "Account column whose numbers are categories."),
]
LabelValueOption = Annotated[
    list[str] | None,
    _create_option("--label-value", "TEXT=CLASS", "Class index of a label; -1 is unlabelled."),
]
EncodingOption = Annotated[str, _create_option("--encoding", "NAME", "Encoding of CSV files.")]
DecimalSeparatorOption = Annotated[
    str | None, _create_option("--decimal-separator", ".|,", "For numbers such as 1,234.")
]
DateOrderOption = Annotated[
    str | None,
    _create_option("--date-order", "day-first|month-first", "For dates such as 01/02/2024."),
]


def create_source(
    accounts: Path,
    transfers: Path,
    column: list[str] | None,
    ignore: list[str] | None,
    categorical: list[str] | None,
    label_value: list[str] | None,
    encoding: str,
    decimal_separator: Any,
    date_order: Any,
) -> "BankSource":
    """Return the source that the options describe. `BankSource` validates the last three."""
    from fedspectra.graph.tables import BankSource, parse_column_options

    return BankSource(
        accounts=accounts,
        transfers=transfers,
        columns=parse_column_options(column or ()),
        ignore=tuple(ignore or ()),
        categorical=tuple(categorical or ()),
        label_values=dict(_parse_label_value(option) for option in label_value or ()),
        encoding=encoding,
        decimal_separator=decimal_separator,
        date_order=date_order,
    )


def _parse_label_value(option: str) -> tuple[str, int]:
    text, separator, class_index = option.rpartition("=")
    if not separator or not class_index.removeprefix("-").isdecimal():
        raise ConfigurationError(f'--label-value "{option}" is not TEXT=CLASS, such as fraud=1.')
    return text, int(class_index)
