"""A library's message loses the credentials of the URL that it is about."""

from urllib.parse import quote

import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import list_parts, parse_url

URIS = [
    "jdbc:postgresql://127.0.0.1:1/lake?user=xyzzy&password=plugh",
    "jdbc:postgresql://xyzzy:plugh@127.0.0.1:1/lake",
    "jdbc:sqlserver://127.0.0.1:1;UID=xyzzy;PWD=plugh",
    "jdbc:oracle:thin:xyzzy/plugh@127.0.0.1:1:lake",
    "host=127.0.0.1 user=xyzzy password='a plugh'",
]


@pytest.mark.parametrize("uri", URIS)
@pytest.mark.parametrize("is_parameter", [True, False])
def test_error_of_a_catalog_has_no_credentials(monkeypatch, uri, is_parameter):
    from pyiceberg import catalog

    query = f"?uri={quote(uri, safe='')}" if is_parameter else ""
    if not is_parameter:
        monkeypatch.setenv("PYICEBERG_CATALOG__LAKE__URI", uri)
        monkeypatch.setattr(catalog, "_ENV_CONFIG", catalog.Config())
    with pytest.raises(InputError, match="Could not infer the catalog type") as error:
        list_parts(parse_url(f"iceberg://lake/fraud.payments{query}"))
    assert "xyzzy" not in str(error.value)
    assert "plugh" not in str(error.value)


@pytest.mark.parametrize(
    "remainder",
    [
        "xyzzy:plugh@db/core",
        "db/core?user=xyzzy&password=plugh",
        "db?uri=x://db?uid=xyzzy;pwd=plugh",
    ],
)
def test_credentials_that_a_message_quotes_by_themselves_are_removed(remainder):
    text = parse_url(f"postgresql://{remainder}").redact_text('role "xyzzy" (plugh) at port 1')
    assert text == 'role "..." (...) at port 1'
