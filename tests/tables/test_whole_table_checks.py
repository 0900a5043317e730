"""Values and names that only the whole table, or the calendar, shows to be wrong."""

import polars as pl
import pyarrow as pa
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, read_accounts
from fedspectra.tables.parts import Part, RequestError
from fedspectra.tables.source import TRANSFER_ROLES
from fedspectra.tables.table import Table
from tests.support.tables.files import read_column, write_files


def read_account_parts(directory, *contents, **options):
    write_files(directory, {f"{index}.csv": content for index, content in enumerate(contents)})
    return read_accounts(directory, TableOptions(settle_seconds=0, **options))


@pytest.mark.parametrize("date", ["2569-03-14T10:00:00", "14/03/2569", "1404/12/23", "2082-11-30"])
def test_times_of_another_calendar_are_refused(tmp_path, date):
    with pytest.raises(InputError, match=r'column "timestamp".*Gregorian'):
        read_column(tmp_path, "timestamp", [date])


def test_date_feature_can_be_a_maturity_or_a_placeholder_but_not_of_another_calendar(tmp_path):
    content = "account_id,due\n1,2090-05-01\n2,9999-12-31\n3,9999-12-31\n4,0001-01-01\n"
    assert len(read_account_parts(tmp_path, content)) == 4
    with pytest.raises(InputError, match=r'column "due".*Gregorian'):
        read_account_parts(tmp_path, content.replace("2090", "2569"))


@pytest.mark.parametrize("number", [1_262_563_200, 1_262_563_200_000, -315_619_200_000])
def test_date_feature_cannot_be_unix_time_in_another_part(tmp_path, number):
    with pytest.raises(InputError, match="scale of opened"):
        read_account_parts(
            tmp_path, "account_id,opened\n1,2010-01-04\n", f"account_id,opened\n2,{number}\n"
        )


def test_identifiers_are_counted_through_all_parts(tmp_path):
    rows = pl.select(account_id=pl.int_range(12_000)).with_columns(
        name=pl.format("n {}z", "account_id")
    )
    with pytest.raises(InputError, match='"name" has more than 10000 distinct values'):
        read_account_parts(tmp_path, *(part.write_csv() for part in rows.iter_slices(1000)))


@pytest.mark.parametrize("name", ["*", "^rate$"])
def test_column_named_like_a_pattern_is_reported_and_can_be_ignored(tmp_path, name):
    content = f"account_id,{name},age\n1,0,30\n"
    with pytest.raises(InputError, match="pass --ignore"):
        read_account_parts(tmp_path, content)
    assert read_account_parts(tmp_path, content, ignore=(name,)).rows() == [(1, None, 30)]


@pytest.mark.parametrize("header", ["#label,account_id", "# label,account_id"])
def test_header_that_is_written_as_a_comment_has_its_roles(tmp_path, header):
    assert read_account_parts(tmp_path, f"{header}\n1,7\n").rows() == [(7, 1)]


def test_failed_request_is_not_taken_for_a_part_without_formats():
    failures = [RequestError("timeout")]

    class RemotePart(Part, frozen=True):
        def open(self):
            if failures:
                raise failures.pop()
            return pa.BufferReader(b"src;dst;amount\n1;2;3,5\n")

    parts = [RemotePart("s3://bank/probed.csv", 24, "1")]
    with pytest.raises(RequestError):
        Table(parts, TRANSFER_ROLES, TableOptions()).find_formats("decimal_separator")
    assert Table(parts, TRANSFER_ROLES, TableOptions()).find_formats("decimal_separator") == {","}


@pytest.mark.parametrize("date", ["9999-09-09", "2999-12-01", "1020-03-04", "2499-12-31"])
def test_placeholder_or_mistyped_year_is_no_other_calendar(tmp_path, date):
    assert len(read_account_parts(tmp_path, f"account_id,closed\n1,{date}\n")) == 1
