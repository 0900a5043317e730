"""The JSON bodies of the scoring API, and its OpenAPI description."""

from datetime import datetime
from typing import Annotated, Any

import msgspec
from msgspec import Meta

MAX_ID_COUNT = 10_000
MAX_BODY_BYTES = 1 << 20
_MAX_AMOUNT = 1e38
"""Amounts are float32."""

AccountId = int | Annotated[str, Meta(max_length=1024, pattern=r"\S")]
Endpoint = int | Annotated[str, Meta(max_length=1024)] | None


class ScoresRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Accounts of this bank."""

    account_ids: Annotated[list[AccountId], Meta(min_length=1, max_length=MAX_ID_COUNT)]


class Payment(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A row of the transfers table. The model reads `src`, `dst`, `amount` and `timestamp`.

    `timestamp` is in RFC 3339, or is Unix seconds or a step number. It defaults to the time of the
    bank's latest transfer. For cash, one of `src` and `dst` is absent, null or empty.
    """

    src: Endpoint = None
    dst: Endpoint = None
    amount: Annotated[float, Meta(ge=-_MAX_AMOUNT, le=_MAX_AMOUNT)] | None = None
    timestamp: datetime | float | None = None
    transfer_id: int | str | None = None
    end_to_end_id: int | str | None = None
    src_bank: int | str | None = None
    dst_bank: int | str | None = None
    channel: str | None = None


def qualify_endpoint(account_id: int | str, bank: int | str | None) -> int | str:
    """Return the id that a payment's endpoint and its `bank` denote if `account_bank` is mapped."""
    return f"{bank}/{account_id}" if bank else account_id


class AccountScore(msgspec.Struct, frozen=True):
    """An account, as the request names it, and its probability of any class but 0."""

    account_id: AccountId
    score: float


class Reply(msgspec.Struct, frozen=True, kw_only=True):
    """What scores were computed from. `data_age_seconds` is that of the newest transfer file."""

    model_version: int
    graph_version: str
    scored_at: datetime
    data_age_seconds: float | None


class AccountReply(Reply, frozen=True, kw_only=True):
    """The score of one account."""

    account_id: AccountId
    score: float


class ScoresReply(Reply, frozen=True, kw_only=True):
    """The scores of the requested accounts, in their order."""

    scores: list[AccountScore]


class PaymentReply(ScoresReply, frozen=True, kw_only=True):
    """The scores of the payment's accounts at this bank, the payer first. `score` is the higher."""

    score: float


class ErrorReply(msgspec.Struct, frozen=True):
    """Why a request has failed."""

    error: str


_ERRORS = {
    "400": "An invalid body or id",
    "401": "A missing or wrong token",
    "404": "An unknown account",
    "413": f"A body of over {MAX_BODY_BYTES} bytes",
    "503": "Overloaded, or without a graph or a usable model version",
}


def create_openapi_description() -> dict[str, Any]:
    """Return the OpenAPI 3.1 description of the endpoints that give scores."""
    types = (ScoresRequest, Payment, AccountReply, ScoresReply, PaymentReply, ErrorReply)
    references, schemas = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )

    def describe_body(body_type: Any, description: str) -> dict[str, Any]:
        schema = references[types.index(body_type)]
        return {"description": description, "content": {"application/json": {"schema": schema}}}

    def describe_operation(summary: str, request_type: Any, reply_type: Any) -> dict[str, Any]:
        errors = {status: describe_body(ErrorReply, text) for status, text in _ERRORS.items()}
        responses = {"200": describe_body(reply_type, "The scores"), **errors}
        if request_type is None:
            parameter = {"name": "id", "in": "path", "required": True, "schema": {"type": "string"}}
            return {"summary": summary, "parameters": [parameter], "responses": responses}
        body = describe_body(request_type, "What to score") | {"required": True}
        return {"summary": summary, "requestBody": body, "responses": responses}

    return {
        "openapi": "3.1.0",
        "info": {"title": "fedspectra scores", "version": "1"},
        "security": [{"token": []}],
        "paths": {
            "/v1/accounts/{id}/score": {
                "get": describe_operation("Score an account", None, AccountReply)
            },
            "/v1/scores": {
                "post": describe_operation("Score accounts", ScoresRequest, ScoresReply)
            },
            "/v1/payments/score": {
                "post": describe_operation("Score a payment", Payment, PaymentReply)
            },
        },
        "components": {
            "schemas": schemas,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
