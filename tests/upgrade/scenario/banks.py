"""A bank's configuration and export job, fed from a generated dataset."""

import io
import shutil

import deltalake
import polars as pl
import psycopg

BANK_COLUMNS = '[input.columns]\nsrc_bank = "src_bank"\ndst_bank = "dst_bank"\n'


class DirectoryTable:
    """A transfers table with one Parquet file per part."""

    def __init__(self, directory):
        self.directory, self.location = directory, str(directory)
        directory.mkdir()

    def write_part(self, number, rows):
        """Add the part `number`, or replace it."""
        rows.write_parquet(temporary_path := self.directory.with_name("part.tmp"))
        temporary_path.rename(self.directory / f"part-{number:04}.parquet")


class DeltaTable:
    def __init__(self, directory):
        self.location = str(directory)

    def write_part(self, number, rows):
        deltalake.write_deltalake(self.location, rows.to_arrow(), mode="append")

    def compact_files(self):
        deltalake.DeltaTable(self.location).optimize.compact()


class S3Table:
    location = "s3://bank/transfers/"

    def __init__(self, client):
        self._client = client

    def write_part(self, number, rows):
        with self._client.open_output_stream(f"bank/transfers/part-{number:04}.parquet") as stream:
            rows.write_parquet(stream)


class PostgresqlTable:
    def __init__(self, server_url):
        self._url = f"{server_url}/postgres"
        self.location = (
            f"{self._url}?table=transfers&cursor=id&interval_seconds=1&refresh_seconds=20"
        )
        with psycopg.connect(self._url) as connection:
            connection.execute(
                "create table transfers (id bigserial primary key, part int, src bigint, "
                "dst bigint, amount text, timestamp float8, transfer_id bigint, src_bank text, "
                "dst_bank text, end_to_end_id bigint, channel text)"
            )

    def write_part(self, number, rows):
        rows = rows.with_columns(part=number)
        rows.write_csv(content := io.BytesIO(), include_header=False)
        statement = f"copy transfers ({', '.join(rows.columns)}) from stdin (format csv)"
        with psycopg.connect(self._url) as connection, connection.cursor().copy(statement) as copy:
            copy.write(content.getvalue())

    def set_amount(self, transfer_id, text):
        with psycopg.connect(self._url) as connection:
            statement = "update transfers set amount = %s where transfer_id = %s"
            connection.execute(statement, [text, transfer_id])

    def delete_transfers(self, transfer_ids):
        with psycopg.connect(self._url) as connection:
            connection.execute("delete from transfers where transfer_id = any(%s)", [transfer_ids])


class Bank:
    """`fault` transforms the rows of each new part. `settings` has the TOML's further tables."""

    def __init__(self, directory, source_directory):
        self.id, self.directory = directory.name, directory
        self.config_path = directory / "bank.toml"
        self.snapshot_directories = sorted(source_directory.iterdir())
        (directory / "labels").mkdir(parents=True)
        # Release 0.1 refuses a directory without part files.
        labels = pl.read_parquet(min(source_directory.glob("*/labels.parquet")), n_rows=0)
        labels.write_parquet(directory / "labels" / "labels_0000.parquet")
        self.table = DirectoryTable(directory / "transfers")
        self.fault, self.settings, self.webhook_setting = None, BANK_COLUMNS, ""
        self.delivered_parts, self.faulty_part_numbers = {}, []

    def write_config(self, name="bank.toml", state_directory="state"):
        (self.directory / name).write_text(
            f'state_directory = "{state_directory}"\n{self.webhook_setting}\n'
            f'[input]\naccounts = "accounts.parquet"\nlabels = "labels"\n'
            f'transfers = "{self.table.location}"\n{self.settings}'
        )
        return self.directory / name

    def read_true_rows(self, number):
        (path,) = self.snapshot_directories[number].glob("*transfers.parquet")
        return pl.read_parquet(path)

    def has_dates_only(self):
        return (self.read_true_rows(1)["timestamp"] % 86_400 == 0).all()

    def read_accounts(self):
        return pl.read_parquet(self.directory / "accounts.parquet")

    def deliver_part(self, number):
        """Deliver the dataset's snapshot `number`, from 0, and return its row count."""
        for source_name, target_name in (
            ("accounts.parquet", "accounts.parquet"),
            ("labels.parquet", f"labels/labels_{number:04}.parquet"),
        ):
            if (path := self.snapshot_directories[number] / source_name).exists():
                shutil.copy(path, self.directory / "copy.tmp").rename(self.directory / target_name)
        rows = self.read_true_rows(number)
        if self.fault:
            rows = self.fault(rows)
            self.faulty_part_numbers.append(number)
        self.table.write_part(number, rows)
        self.delivered_parts[number] = rows
        return len(rows)

    def replace_faulty_parts(self):
        """Fix the job and correct its parts, as docs/bank-guide.md says."""
        for number in self.faulty_part_numbers:
            self.delivered_parts[number] = self.read_true_rows(number)
            self.table.write_part(number, self.delivered_parts[number])
        self.fault, self.faulty_part_numbers = None, []

    def move_table(self, table):
        """Copy the delivered rows to `table`, which the next `write_config` selects."""
        for number, rows in self.delivered_parts.items():
            table.write_part(number, rows)
        self.table = table


def duplicate_rows(rows):
    return pl.concat([rows, rows.gather_every(3)]).sort("timestamp")


def drop_senders(rows):
    return rows.filter(pl.col("src") % 4 != 0)


def add_phantoms(rows):
    """Add a quarter more rows with negative ids, each with another row's payee and amount."""
    phantoms = rows.gather_every(4).with_columns(
        pl.col("dst", "dst_bank", "amount").reverse(),
        transfer_id=-pl.col("transfer_id"),
        end_to_end_id=-pl.col("end_to_end_id"),
    )
    return pl.concat([rows, phantoms]).sort("timestamp")
