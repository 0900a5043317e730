"""The HTTP endpoints of `fedspectra serve`."""

import hmac
import logging
import math
import re
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from datetime import UTC, datetime
from functools import partial
from http import HTTPStatus
from pathlib import Path

import msgspec
from prometheus_client import CollectorRegistry, Gauge
from prometheus_client.exposition import choose_encoder

from fedspectra.client.account_keys import UnknownAccountError, check_known_ids
from fedspectra.client.serving import schema
from fedspectra.client.serving.channels import NO_ACCOUNT, Channels, Status
from fedspectra.client.serving.http import Request, Response, create_error_response, serve_http
from fedspectra.client.serving.ids import (
    IdNormalizer,
    compute_cash_key,
    compute_written_keys,
    is_empty_endpoint,
)
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.client.serving.reply_log import append_line
from fedspectra.client.serving.schema import AccountId, AccountScore, Payment
from fedspectra.client.serving.settings import ServingSettings
from fedspectra.client.serving.tasks import Task, TaskSender
from fedspectra.protocol.errors import (
    ConfigurationError,
    FedspectraError,
    InputError,
    UnavailableError,
)
from fedspectra.tables import TableOptions

logger = logging.getLogger(__name__)

_MAX_ATTEMPT_COUNT = 8
_MAX_PAYMENT_DISTANCE_DAYS = 36_500
"""A payment this far from the bank's window has its timestamp in another unit."""
_ACCOUNT_ROUTE, _ACCOUNT_PATH = "/v1/accounts/{id}/score", re.compile("/v1/accounts/(.+)/score")
_ERROR_STATUSES: dict[type[Exception], HTTPStatus] = {
    UnknownAccountError: HTTPStatus.NOT_FOUND,
    InputError: HTTPStatus.BAD_REQUEST,
    msgspec.DecodeError: HTTPStatus.BAD_REQUEST,
    UnavailableError: HTTPStatus.SERVICE_UNAVAILABLE,
    FedspectraError: HTTPStatus.INTERNAL_SERVER_ERROR,
}
"""The first matching type applies."""


class ScoreServer:
    """The worker `metrics.worker_index`. It has no graph, and gets its scores through `channels`.

    `options` are those of the bank's files.
    """

    def __init__(
        self,
        settings: ServingSettings,
        options: TableOptions,
        token: bytes,
        channels: Channels,
        metrics: SharedMetrics,
    ) -> None:
        self._settings, self._options, self._token = settings, options, token
        self._channels, self._sender = channels, TaskSender(channels, metrics.worker_index)
        self._normalizer = IdNormalizer(options)
        self._routes: dict[str, tuple[bytes, Callable[[Request], Awaitable[Response]]]] = {
            _ACCOUNT_ROUTE: (b"GET", self._score_account),
            "/v1/scores": (b"POST", self._score_accounts),
            "/v1/payments/score": (b"POST", self._score_payment),
            "/openapi.json": (b"GET", self._describe_api),
            "/metrics": (b"GET", self._export_metrics),
            "/healthz": (b"GET", self._answer_probe),
            "/readyz": (b"GET", self._answer_probe),
        }
        self._metrics, self._registry = metrics, CollectorRegistry()
        self._registry.register(metrics)
        for name in ("model_version", "data_age_seconds"):
            gauge = Gauge(
                f"fedspectra_serving_{name}", f"{name} of a reply", registry=self._registry
            )
            gauge.set_function(partial(self._get_reply_field, name))

    def check_settings(self) -> None:
        """Raise `ConfigurationError` for an unusable log, certificate or address.

        SO_REUSEPORT would hide that another server listens.
        """
        self._append_to_log(b"")
        _create_tls_context(self._settings)
        with self._translate_listen_errors():
            host, port = self._settings.parse_address()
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
                f"cannot listen on serving.listen {self._settings.listen}: {error}"
            ) from error

    @asynccontextmanager
    async def accept_connections(self) -> AsyncIterator[None]:
        """Listen within this context, on an address that the other workers share."""
        compute_written_keys([0])  # Loads the kernel.
        address, context = self._settings.parse_address(), _create_tls_context(self._settings)
        async with AsyncExitStack() as stack:
            stack.enter_context(self._sender.receive_results())
            with self._translate_listen_errors():
                await stack.enter_async_context(serve_http(self._handle_request, address, context))
            yield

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
        except Exception as error:
            logger.exception("Cannot answer a request for %s", route)
            response = create_error_response(HTTPStatus.INTERNAL_SERVER_ERROR, repr(error))
        self._metrics.record_request(route, response.status, time.perf_counter() - started_at)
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
        status, (score,) = await self._score_ids([account_id])
        check_known_ids([account_id] * (score == NO_ACCOUNT), status.snapshot)
        return self._send_scores(
            schema.AccountReply(account_id=account_id, score=score, **status.describe_reply())
        )

    async def _score_accounts(self, request: Request) -> Response:
        ids = msgspec.json.decode(request.body, type=schema.ScoresRequest).account_ids
        status, values = await self._score_ids(ids)
        scores = [*map(AccountScore, ids, values)]
        unknown_ids = [each.account_id for each in scores if each.score == NO_ACCOUNT]
        check_known_ids(unknown_ids, status.snapshot)
        return self._send_scores(schema.ScoresReply(scores=scores, **status.describe_reply()))

    async def _score_payment(self, request: Request) -> Response:
        payment = msgspec.json.decode(request.body, type=Payment)
        if (amount := payment.amount) and amount < 0 and not self._options.negative_amounts:
            raise InputError(f"amount is {amount}, but must not be negative. Swap src and dst.")
        has_banks = self._options.columns.get("account_bank")
        ids = [
            schema.qualify_endpoint(value, bank) if has_banks else value
            for value, bank in ((payment.src, payment.src_bank), (payment.dst, payment.dst_bank))
            if value is not None and not is_empty_endpoint(value)
        ]
        if not ids:
            raise InputError("src and dst are both empty. Only one may be, for cash.")
        status, values = await self._score_ids(ids, payment)
        if (score := max(values)) == NO_ACCOUNT:
            check_known_ids(ids * (len(ids) == 1), status.snapshot)
            raise UnknownAccountError(
                f"neither src {ids[0]!r} nor dst {ids[1]!r} is in snapshot {status.snapshot} of "
                "the accounts table."
            )
        scores = [each for each in map(AccountScore, ids, values) if each.score != NO_ACCOUNT]
        reply = schema.PaymentReply(score=score, scores=scores, **status.describe_reply())
        return self._send_scores(reply, payment)

    async def _score_ids(
        self, ids: Sequence[AccountId], payment: Payment | None = None
    ) -> tuple[Status, list[float]]:
        """Return the scores of `ids` in one state, with any `payment` between them.

        A payment with one id is cash.
        """
        keys = file_keys = compute_written_keys(ids)
        for _ in range(_MAX_ATTEMPT_COUNT):
            status = self._get_status()
            tasks = _create_tasks(keys, file_keys, payment, status)
            if (scores := await self._sender.score_tasks(tasks, status.state_number)) is None:
                continue
            if payment is None:
                scores = scores[::2]
            elif len(ids) == 1:
                scores = [max(scores)]  # The cash node is no account.
            if file_keys is keys and NO_ACCOUNT in scores and self._normalizer.is_needed(ids):
                file_keys = (await self._normalizer.compute_keys(ids)).tolist()
                if file_keys != keys:
                    continue
            return status, scores
        raise UnavailableError("the graph or the version changed during each attempt. Try again.")

    async def _describe_api(self, request: Request) -> Response:
        return Response(msgspec.json.encode(schema.create_openapi_description()))

    async def _export_metrics(self, request: Request) -> Response:
        encode, content_type = choose_encoder(request.headers.get(b"accept", b"").decode("latin-1"))
        headers = f"Content-Type: {content_type}\r\n".encode()
        return Response(encode(self._registry), headers=headers)

    async def _answer_probe(self, request: Request) -> Response:
        if request.path == "/readyz" and not (status := self._channels.read_status()).is_ready:
            raise UnavailableError(status.problem)
        return Response(b"ok\n", headers=b"Content-Type: text/plain\r\n")

    def _get_status(self) -> Status:
        if not (status := self._channels.read_status()).can_score:
            raise UnavailableError(status.problem)
        return status

    def _get_reply_field(self, name: str) -> float:
        status = self._channels.read_status()
        value = status.describe_reply()[name] if status.can_score else None
        return math.nan if value is None else float(value)

    def _send_scores(self, reply: schema.Reply, payment: Payment | None = None) -> Response:
        """Return the response with `reply`, after logging it. A full disk stops no payment."""
        if self._settings.log_file:
            try:
                self._append_to_log(
                    msgspec.json.encode({"payment": payment, "reply": reply}) + b"\n"
                )
            except ConfigurationError as error:
                self._metrics.record_failure("logging")
                logger.error("%s", error)
        return Response(msgspec.json.encode(reply))

    def _append_to_log(self, line: bytes) -> None:
        """Append `line` to the log, if there is one."""
        if (name := self._settings.log_file) is None:
            return
        try:
            append_line(Path(name), line)
        except OSError as error:
            raise ConfigurationError(f"serving.log_file {name}: {error.strerror}.") from error


def _create_tasks(
    keys: list[int], file_keys: list[int], payment: Payment | None, status: Status
) -> list[Task]:
    """Return the task of `payment`, or else one for each account."""
    if payment is None:
        return [(0, key, 0, other, 0, 0, 0) for key, other in zip(keys, file_keys, strict=True)]
    if len(keys) == 1:
        step = -1 if is_empty_endpoint(payment.src) else 1
        keys, file_keys = ([key, compute_cash_key(key)][::step] for (key,) in (keys, file_keys))
    has_amount = payment.amount is not None and "amount" in status.columns
    amount = payment.amount or 0.0 if has_amount else math.nan
    timestamp = _convert_timestamp(payment.timestamp, status)
    timestamp = timestamp if "timestamp" in status.columns else math.nan
    return [(1, keys[0], keys[1], file_keys[0], file_keys[1], timestamp, amount)]


def _convert_timestamp(timestamp: datetime | float | None, status: Status) -> float:
    """Return `timestamp` in the unit of the window, or else the window's end, or else NaN."""
    end = status.window_end
    if timestamp is None:
        return math.nan if end is None else end
    if isinstance(timestamp, datetime):
        timestamp = timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()
    if end is not None and abs(timestamp - end) > _MAX_PAYMENT_DISTANCE_DAYS * status.day_length:
        raise InputError(
            f"timestamp is {timestamp:.0f}, but the bank's transfers end at {end:.0f}. Use "
            "RFC 3339 or Unix seconds, or a step number if the transfers table has those."
        )
    return timestamp


def read_token(path: Path) -> bytes:
    """Return the bearer token in the file at `path`."""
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
