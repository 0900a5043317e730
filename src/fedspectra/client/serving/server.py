"""The HTTP endpoints of `fedspectra serve`."""

import asyncio
import gc
import hmac
import logging
import math
import os
import re
import ssl
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack
from functools import cache, partial
from http import HTTPStatus
from pathlib import Path
from typing import NoReturn

import msgspec
import numpy as np
from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram
from prometheus_client.exposition import choose_encoder

from fedspectra.client.config import ClientConfig
from fedspectra.client.scoring.scorer import UnknownAccountError, sum_fraud_classes
from fedspectra.client.serving import schema
from fedspectra.client.serving.http import Request, Response, create_error_response, serve_http
from fedspectra.client.serving.ids import FoundIds, IdNormalizer, find_ids
from fedspectra.client.serving.keeper import MessageKeeper
from fedspectra.client.serving.pool import ScoringPool
from fedspectra.client.serving.queries import (
    Query,
    create_account_query,
    create_payment_query,
    list_payment_ids,
)
from fedspectra.client.serving.settings import ServingSettings
from fedspectra.client.serving.state import ServingState, StateFollower
from fedspectra.kernels.threads import get_thread_count
from fedspectra.protocol.errors import (
    ConfigurationError,
    FedspectraError,
    InputError,
    UnavailableError,
    unwrap_exception_group,
)

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.1
_RETRY_DELAY = 1.0
_GIL_SWITCH_INTERVAL = 0.00005
"""With Python's 5 ms, a thread that loads a new state delays each system call of a request."""
_MAX_LARGE_QUERY_COUNT = 4
_ACCOUNT_ROUTE, _ACCOUNT_PATH = "/v1/accounts/{id}/score", re.compile("/v1/accounts/(.+)/score")
_LATENCY_BOUNDS = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5)
_ERROR_STATUSES: dict[type[Exception], HTTPStatus] = {
    UnknownAccountError: HTTPStatus.NOT_FOUND,
    InputError: HTTPStatus.BAD_REQUEST,
    msgspec.DecodeError: HTTPStatus.BAD_REQUEST,
    UnavailableError: HTTPStatus.SERVICE_UNAVAILABLE,
    FedspectraError: HTTPStatus.INTERNAL_SERVER_ERROR,
}
"""The first matching type applies."""


class ScoreServer:
    """Answers requests for the scores of the bank that `config` describes."""

    def __init__(self, config: ClientConfig) -> None:
        if config.serving is None:
            raise ConfigurationError(
                "the bank's TOML file has no [serving] table. Add one with "
                'token_file = "PATH", a file that holds the bearer token.'
            )
        self._settings, self._options = config.serving, config.source
        self._token = _read_token(Path(self._settings.token_file))
        self._follower = StateFollower(config.state_directory, config.source)
        self._normalizer = IdNormalizer(config.source)
        self._state: ServingState | None = None
        self._pool: ScoringPool | None = None
        """That of `_state`."""
        self._has_state, self._problem = asyncio.Event(), "the graph is still being loaded."
        self._large_query_count = 0
        self._routes: dict[str, tuple[bytes, Callable[[Request], Awaitable[Response]]]] = {
            _ACCOUNT_ROUTE: (b"GET", self._score_account),
            "/v1/scores": (b"POST", self._score_accounts),
            "/v1/payments/score": (b"POST", self._score_payment),
            "/openapi.json": (b"GET", self._describe_api),
            "/metrics": (b"GET", self._export_metrics),
            "/healthz": (b"GET", self._answer_probe),
            "/readyz": (b"GET", self._answer_probe),
        }
        self._create_metrics()

    def _create_metrics(self) -> None:
        self._registry = registry = CollectorRegistry()
        latencies = Histogram(
            "fedspectra_serving_request_seconds",
            "Time to answer a request",
            ["route", "status"],
            registry=registry,
            buckets=_LATENCY_BOUNDS,
        )
        self._get_latencies = cache(latencies.labels)
        failures = Counter(
            "fedspectra_serving_failures", "Failed steps", ["step"], registry=registry
        )
        self._failures = {step: failures.labels(step) for step in ("loading", "logging")}
        for name in ("model_version", "data_age_seconds"):
            gauge = Gauge(f"fedspectra_serving_{name}", f"{name} of a reply", registry=registry)
            gauge.set_function(partial(self._get_reply_field, name))

    async def run(self, serve_commands: Callable[[StateFollower], Awaitable[None]]) -> None:
        """Serve until cancelled. Once there is a state, `serve_commands` runs too."""
        self._append_to_log(b"")  # An unwritable log fails the start.
        address, context = self._settings.parse_address(), _create_tls_context(self._settings)
        sys.setswitchinterval(_GIL_SWITCH_INTERVAL)
        async with AsyncExitStack() as stack:
            stack.callback(self._replace_state, None)
            try:
                await stack.enter_async_context(serve_http(self._handle_request, address, context))
            except OSError as error:
                raise ConfigurationError(
                    f"cannot listen on serving.listen {self._settings.listen}: {error}"
                ) from error
            with unwrap_exception_group():
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._follow_state())
                    await self._has_state.wait()
                    gc.freeze()  # A full collection of the kernels' objects takes over 100 ms.
                    logger.info("Serving scores on %s", self._settings.listen)
                    await serve_commands(self._follower)

    async def _follow_state(self) -> NoReturn:
        """Load each new state. While that fails, the previous one answers."""
        keeper = MessageKeeper()

        def load_state() -> ServingState:
            return keeper.add_messages(self._follower.refresh_state())

        while True:
            try:
                self._replace_state(await asyncio.to_thread(load_state))
            except Exception as error:  # A custom network can raise any type.
                self._failures["loading"].inc()
                if str(error) != self._problem:
                    logger.warning("Cannot load the bank's state: %s", error)
                self._problem = str(error)
                await asyncio.sleep(_RETRY_DELAY)
                continue
            self._problem = ""
            self._has_state.set()
            await asyncio.sleep(0 if keeper.has_pending_nodes else _POLL_INTERVAL)

    def _replace_state(self, state: ServingState | None) -> None:
        earlier = self._pool
        if not (state and earlier and earlier.predictor is state.predictor):
            thread_count = self._settings.workers or get_thread_count()
            self._pool = ScoringPool(state.predictor, thread_count) if state else None
            if earlier:
                earlier.close()
        self._state = state

    async def _handle_request(self, request: Request) -> Response:
        """Turn errors into JSON, and record the latency."""
        started_at = time.perf_counter()
        route = request.path if request.path in self._routes else ""
        if not route and _ACCOUNT_PATH.fullmatch(request.path):
            route = _ACCOUNT_ROUTE
        try:
            response = self._refuse_request(request, route) or await self._routes[route][1](request)
        except tuple(_ERROR_STATUSES) as error:
            status = next(code for kind, code in _ERROR_STATUSES.items() if isinstance(error, kind))
            response = create_error_response(status, str(error))
        except Exception as error:  # A custom network can raise any type.
            logger.exception("Cannot answer a request for %s", route)
            response = create_error_response(HTTPStatus.INTERNAL_SERVER_ERROR, repr(error))
        self._get_latencies(route, response.status.value).observe(time.perf_counter() - started_at)
        return response

    def _refuse_request(self, request: Request, route: str) -> Response | None:
        """Return the error of a `request` with a wrong token, path, method or size."""
        if request.path.startswith("/v1/"):
            scheme, _, token = request.headers.get(b"authorization", b"").partition(b" ")
            if not (
                hmac.compare_digest(token.strip(), self._token) and scheme.lower() == b"bearer"
            ):
                return create_error_response(
                    HTTPStatus.UNAUTHORIZED,
                    "send `Authorization: Bearer TOKEN`, with the content of serving.token_file.",
                )
        if not route:
            message = f"no endpoint has the path {request.path!r}. /openapi.json lists them."
            return create_error_response(HTTPStatus.NOT_FOUND, message)
        if (method := self._routes[route][0]) != request.method.replace(b"HEAD", b"GET"):
            message = f"Method not allowed: {route} needs {method.decode()}."
            return create_error_response(
                HTTPStatus.METHOD_NOT_ALLOWED, message, b"Allow: %b\r\n" % method
            )
        if len(request.body) > schema.MAX_BODY_BYTES:
            message = f"the body exceeds the maximum size of {schema.MAX_BODY_BYTES} bytes."
            return create_error_response(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, message)
        return None

    async def _score_account(self, request: Request) -> Response:
        account_id = request.path.removeprefix("/v1/accounts/").removesuffix("/score")
        state, found = await self._find_ids([account_id])
        (result,) = await self._score_query(create_account_query(state.graph, found))
        return self._send_scores(
            schema.AccountReply(account_id=account_id, score=result.score, **state.describe_reply())
        )

    async def _score_accounts(self, request: Request) -> Response:
        body = msgspec.json.decode(request.body, type=schema.ScoresRequest)
        state, found = await self._find_ids(body.account_ids)
        scores = await self._score_query(create_account_query(state.graph, found))
        return self._send_scores(schema.ScoresReply(scores=scores, **state.describe_reply()))

    async def _score_payment(self, request: Request) -> Response:
        payment = msgspec.json.decode(request.body, type=schema.Payment)
        state, found = await self._find_ids(list_payment_ids(payment, self._options))
        query = create_payment_query(state.graph, found, state.window, payment, self._options)
        scores = await self._score_query(query)
        score = max([each.score for each in scores])
        reply = schema.PaymentReply(score=score, scores=scores, **state.describe_reply())
        return self._send_scores(reply, payment)

    async def _describe_api(self, request: Request) -> Response:
        return Response(msgspec.json.encode(schema.create_openapi_description()))

    async def _export_metrics(self, request: Request) -> Response:
        encode, content_type = choose_encoder(request.headers.get(b"accept", b"").decode("latin-1"))
        headers = f"Content-Type: {content_type}\r\n".encode()
        return Response(encode(self._registry), headers=headers)

    async def _answer_probe(self, request: Request) -> Response:
        if request.path == "/readyz":
            self._get_state()
        return Response(b"ok\n", headers=b"Content-Type: text/plain\r\n")

    def _get_state(self) -> ServingState:
        if self._state is None:
            raise UnavailableError(self._problem)
        return self._state

    def _get_reply_field(self, name: str) -> float:
        value = self._state.describe_reply()[name] if self._state else None
        return math.nan if value is None else float(value)

    async def _find_ids(self, ids: Sequence[schema.AccountId]) -> tuple[ServingState, FoundIds]:
        """Return the present state, and `ids` in its graph. The next `await` may replace it."""
        found = find_ids(self._get_state().graph, ids)
        if self._normalizer.is_needed(found):
            keys = await self._normalizer.compute_keys(ids)
            found = find_ids(self._get_state().graph, ids, keys)
        return self._get_state(), found

    async def _score_query(self, query: Query) -> list[schema.AccountScore]:
        """Score a `query` of the present state."""
        assert self._pool is not None
        if self._pool.accepts_query(query):
            scores = await self._pool.score_query(query)
        else:
            scores = await self._score_large_query(query)
        return [*map(schema.AccountScore, query.account_ids, scores)]

    async def _score_large_query(self, query: Query) -> list[float]:
        """Score many accounts outside the pool, where they share the work on their partners."""
        if (count := self._large_query_count) >= _MAX_LARGE_QUERY_COUNT:
            raise UnavailableError(f"overloaded: {count} large requests are running. Try again.")
        predict_probabilities = self._get_state().scorer.predictor.predict_probabilities
        self._large_query_count += 1
        try:
            probabilities = await asyncio.to_thread(predict_probabilities, np.array(query.rows))
        finally:
            self._large_query_count -= 1
        return [*map(float, sum_fraud_classes(probabilities))]

    def _send_scores(self, reply: schema.Reply, payment: schema.Payment | None = None) -> Response:
        """Return the response with `reply`, after logging it. A full disk stops no payment."""
        if self._settings.log_file:
            try:
                self._append_to_log(
                    msgspec.json.encode({"payment": payment, "reply": reply}) + b"\n"
                )
            except ConfigurationError as error:
                self._failures["logging"].inc()
                logger.error("%s", error)
        return Response(msgspec.json.encode(reply))

    def _append_to_log(self, line: bytes) -> None:
        """Append `line` to the log, if there is one. Opening it each time lets it be rotated."""
        if (name := self._settings.log_file) is None:
            return
        try:
            with open(name, "ab", opener=partial(os.open, mode=0o600)) as file:
                file.write(line)
        except OSError as error:
            raise ConfigurationError(f"serving.log_file {name}: {error.strerror}.") from error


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
