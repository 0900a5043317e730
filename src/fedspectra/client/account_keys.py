"""The node keys of the account ids that a user names."""

from collections.abc import Sequence

import polars as pl
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.routing import list_written_ids, normalize_id_arguments

_MAX_LISTED_ID_COUNT = 5


class UnknownAccountError(InputError):
    """A requested id is not in the bank's accounts table."""


def check_known_ids(unknown_ids: Sequence[str | int], snapshot: int) -> None:
    """Raise `UnknownAccountError` if there are any `unknown_ids`, which `snapshot` lacks."""
    if unknown_ids:
        names = ", ".join(repr(str(each).strip()) for each in unknown_ids[:_MAX_LISTED_ID_COUNT])
        raise UnknownAccountError(
            f"snapshot {snapshot} of the accounts table lacks {len(unknown_ids)} of the requested "
            f"ids: {names}. A counterparty at another bank has no score."
        )


def compute_requested_keys(
    ids: pl.Series, options: TableOptions | None
) -> tuple[UInt64Array, UInt64Array]:
    """Return the keys of the text `ids` as `predict` prints them, and as files spell them.

    `options` are those of the bank's files.
    """
    normalized = normalize_id_arguments(ids, options or TableOptions()).cast(pl.String)
    return compute_node_keys(ids.str.strip_chars()), compute_node_keys(normalized.fill_null(ids))


def compute_erased_keys(ids: pl.Series, options: TableOptions) -> pl.DataFrame:
    """Return each `key` under which examples of any release can have the `account_id` in `ids`."""
    written = pl.Series([list_written_ids(each, options) for each in ids], dtype=pl.List(pl.String))
    spellings = pl.DataFrame({"account_id": ids, "key": written}).explode("key").drop_nulls()
    frames = [spellings.with_columns(key=compute_node_keys(spellings["key"]))]
    # Examples from before `id_format` was declared have the keys of the unformatted ids.
    unformatted = replace(options, id_format=None, id_matching=options.id_matching or "exact")
    for keys in (
        *compute_requested_keys(ids, options),
        compute_requested_keys(ids, unformatted)[1],
    ):
        frames.append(pl.DataFrame({"account_id": ids, "key": keys}))
    return pl.concat(frames)
