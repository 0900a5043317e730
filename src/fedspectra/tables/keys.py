"""Conversion of integer and text ids to 64-bit codes and node keys.

An id in the signed 64-bit range is its own code, whether it is stored as an integer or as
canonical decimal text, so 7 joins "7" and "7.00" but not "007". Any other id's code is a 64-bit
hash, which for an IBAN or a UUID does not depend on its case and grouping.
"""

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.hashing import MIX_INCREMENT, MIX_STEPS, mix_bits
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.tables.text_keys import encode_text_range

ZERO_FRACTION = r"\.(0|00|0{4,})"
"""The ends of an id that leave it an integer. Three zeros can be a group of thousands."""
_MAX_DECIMAL_SCALE = 38
_IBAN = r"(?i)^[a-z]{2}\d\d[a-z\d]{11,}$"
_UUID = r"^([\da-f]{8})([\da-f]{4})([\da-f]{4})([\da-f]{4})([\da-f]{12})$"


def canonicalize_ids(ids: pl.Series) -> pl.Series:
    """Return one text for all spellings of an id that `encode_ids` gives the same code.

    Those texts are an integer's digits, an IBAN's electronic form, and a lower-case UUID.
    """
    text = ids.cast(pl.String)
    if ids.dtype.is_integer():
        return text
    codes, compact = encode_ids(text), text.str.replace_all(r"[ {}-]", "").str.to_lowercase()
    for spelling in (
        text.str.replace(rf"{ZERO_FRACTION}$", ""),
        compact.str.extract(_IBAN, 0).str.to_uppercase(),
        compact.str.extract(_UUID, 0).str.replace(_UUID, "${1}-${2}-${3}-${4}-${5}"),
    ):
        is_equal = spelling.is_not_null() & pl.Series(encode_ids(spelling) == codes)
        text = spelling.zip_with(is_equal, text)
    return text


def list_usual_spellings(canonical_id: str) -> list[str]:
    """Return the usual texts, in case and grouping, that have the code of `canonical_id`."""
    groups = (canonical_id[start : start + 4] for start in range(0, len(canonical_id), 4))
    forms = [canonical_id, canonical_id.replace("-", ""), f"{{{canonical_id}}}", " ".join(groups)]
    forms += (f"{canonical_id}.{'0' * count}" for count in range(1, _MAX_DECIMAL_SCALE + 1))
    texts = pl.Series([change(form) for form in forms for change in (str.upper, str.lower)])
    return texts.filter(canonicalize_ids(texts) == canonical_id).unique().to_list()


def encode_ids(ids: pl.Series) -> NDArray[np.uint64]:
    """Return the code of each id, and 0 for a null."""
    if ids.dtype.is_integer():
        integers = (ids.fill_null(0) if ids.has_nulls() else ids).cast(pl.Int64, strict=False)
        if not integers.has_nulls():
            return integers.to_numpy(writable=True).view(np.uint64)
    text = ids.cast(pl.String)
    return encode_text(export_values(text.fill_null("0") if text.has_nulls() else text))


def encode_text(text: pa.LargeStringArray) -> NDArray[np.uint64]:
    """Return the code of each of `text`, which has no null."""
    codes = np.empty(len(text), np.uint64)
    run_in_parallel(encode_text_range, len(text), *view_text(text), codes, chunk_size=1 << 18)
    return codes


def export_values(values: pl.Series) -> pa.Array:
    """Return `values` in Arrow's plain layouts, so text as a `LargeStringArray`."""
    return values.to_arrow(compat_level=pl.CompatLevel.oldest())


def view_text(text: pa.LargeStringArray) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return `offsets` and the UTF-8 `characters[offsets[i]:offsets[i + 1]]` of each value."""
    _, offset_buffer, character_buffer = text.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64)[text.offset :][: len(text) + 1]
    characters = np.frombuffer(character_buffer, np.uint8)[: offsets[-1]]
    return view_read_only(offsets), view_read_only(characters)


def compute_node_keys(ids: pl.Series) -> NDArray[np.uint64]:
    """Return each id's node key: well mixed, and the same in every snapshot and at every bank."""
    return mix_codes(encode_ids(ids))


def mix_codes(codes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return the node key of each code."""
    keys = np.empty_like(codes)
    run_in_parallel(_mix_codes, len(keys), view_read_only(codes), keys, chunk_size=1 << 18)
    return keys


@compile_kernel
def _mix_codes(start: int, stop: int, codes: NDArray[np.uint64], keys: NDArray[np.uint64]) -> None:
    codes, keys = codes[start:stop], keys[start:stop]
    for index in range(len(keys)):
        keys[index] = mix_bits(codes[index])


def recover_codes(keys: NDArray[np.uint64]) -> NDArray[np.int64]:
    """Return the code of each node key, by reversing the steps of `mix_bits`."""
    for shift, multiplier in reversed(MIX_STEPS):
        keys = keys * np.uint64(pow(int(multiplier), -1, 2**64))
        keys = keys ^ keys >> shift ^ keys >> 2 * shift
    return (keys - np.uint64(MIX_INCREMENT)).view(np.int64)
