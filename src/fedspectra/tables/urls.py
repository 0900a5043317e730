"""The location of a table that is not a local path."""

import re
from collections.abc import Container, Iterable, Mapping
from pathlib import Path
from urllib.parse import unquote

import msgspec

_URL = re.compile(r"(?:jdbc:)?([a-z][a-z0-9+]+)://(.*)", re.IGNORECASE | re.DOTALL)
_SECRET_NAME = re.compile("user|uid|pass|pwd|secret|token|credential|key|jaas|auth", re.IGNORECASE)


class Url(msgspec.Struct, frozen=True):
    """A URL that may have credentials. `str` and `repr` omit them, and the whole query."""

    scheme: str
    remainder: str
    """What follows "://"."""
    spool_directory: Path | None = None
    """Where a database's or topic's rows are kept as parts. None is a temporary directory."""
    copied_directory: Path | None = None
    """The `spool_directory` from whose rows a topic's temporary spool starts."""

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

    def redact_text(
        self, text: str, public_names: Container[str] = (), secrets: Iterable[str] = ()
    ) -> str:
        """Return a library's message `text` without `secrets`, the credentials and the parameters.

        The values of `public_names` stay, and so do numbers, unless their name is a secret's.
        Any other URL in `text` loses its credentials and its query.
        """
        address, parameters = self.split_query()
        values = [*secrets, *address.rpartition("@")[0].split(":", 1)]
        values += (
            value
            for name, value in parameters.items()
            if name not in public_names
            if _SECRET_NAME.search(name) or not re.fullmatch(r"[\d.]+", value)
        )
        values += [each for value in [address, *values] for each in _list_nested_secrets(value)]
        forms = {form for value in values for form in (value, unquote(value), repr(value)[1:-1])}
        for form in sorted(filter(None, forms), key=len, reverse=True):
            text = re.sub(rf"(?<![^\W_]){re.escape(form)}(?![^\W_])", "...", text)
        return re.sub(r"(://[^\s?;]*)[?;]\S+", r"\1", re.sub(r"://\S*@", "://", text))


def list_secrets(properties: Mapping[str, object]) -> list[str]:
    """Return the values of the nested `properties` that are secret or can contain a secret."""
    secrets = []
    for name, value in properties.items():
        if isinstance(value, Mapping):
            secrets += list_secrets({f"{name}.{key}": each for key, each in value.items()})
        elif _SECRET_NAME.search(name) or re.search("[@=]", str(value)):
            secrets.append(str(value))
    return secrets


def _list_nested_secrets(value: str) -> list[str]:
    """Return the credentials in a `value` that is itself a URL or a list of NAME=VALUE pairs."""
    pairs = re.findall(r"""([\w.-]+)\s*=\s*("[^"]*"|'[^']*'|[^\s&;]+)""", value)
    secrets = [each.strip("\"'") for name, each in pairs if _SECRET_NAME.search(name)]
    if match := re.search(r"://(.*)@", value):
        secrets += match[1].split(":", 1)
    return secrets


def normalize_file_uri(uri: str) -> str:
    """Return the `uri` of a file in a table's log as a local path or with the scheme s3."""
    return re.sub(r"^s3[an]:", "s3:", re.sub(r"^file:/+", "/", uri))


def parse_url(text: str, spool_directory: Path | None = None) -> Url | None:
    """Return the `Url` that `text` is, or None if it is a path."""
    match = _URL.fullmatch(text)
    return Url(match[1].lower(), match[2], spool_directory) if match else None
