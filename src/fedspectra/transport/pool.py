"""The kept-alive connections to one replica."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Self

import aiohttp
from yarl import URL

from fedspectra.protocol.base import Buffer
from fedspectra.protocol.kit import format_url
from fedspectra.protocol.limits import MAX_INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import USER_AGENT
from fedspectra.transport.bodies import create_payload, read_chunks
from fedspectra.transport.inactivity import InactivityTimer, TimedResponse

_KEEPALIVE_TIMEOUT = 50.0
"""Below the 60 s after which many proxies and load balancers drop an idle connection."""


@dataclass(frozen=True, slots=True)
class Response:
    """A complete reply. Header names are case-insensitive."""

    status: int
    headers: Mapping[str, str]
    body: bytes


class ConnectionPool:
    """Sends requests to `host` and `port`, directly or through the CONNECT proxy `proxy`.

    At most `max_kept_count` connections outlast their request. aiohttp uses its idle connections
    in turn, so those of a past burst would never reach the keep-alive timeout.
    """

    def __init__(
        self,
        host: str,
        port: int,
        context: ssl.SSLContext,
        proxy: URL | None = None,
        max_kept_count: int = 1,
        connector_type: type[aiohttp.TCPConnector] = aiohttp.TCPConnector,
    ) -> None:
        self.host = host
        self.port = port
        self.url = format_url(host, port)
        self._context = context
        self._proxy = proxy
        self._connector_type = connector_type
        self._session: aiohttp.ClientSession | None = None
        self._is_closed = self._is_outdated = False
        self._spare_kept_count = max_kept_count
        self._request_count = 0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def send_request(
        self,
        method: str,
        path: str,
        body: Sequence[Buffer] = (),
        headers: Mapping[str, str] | None = None,
        *,
        inactivity_timeout: float,
        observe_progress: Callable[[int], None] | None = None,
    ) -> Response:
        """Send the concatenation of `body` to the percent-encoded `path`, and return the reply.

        Raise `TimeoutError` after `inactivity_timeout` seconds without a received byte, and
        another `OSError` if the connection fails. `observe_progress` follows a successful reply's
        body, as in `read_chunks`.
        """
        if self._is_outdated and not self._request_count:
            self._is_outdated = False
            await self.close_if_idle()
        all_headers = {**(headers or {}), "Content-Length": str(sum(map(len, body)))}
        if not (is_kept := self._spare_kept_count > 0):
            all_headers["Connection"] = "close"
        self._spare_kept_count -= is_kept
        self._request_count += 1
        try:
            async with asyncio.timeout(None) as deadline:
                with InactivityTimer(deadline, inactivity_timeout):
                    async with self._get_session().request(
                        method,
                        URL(self.url + path, encoded=True),
                        data=create_payload(body) or None,
                        headers=all_headers,
                        proxy=self._proxy,
                        allow_redirects=False,
                    ) as response:
                        observer = observe_progress if response.ok else None
                        content = b"".join(await read_chunks(response.content, None, observer))
                        return Response(response.status, response.headers, content)
        except TimeoutError:
            raise TimeoutError(f"nothing received for {inactivity_timeout:g} s") from None
        except aiohttp.ClientError as error:
            raise ConnectionError(_describe_error(error)) from None
        finally:
            self._spare_kept_count += is_kept
            self._request_count -= 1

    async def refresh_connections(self, path: str) -> None:
        """Send a GET of `path` on each connection that may be kept, or open it for that request.

        Repeat this every `get_refresh_interval` seconds, and no request waits for a handshake.
        """

        async def refresh_connection() -> None:
            with contextlib.suppress(OSError):
                await self.send_request("GET", path, inactivity_timeout=MAX_INACTIVITY_TIMEOUT)

        await asyncio.gather(*(refresh_connection() for _ in range(self._spare_kept_count)))

    async def close(self) -> None:
        """Close every connection. Requests in progress and later ones raise `OSError`."""
        self._is_closed = True
        if self._session:
            await self._session.close()

    def expire_connections(self) -> None:
        """Close the connections before the next request that finds none in use."""
        self._is_outdated = True

    async def close_if_idle(self) -> None:
        """Close the connections unless a request is in progress. A later request opens new ones."""
        if (session := self._session) and not self._request_count:
            self._session = None
            await session.close()

    def _get_session(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise ConnectionError("the connection pool is closed")
        self._session = self._session or aiohttp.ClientSession(
            connector=self._connector_type(
                ssl=self._context, limit=0, keepalive_timeout=_KEEPALIVE_TIMEOUT
            ),
            headers={"User-Agent": USER_AGENT, "Prefer": "processing"},
            skip_auto_headers=("Accept", "Accept-Encoding", "Content-Type"),
            auto_decompress=False,
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(total=None),
            response_class=TimedResponse,
        )
        return self._session


def get_refresh_interval() -> float:
    """Return the seconds between two uses of a connection that keep it open, with a margin."""
    return _KEEPALIVE_TIMEOUT / 3


def _describe_error(error: aiohttp.ClientError) -> str:
    """Return the cause of `error`, without the proxy's URL, which may have a password."""
    match error:
        case aiohttp.ClientHttpProxyError():
            return f"the proxy in HTTPS_PROXY answered {error.status} {error.message}"
        case aiohttp.ClientProxyConnectionError():
            return f"cannot connect to the proxy in HTTPS_PROXY: {error.os_error}"
        case aiohttp.ClientConnectorCertificateError():
            return str(error.certificate_error)
        case aiohttp.ClientConnectorError():
            return f"cannot connect to {error.host}: {error.os_error!r}"
        case aiohttp.ClientResponseError():
            return f"malformed HTTP reply: {error.message}"
        case _:
            # In TLS 1.3 a server checks the client's certificate after the client has connected.
            return (
                f"the connection was closed: {error} (a replica also does this if it does not "
                "accept the kit's certificate)"
            )
