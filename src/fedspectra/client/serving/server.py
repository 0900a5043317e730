"""The HTTP endpoints of `fedspectra serve`."""

import asyncio
import hmac
import logging
import math
import os
import socket
import ssl
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CollectorRegistry, Gauge
from prometheus_client.aiohttp import make_aiohttp_handler

from fedspectra.client.config import ClientConfig
from fedspectra.client.scoring.scorer import UnknownAccountError
from fedspectra.client.serving import schema
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.queries import (
    Query,
    QueryScheduler,
    create_account_query,
    create_payment_query,
)
from fedspectra.client.serving.settings import ServingSettings
from fedspectra.client.serving.state import ServingState, StateFollower
from fedspectra.protocol.errors import (
    ConfigurationError,
    FedspectraError,
    InputError,
    UnavailableError,
)

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_RETRY_DELAY = 1.0
_BACKLOG = 1024
_ERROR_STATUSES: dict[type[Exception], HTTPStatus] = {
    UnknownAccountError: HTTPStatus.NOT_FOUND,
    InputError: HTTPStatus.BAD_REQUEST,
    msgspec.DecodeError: HTTPStatus.BAD_REQUEST,
    UnavailableError: HTTPStatus.SERVICE_UNAVAILABLE,
    FedspectraError: HTTPStatus.INTERNAL_SERVER_ERROR,
}
"""The first matching type applies."""
_ERROR_HEADERS: dict[int, dict[str, str]] = {
    HTTPStatus.UNAUTHORIZED: {"WWW-Authenticate": "Bearer"},
    HTTPStatus.SERVICE_UNAVAILABLE: {"Retry-After": "1"},
}


class ScoreServer:
    """One process's answers to requests for the scores of the bank that `config` describes.

    `token` defaults to the content of `serving.token_file`.
    """

    def __init__(
        self, config: ClientConfig, metrics: SharedMetrics, token: bytes | None = None
    ) -> None:
        if config.serving is None:
            raise ConfigurationError(
                "the bank's TOML file has no [serving] table. Add one with "
                'token_file = "PATH", a file that holds the bearer token.'
            )
        self.settings, self._options = config.serving, config.source
        self.token = token or _read_token(Path(self.settings.token_file))
        self.follower = StateFollower(config.state_directory, config.source)
        self.has_state, self.is_starting = asyncio.Event(), False
        self._scheduler, self._problem = QueryScheduler(), "the graph is still being loaded."
        self._metrics, self._registry = metrics, CollectorRegistry()
        self._registry.register(metrics)
        for name in ("model_version", "data_age_seconds"):
            gauge = Gauge(
                f"fedspectra_serving_{name}", f"{name} of a reply", registry=self._registry
            )
            gauge.set_function(partial(self._get_reply_field, name))

    async def follow_state(self) -> NoReturn:
        """Load each new state. While that fails, the previous one answers."""
        while True:
            try:
                await asyncio.to_thread(self.follower.refresh_state)
            except Exception as error:  # A custom network can raise any type.
                self._metrics.record_failure("loading")
                if str(error) != self._problem:
                    logger.warning("Cannot load the bank's state: %s", error)
                self._problem = str(error)
                await asyncio.sleep(_RETRY_DELAY)
                continue
            self._problem = ""
            self.has_state.set()
            await asyncio.sleep(_POLL_INTERVAL)

    def check_address(self) -> None:
        """Raise `ConfigurationError` if another server listens, which SO_REUSEPORT would hide."""
        with self._translate_listen_errors():
            host, port = self.settings.parse_address()
            family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
            with socket.socket(family) as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(address)

    @contextmanager
    def _translate_listen_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on serving.listen {self.settings.listen}: {error}"
            ) from error

    @asynccontextmanager
    async def accept_connections(self) -> AsyncIterator[None]:
        """Listen within this context, on an address that the other workers share."""
        self._append_to_log(b"")  # An unwritable log fails the start.
        context = _create_tls_context(self.settings)
        application = web.Application(
            middlewares=[self._handle_request], client_max_size=schema.MAX_BODY_BYTES
        )
        application.add_routes(
            [
                web.get("/v1/accounts/{id:.+}/score", self._score_account),
                web.post("/v1/scores", self._score_accounts),
                web.post("/v1/payments/score", self._score_payment),
                web.get("/openapi.json", self._describe_api),
                web.get("/metrics", make_aiohttp_handler(self._registry)),
                web.get("/healthz", self._answer_probe),
                web.get("/readyz", self._answer_probe),
            ]
        )
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        try:
            host, port = self.settings.parse_address()
            with self._translate_listen_errors():
                await web.TCPSite(
                    runner, host, port, ssl_context=context, backlog=_BACKLOG, reuse_port=True
                ).start()
            yield
        finally:
            await runner.cleanup()

    @web.middleware
    async def _handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Authenticate a request for scores, turn errors into JSON, and record the latency."""
        started_at = time.perf_counter()
        try:
            if request.path.startswith("/v1/"):
                self._check_token(request)
            response = await handler(request)
        except web.HTTPException as error:
            response = _create_error_response(error.status, error.text or error.reason)
        except tuple(_ERROR_STATUSES) as error:
            status = next(code for kind, code in _ERROR_STATUSES.items() if isinstance(error, kind))
            response = _create_error_response(status, str(error))
        resource = request.match_info.route.resource
        route = resource.canonical if resource else ""
        self._metrics.record_request(route, response.status, time.perf_counter() - started_at)
        return response

    def _check_token(self, request: web.Request) -> None:
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        is_equal = hmac.compare_digest(token.strip().encode(errors="replace"), self.token)
        if scheme.lower() != "bearer" or not is_equal:
            raise web.HTTPUnauthorized(
                text="send `Authorization: Bearer TOKEN`, with the content of serving.token_file."
            )

    async def _score_account(self, request: web.Request) -> web.Response:
        state, account_id = self._get_state(), request.match_info["id"]
        query = create_account_query(state.graph, [account_id], self._options)
        (result,) = await self._score_query(state, query)
        return self._send_scores(
            schema.AccountReply(account_id=account_id, score=result.score, **state.describe_reply())
        )

    async def _score_accounts(self, request: web.Request) -> web.Response:
        body = msgspec.json.decode(await request.read(), type=schema.ScoresRequest)
        state = self._get_state()
        query = create_account_query(state.graph, body.account_ids, self._options)
        scores = await self._score_query(state, query)
        return self._send_scores(schema.ScoresReply(scores=scores, **state.describe_reply()))

    async def _score_payment(self, request: web.Request) -> web.Response:
        payment = msgspec.json.decode(await request.read(), type=schema.Payment)
        state = self._get_state()
        query = create_payment_query(state.graph, state.window, payment, self._options)
        scores = await self._score_query(state, query)
        score = max(each.score for each in scores)
        reply = schema.PaymentReply(score=score, scores=scores, **state.describe_reply())
        return self._send_scores(reply, payment)

    async def _describe_api(self, request: web.Request) -> web.Response:
        return web.json_response(schema.create_openapi_description())

    async def _answer_probe(self, request: web.Request) -> web.Response:
        if request.path == "/readyz":
            self._get_state()
            if self.is_starting:
                raise UnavailableError("the worker processes are still starting.")
        return web.Response(text="ok\n")

    def _get_state(self) -> ServingState:
        if (state := self.follower.current) is None:
            raise UnavailableError(self._problem)
        return state

    def _get_reply_field(self, name: str) -> float:
        value = state.describe_reply()[name] if (state := self.follower.current) else None
        return math.nan if value is None else float(value)

    async def _score_query(self, state: ServingState, query: Query) -> list[schema.AccountScore]:
        scores = await self._scheduler.score_query(state.predictor, query)
        return [*map(schema.AccountScore, query.account_ids, scores.tolist())]

    def _send_scores(
        self, reply: schema.Reply, payment: schema.Payment | None = None
    ) -> web.Response:
        """Return the response with `reply`, after logging it. A full disk stops no payment."""
        if self.settings.log_file:
            try:
                self._append_to_log(
                    msgspec.json.encode({"payment": payment, "reply": reply}) + b"\n"
                )
            except ConfigurationError as error:
                self._metrics.record_failure("logging")
                logger.error("%s", error)
        return web.Response(body=msgspec.json.encode(reply), content_type="application/json")

    def _append_to_log(self, line: bytes) -> None:
        """Append `line` to the log, if there is one. Opening it each time lets it be rotated."""
        if (name := self.settings.log_file) is None:
            return
        try:
            with open(name, "ab", opener=partial(os.open, mode=0o600)) as file:
                file.write(line)
        except OSError as error:
            raise ConfigurationError(f"serving.log_file {name}: {error.strerror}.") from error


def _create_error_response(status: int, message: str) -> web.Response:
    body, headers = msgspec.json.encode(schema.ErrorReply(message)), _ERROR_HEADERS.get(status)
    return web.Response(body=body, status=status, headers=headers, content_type="application/json")


def _read_token(path: Path) -> bytes:
    advice = f"Create it with `openssl rand -hex 32 > {path}`."
    try:
        token = path.read_text("utf-8-sig").strip()
    except (OSError, UnicodeError) as error:
        raise ConfigurationError(f"cannot read serving.token_file: {error}. {advice}") from error
    if not (token and token.isascii() and token.isprintable()):
        raise ConfigurationError(f"serving.token_file must hold one line of ASCII. {advice}")
    return token.encode()


def _create_tls_context(settings: ServingSettings) -> ssl.SSLContext | None:
    if settings.certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(settings.certificate_file, settings.key_file)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load serving.certificate_file {settings.certificate_file} with key_file "
            f"{settings.key_file}: {error}. Both must be PEM files."
        ) from error
    return context
