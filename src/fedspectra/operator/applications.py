"""Reads a directory of certificate requests, with the table that describes their banks."""

import csv
import io
from pathlib import Path

from fedspectra.operator.certificates import Application
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import validate_name

_TABLE_NAME = "banks.csv"
_REQUIRED_COLUMNS = {"bank_id", "account_count"}


def read_applications(
    directory: Path, output_directory: Path, *, is_suspended: bool
) -> dict[ClientId, Application]:
    """Return an application for each row of the table, whose request is `BANK_ID.pem`."""
    path, applications = directory / _TABLE_NAME, {}
    try:
        text = path.read_text("utf-8-sig")
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot read {path} as UTF-8 text: {error}") from error
    reader = csv.reader(io.StringIO(text), delimiter=max(",;\t", key=text.split("\n")[0].count))
    header = [name.strip().lower() for name in next(reader, [])]
    if {*header} - {"bank_codes"} != _REQUIRED_COLUMNS or len({*header}) < len(header):
        raise InputError(
            f"{path} has the columns {header}; use bank_id, account_count and bank_codes."
        )
    for cells in filter(lambda cells: "".join(cells).strip(), reader):
        location = f"{path}, line {reader.line_num}"
        if len(cells) != len(header):
            raise InputError(f"{location} has {len(cells)} fields, and the header {len(header)}.")
        row = dict(zip(header, map(str.strip, cells), strict=True))
        validate_name(name := row["bank_id"])
        if name in applications:
            raise InputError(f"{location} repeats the bank {name!r}.")
        if not (count := row["account_count"]).isdecimal():
            raise InputError(f"{location}: account_count is {count!r}; use digits only.")
        if not (request_path := directory / f"{name}.pem").is_file():
            raise InputError(f"{location}: the request {request_path} is missing.")
        codes = row.get("bank_codes", "").split() or None
        applications[name] = Application(
            request_path, int(count), output_directory / name, codes, is_suspended
        )
    if unlisted := sorted({each.stem for each in directory.glob("*.pem")} - applications.keys()):
        raise InputError(f"{path} lacks {len(unlisted)} of the requests, first {unlisted[0]}.pem.")
    return applications
