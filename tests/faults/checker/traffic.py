"""Promise 5: clients send only what docs/protocol.md and docs/reconciliation.md list."""

import re
from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from tests.faults.checker.detector.specification import STATISTICS
from tests.faults.checker.record import Payload, Record

MAX_INTERVAL_COUNT = 24
MAX_SCORE_COUNT = 128
MAILBOX_PATH = "/v1/mailbox"
REQUEST_WITHOUT_DATA = re.compile(
    r"/(readyz|healthz|v1/(status|members|disagreements|download-confirmation|configuration)|v1/(directives|certificate)"
    r"|v1/versions/(\d+|latest|next)/[a-z]+(\?(round|after)=\d+(&timeout_ms=\d+)?|\?entry=none)?"
    r"|v1/(updates/\d+/[0-9a-f]{64}|mailbox/admission)\?bytes=\d+)"
)

Name = Annotated[str, Meta(max_length=64)]
Scalars = Annotated[dict[Name, float | None], Meta(max_length=MAX_SCORE_COUNT)]


class Schema(msgspec.Struct, forbid_unknown_fields=True):
    pass


class Interval(Schema):
    token: Name
    snapshot: int
    start_time: int | None = None
    end_time: int | None = None
    weight: float = 1
    has_unknown_onset: bool = False
    scores: dict[Literal[*STATISTICS], Annotated[list[float], Meta(max_length=4)]] | None = None


class Evidence(Schema):
    previous_token: Name | None = None
    intervals: Annotated[tuple[Interval, ...], Meta(max_length=MAX_INTERVAL_COUNT)] = ()


class Feed(Schema):
    window_start: int
    latest_time: int | None = None
    is_suspended: bool = False
    observed_at: int | None = None
    deadlines: tuple[int, int] | None = None
    clock_offset: tuple[int, int | None] | None = None
    # Only a bank on release 0.3 sends the next five.
    clock_jump: int = 0
    is_unusual_jump: bool = False
    has_usual_opening: bool = False
    max_pause: int | None = None
    weekday_pause: int | None = None
    has_baseline: bool = True
    corrections: Annotated[tuple[tuple[int, int, float], ...], Meta(max_length=16)] = ()
    closed_hours: Annotated[tuple[tuple[int, int], ...], Meta(max_length=84)] = ()


class Report(Schema):
    graph_version: Name
    snapshot: int
    snapshot_id: Name
    scores: Scalars
    repaired_scores: Scalars | None = None
    evidence: (
        dict[
            Literal["stream", "append", "reconciliation", "daily_reconciliation", "matching"],
            Evidence,
        ]
        | None
    ) = None
    feed: Feed | None = None
    release: Name | None = None
    ready_proposal: int | None = None
    holds_version: bool = False
    set_aside_tables: tuple[Literal["accounts", "labels", "transfers"], ...] = ()
    has_faulty_columns: bool = False
    counterparty_counts: tuple[int, int] | None = None


class Metadata(Schema):
    client_id: Name
    base_version: int
    graph_version: Name
    report: Report
    validation: Scalars
    has_no_training_data: bool = False


def check_traffic(record: Record) -> Iterator[str]:
    """An accepted update has the documented schema and sizes. Other requests are empty."""
    accepted = set()
    configurations = {
        each.reply
        for each in record.exchanges
        if (each.path, each.request, each.status) == ("/v1/configuration", None, 200)
    }
    for exchange in record.exchanges:
        if exchange.path == "/v1/updates":
            accepted.update([exchange.request] * (exchange.status == 200))
        elif exchange.path == MAILBOX_PATH:
            continue  # `check_mailbox` reads it.
        elif exchange.path == "/v1/configuration" and exchange.request in configurations:
            continue  # The client passes on the bytes that a replica has served.
        elif exchange.start >= record.final_read.time and exchange.path.startswith("/v1/blobs/"):
            continue  # The observer reads a detector state.
        elif exchange.request or not REQUEST_WITHOUT_DATA.fullmatch(exchange.path):
            yield f"{exchange.client} sent an unexpected request to {exchange.path}"
    for digest in accepted:
        try:
            payload = record.read_payload(digest)
            base = record.digests.get(
                (payload.metadata["base_version"], "model"), record.genesis.model
            )
            shapes = {name: each.shape for name, each in record.read_tensors(base).items()}
            _validate_payload(payload, shapes)
        except (msgspec.DecodeError, ValueError) as error:
            yield f"the accepted update {digest} has unexpected content: {error}"


def _validate_payload(payload: Payload, shapes: dict[str, tuple]) -> None:
    if {name: tensor.shape for name, tensor in payload.tensors.items()} != shapes:
        raise ValueError(f"its tensors differ from {shapes}")
    msgspec.convert(payload.metadata, Metadata)
    if payload.totals and not payload.metadata["report"].get("release", "0.3").startswith("0.3"):
        raise ValueError("bytes follow its metadata")
