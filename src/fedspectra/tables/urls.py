"""The location of a table that is not a local path."""

import re
from pathlib import Path
from urllib.parse import unquote

import msgspec

_URL = re.compile(r"(?:jdbc:)?([a-z][a-z0-9+]+)://(.*)", re.IGNORECASE | re.DOTALL)
_SECRET_NAME = re.compile("password|secret|token|credential|key|jaas|auth", re.IGNORECASE)


class Url(msgspec.Struct, frozen=True):
    """A URL that may have credentials. `str` and `repr` omit them, and the whole query."""

    scheme: str
    remainder: str
    """What follows "://"."""
    spool_directory: Path | None = None
    """Where a database's or topic's rows are kept as parts. None is a temporary directory."""

    def __str__(self) -> str:
        # An unescaped password can have any delimiter, also in the query.
        address, *query = re.split(r"[?;]", self.remainder, maxsplit=1)
        if "@" in "".join(query):
            return f"{self.scheme}://..."
        return f"{self.scheme}://{address.rpartition('@')[2]}"

    def __repr__(self) -> str:
        return f"Url({str(self)!r})"

    def split_query(self) -> tuple[str, dict[str, str]]:
        """Return `remainder` up to "?", with any credentials, and the decoded parameters."""
        address, _, query = self.remainder.partition("?")
        pairs = (parameter.partition("=") for parameter in query.split("&") if parameter)
        return address, {unquote(name): unquote(value) for name, _, value in pairs}

    def redact_text(self, text: str) -> str:
        """Return a library's message `text` without the values of parameters that can be secret."""
        for name, value in self.split_query()[1].items():
            if value and (_SECRET_NAME.search(name) or "@" in value):
                text = text.replace(value, "...")
        return re.sub(r"://\S*@", "://", text)


def normalize_file_uri(uri: str) -> str:
    """Return the `uri` of a file in a table's log as a local path or with the scheme s3."""
    return re.sub(r"^s3[an]:", "s3:", re.sub(r"^file:/+", "/", uri))


def parse_url(text: str, spool_directory: Path | None = None) -> Url | None:
    """Return the `Url` that `text` is, or None if it is a path."""
    match = _URL.fullmatch(text)
    return Url(match[1].lower(), match[2], spool_directory) if match else None
