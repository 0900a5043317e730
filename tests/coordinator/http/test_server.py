import asyncio
import random

import pytest

from fedspectra.coordinator.http import server
from fedspectra.coordinator.http.messages import Response
from fedspectra.protocol.wire import PROTOCOL_HEADER, ErrorReply, decode_message
from tests.support.coordinator.http.server import (
    connect,
)

LAST_REQUEST = b"GET /last HTTP/1.1\r\nHost: replica\r\nConnection: close\r\n\r\n"


async def test_pipelined_requests_split_at_every_byte_are_answered_in_order(tmp_path):
    first = b"PUT /a%20b?x=1%262 HTTP/1.1\r\nHost: replica\r\ncontent-LENGTH: 6\r\n\r\n\r\n\r\nhi"
    async with connect(tmp_path) as (reader, writer):
        for byte in first:
            writer.write(bytes([byte]))
            await asyncio.sleep(0.001)
        writer.write(first + LAST_REQUEST)
        replies = (await reader.read()).split(b"HTTP/1.1 200 OK")[1:]
    bodies = [reply.partition(b"\r\n\r\n")[2] for reply in replies]
    assert bodies == [b"</a b {'x': '1&2'}>\r\n\r\nhi"] * 2 + [b"</last {}>"]


async def test_large_body_arrives_intact_after_100_continue(tmp_path):
    body = random.Random(0).randbytes(12 << 20)
    async with connect(tmp_path) as (reader, writer):
        writer.write(b"PUT / HTTP/1.0\r\nExpect: 100-continue\r\n")
        writer.write(b"Content-Length: %d\r\n\r\n" % len(body))
        assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        writer.write(body)
        assert (await reader.read()).endswith(b"</ {}>" + body)


async def test_unread_body_is_not_taken_for_a_request(tmp_path):
    body = b"GET /inner HTTP/1.1\r\nHost: replica\r\n\r\n" * 50_000
    async with connect(tmp_path) as (reader, writer):
        writer.write(
            b"PUT /ignore HTTP/1.1\r\nHost: replica\r\nContent-Length: %d\r\n\r\n" % len(body)
        )
        writer.write(body + LAST_REQUEST)
        replies = await reader.read()
    assert replies.count(b"200 OK") == 2
    assert replies.endswith(b"</last {}>")


async def test_reply_to_head_has_a_length_and_no_body(tmp_path):
    async with connect(tmp_path) as (reader, writer):
        writer.write(b"HEAD / HTTP/1.0\r\n\r\n")
        reply = await reader.read()
    assert b"Content-Length: 6\r\n" in reply
    assert reply.endswith(b"\r\n\r\n")


@pytest.mark.parametrize(
    "header",
    [
        b"Content-Length: -1",
        b"Content-Length: 1\r\nContent-Length: 2",
        b"Transfer-Encoding: chunked",
        b"Name: " + b"x" * 20_000,
    ],
    ids=range(4),
)
async def test_request_without_a_bounded_length_is_refused(tmp_path, header):
    async with connect(tmp_path) as (reader, writer):
        writer.write(b"PUT / HTTP/1.1\r\nHost: replica\r\n%s\r\n\r\n" % header)
        assert b" 400 " in await reader.readline()


@pytest.mark.parametrize(
    ("user_agent", "expected"), [(b"fedspectra/1.2.3", b"1.2.3"), (b"fedspectra/<b>", b"None")]
)
async def test_release_comes_from_the_user_agent(tmp_path, user_agent, expected):
    async def echo_release(request):
        return Response([str(request.release).encode()])

    async with connect(tmp_path, echo_release) as (reader, writer):
        writer.write(b"GET / HTTP/1.0\r\nUser-Agent: %s\r\n\r\n" % user_agent)
        assert (await reader.read()).endswith(b"\r\n\r\n" + expected)


async def test_handler_is_cancelled_when_its_client_disconnects(tmp_path):
    started, ended = asyncio.Event(), asyncio.Event()

    async def wait_forever(request):
        started.set()
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    async with connect(tmp_path, wait_forever) as (_, writer):
        writer.write(LAST_REQUEST)
        await started.wait()
        writer.transport.abort()
        await ended.wait()


async def test_idle_connection_is_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "_IDLE_TIMEOUT", 0.05)
    async with connect(tmp_path) as (reader, _):
        assert await reader.read() == b""


@pytest.mark.parametrize(
    "header_lines", [b"X: " + b"a" * 9000 + b"\r\n", b"X: a\r\n" * 200], ids=["long", "many"]
)
async def test_oversized_headers_get_an_error_of_the_protocol(tmp_path, header_lines):
    async with connect(tmp_path) as (reader, writer):
        writer.write(b"GET / HTTP/1.1\r\nHost: replica\r\n" + header_lines + b"\r\n")
        head, _, body = (await reader.read()).partition(b"\r\n\r\n")
    assert b" 400 " in head and PROTOCOL_HEADER.encode() in head
    assert decode_message(body, ErrorReply).code == "invalid"
