"""The HTTP/1.1 of `fedspectra serve`, byte for byte."""

import asyncio
import re
from contextlib import closing

import pytest

from fedspectra.client.serving.http import Response, serve_http
from fedspectra.client.serving.schema import MAX_BODY_BYTES
from fedspectra.coordinator.consortium import allocate_local_addresses

POST = b"POST /a%20b?c HTTP/1.1\r\nHost: x\r\n"
LAST = b"GET /last HTTP/1.1\r\nConnection: close\r\n\r\n"


async def echo_request(request):
    await asyncio.sleep(0.01 if request.body else 0)
    body = b"large" if len(request.body) > MAX_BODY_BYTES else request.body
    return Response(b"<%b %b>" % (request.path.encode(), body))


@pytest.fixture
async def connection():
    host, port = allocate_local_addresses(1)[0].url.removeprefix("https://").split(":")
    async with asyncio.timeout(120), serve_http(echo_request, (host, int(port)), None):
        reader, writer = await asyncio.open_connection(host, port)
        with closing(writer):
            yield reader, writer


@pytest.mark.parametrize("chunk_size", [1, 1 << 20])
@pytest.mark.parametrize(
    "request_bytes",
    [
        POST + b"Content-Length: 2\r\n\r\n{}",
        POST + b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n",
        POST + b"Connection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 2\r\n\r\n{}",
        b"POST http://x/a%20b HTTP/1.0\r\nConnection: keep-alive\r\nContent-Length: 2\r\n\r\n{}",
    ],
)
async def test_pipelined_requests_are_answered_in_order(connection, request_bytes, chunk_size):
    (reader, writer), content = connection, 2 * request_bytes + LAST
    for start in range(0, len(content), chunk_size):
        writer.write(content[start : start + chunk_size])
        await asyncio.sleep(0)

    assert re.findall(b"<(.*?)>", await reader.read()) == [b"/a b {}", b"/a b {}", b"/last "]


async def test_sender_that_expects_100_continue_gets_it_once(connection):
    reader, writer = connection
    writer.write(POST + b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n")
    assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
    writer.write(b"{}" + LAST)

    assert re.findall(rb"HTTP/1.1 (\d+)", await reader.read()) == [b"200", b"200"]


async def test_connection_stays_usable_after_head_and_after_an_oversized_body(connection):
    (reader, writer), size = connection, 3 * MAX_BODY_BYTES
    writer.write(b"HEAD /head HTTP/1.1\r\n\r\n")
    writer.write(POST + b"Content-Length: %d\r\n\r\n%b" % (size, bytes(size)) + LAST)

    content = await reader.read()
    assert content.count(b"200 OK") == 3
    assert re.findall(b"<(.*?)>", content) == [b"/a b large", b"/last "]


@pytest.mark.parametrize(
    ("request_bytes", "message"),
    [
        (b"\x16\x03\x01", b"invalid HTTP"),
        (POST + b"Content-Length: 1\r\nContent-Length: 2\r\n\r\n", b"Content-Length"),
        ((POST + b"Name: ").ljust(65_537, b"x"), b"headers exceed 65536"),
    ],
    ids=["tls", "two_lengths", "long_header"],
)
async def test_invalid_request_gets_its_cause_and_ends_the_connection(
    connection, request_bytes, message
):
    reader, writer = connection
    writer.write(request_bytes)

    content = await reader.read()
    assert content.startswith(b"HTTP/1.1 400") and message in content
