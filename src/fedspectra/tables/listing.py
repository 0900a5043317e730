"""Opens the source at a table's location, and lists its parts."""

import importlib.util
import logging
from pathlib import Path
from typing import TYPE_CHECKING, cast

from fedspectra.protocol.errors import InputError
from fedspectra.tables.parts import Listing, Part, SkippedFile, Source, SpooledSource
from fedspectra.tables.source import BankSource, Location, TableOptions
from fedspectra.tables.sources.local import LocalSource, remove_linked_parts
from fedspectra.tables.urls import Url

if TYPE_CHECKING:
    from fedspectra.tables.sources.kafka import KafkaSource

logger = logging.getLogger(__name__)

_MAX_LOGGED_FILE_COUNT = 10
_logged_files: dict[Path | Url, set[SkippedFile]] = {}


def open_source(location: Path | Url, options: TableOptions) -> Source:
    """Return the source at one `location`, without accessing it."""
    if isinstance(location, Path):
        return LocalSource(location, options)
    if location.scheme in ("s3", "s3a"):
        from fedspectra.tables.sources.objects import ObjectSource  # It loads the AWS SDK.

        return ObjectSource(location, options)
    if location.scheme in ("postgresql", "postgres"):
        _require_extra(location, "postgresql", "psycopg")
        from fedspectra.tables.sources.postgresql import PostgresSource

        return PostgresSource(location, options)
    if location.scheme == "kafka":
        _require_extra(location, "kafka", "confluent_kafka")
        from fedspectra.tables.sources.kafka import KafkaSource

        return KafkaSource(location, options)
    if location.scheme == "iceberg":
        _require_extra(location, "iceberg", "pyiceberg")
        from fedspectra.tables.sources.iceberg import IcebergSource

        return IcebergSource(location)
    raise InputError(
        f"{location}: a table cannot be read from {location.scheme}://. Mount the storage (with "
        "gcsfuse, blobfuse2 or rclone) and use that path, or export the table to files."
    )


def list_location(
    location: Location, options: TableOptions, *, may_be_empty: bool = False
) -> Listing:
    """Return the joined listings of the sources at `location`, with their earliest watermark.

    Raise `InputError` if a source is unreachable, or has no parts and not `may_be_empty`.
    """
    listings = []
    for each in location if isinstance(location, tuple) else (location,):
        listings.append(listing := open_source(each, options).list_parts())
        _log_skipped_files(each, listing)
        if not listing.parts and not may_be_empty:
            raise _create_empty_error(each, listing)
    watermarks = [each.watermark for each in listings if each.watermark is not None]
    joined = Listing(
        [part for each in listings for part in each.parts],
        [file for each in listings for file in each.skipped],
        min(watermarks, default=None) if len(watermarks) == len(listings) else None,
    )
    return remove_linked_parts(joined)


def list_parts(location: Location, options: TableOptions | None = None) -> list[Part]:
    """Return the parts of `list_location`, under the default options if `options` is None."""
    return [*list_location(location, options or TableOptions()).parts]


def locate_spools(source: BankSource) -> dict[Path, Url]:
    """Return each topic and each database table of `source` by the directory of its spool."""
    urls = (each for each in source.list_locations() if isinstance(each, Url))
    spooled = (url for url in urls if url.scheme in ("kafka", "postgresql", "postgres"))
    return {cast("SpooledSource", open_source(url, source)).locate_spool(): url for url in spooled}


def open_topics(source: BankSource) -> dict[Url, "KafkaSource"]:
    """Return each topic of `source`, without accessing it."""
    urls = (each for each in source.list_locations() if isinstance(each, Url))
    return {
        url: cast("KafkaSource", open_source(url, source)) for url in urls if url.scheme == "kafka"
    }


def _require_extra(location: Url, extra: str, module: str) -> None:
    if not importlib.util.find_spec(module):
        raise InputError(f"{location}: install the extra fedspectra[{extra}] to read it.")


def _create_empty_error(location: Path | Url, listing: Listing) -> InputError:
    if isinstance(location, Url) and location.scheme in ("kafka", "iceberg"):
        reasons = "".join(f" {name}: {reason}." for name, reason in listing.skipped)
        return InputError(f"{location}: the source has no rows yet.{reasons}")
    message = f"{location}: the directory has no part files. Add a Parquet or CSV file"
    if listing.skipped:
        name, reason = listing.skipped[0]
        message += f", or name a skipped one in --include, such as {name} ({reason})"
    return InputError(f"{message}.")


def _log_skipped_files(location: Path | Url, listing: Listing) -> None:
    """Log the skipped files that the previous listing of `location` did not have."""
    known = _logged_files.pop(location, ())
    new_files = [file for file in listing.skipped if file not in known]
    for file in new_files[:_MAX_LOGGED_FILE_COUNT]:
        logger.info("Skipping %s: %s", *file)
    if (count := len(new_files) - _MAX_LOGGED_FILE_COUNT) > 0:
        logger.info("Skipping %d more files in %s, which `inspect` lists", count, location)
    if listing.skipped:
        _logged_files[location] = {*listing.skipped}
