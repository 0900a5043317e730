"""Opens a text part that may be compressed."""

import bz2
import re
from contextlib import suppress

import pyarrow as pa

from fedspectra.protocol.errors import InputError
from fedspectra.tables.parts import Part

READ_ERRORS = (OSError, EOFError, pa.ArrowException)
_CODEC_SIGNATURES = {
    "gzip": rb"\x1f\x8b|\x78[\x01\x9c\xda]",  # The second is zlib, which the codec also reads.
    "bz2": rb"BZh\d(1AY&SY|\x17rE8P)",
    "zstd": rb"\x28\xb5\x2f\xfd|[\x50-\x5f]\x2a\x4d\x18",
    "lz4": rb"\x04\x22\x4d\x18",
}
_UNSUPPORTED_SIGNATURES = {
    "a ZIP archive or an Excel workbook": rb"PK\x03\x04",
    "an Excel 97 workbook": rb"\xd0\xcf\x11\xe0",
    "compressed with xz": rb"\xfd7zXZ",
    "an Avro file": rb"Obj\x01",
    "an Arrow file": rb"ARROW1\x00",
}
_SIGNATURE_BYTES = 16
_MAX_EMPTY_FILE_BYTES = 1 << 10
"""The most that compressing 0 bytes gives. A gzip header can hold a file name."""


def open_decompressed(part: Part) -> pa.NativeFile:
    """Return a stream of the content of `part`. Reading a damaged one raises a `READ_ERRORS`."""
    start = (file := part.open()).read(_SIGNATURE_BYTES)
    file.seek(0)
    for description, signature in _UNSUPPORTED_SIGNATURES.items():
        if re.match(signature, start):
            raise InputError(
                f"{part.name}: the file is {description}. Export it as Parquet or CSV."
            )
    codec = next((name for name, each in _CODEC_SIGNATURES.items() if re.match(each, start)), None)
    if codec == "bz2":  # PyArrow's decoder fails on an empty stream among concatenated ones.
        return pa.PythonFile(bz2.BZ2File(file), "r")
    return pa.input_stream(file, codec)


def has_content(part: Part) -> bool:
    """Return False if `part`, once decompressed, is empty or has only white space."""
    if 0 < part.size <= _MAX_EMPTY_FILE_BYTES:
        with suppress(InputError, *READ_ERRORS), open_decompressed(part) as stream:
            content = stream.read(_MAX_EMPTY_FILE_BYTES)
            return bool(content.strip() or stream.read(1))
    return part.size != 0
