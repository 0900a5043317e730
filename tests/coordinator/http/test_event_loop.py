"""A connection that is cancelled just as its TLS handshake ends is no error of the process."""

import asyncio
import contextlib
import datetime
import socket
import ssl
import threading
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from fedspectra.system.event_loop import run_event_loop


@pytest.fixture
def server_context(tmp_path):
    key, name = Ed25519PrivateKey.generate(), x509.Name.from_rfc4514_string("CN=server")
    validity = datetime.datetime(2020, 1, 1), datetime.datetime(2099, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    pem, encryption = serialization.Encoding.PEM, serialization.NoEncryption()
    content = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, encryption)
    (tmp_path / "key.pem").write_bytes(content + builder.sign(key, None).public_bytes(pem))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "key.pem")
    return context


def accept_handshake(context, connection):
    with contextlib.suppress(OSError), connection:
        context.wrap_socket(connection, server_side=True).close()


async def cancel_connections(server_context):
    """Cancel after each number of loop iterations, which are slow enough for the server's reply."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    loop = asyncio.get_running_loop()
    for iteration_count in range(1, 6):
        client, server = socket.socketpair()
        thread = threading.Thread(target=accept_handshake, args=(server_context, server))
        thread.start()
        task = asyncio.create_task(
            loop.create_connection(asyncio.Protocol, sock=client, ssl=context, server_hostname="")
        )
        for _ in range(iteration_count):
            await asyncio.sleep(0)
            time.sleep(0.05)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            (await task)[0].abort()
        await asyncio.to_thread(thread.join)


def test_cancelled_handshake_logs_no_error(caplog, server_context):
    run_event_loop(cancel_connections(server_context))
    assert caplog.text == ""


def test_other_failure_of_a_callback_is_logged(caplog):
    async def fail_in_callback():
        asyncio.get_running_loop().call_soon(int, "text")
        await asyncio.sleep(0)

    run_event_loop(fail_in_callback())
    assert "ValueError" in caplog.text
