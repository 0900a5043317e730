import asyncio
import io
import json
import shutil
import ssl
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial

import aiohttp
import numpy as np
import polars as pl
import pytest
from msgspec import structs

from fedspectra.client.account_keys import compute_requested_keys
from fedspectra.client.config import ClientConfig, load_client_config
from fedspectra.client.health import Health
from fedspectra.client.model_cache import save_model_version
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.serving import loading, tasks
from fedspectra.client.serving.ids import IdNormalizer
from fedspectra.client.serving.settings import ServingSettings
from fedspectra.client.serving.workers import run_workers
from fedspectra.learning import create_initial_parameters, register_architecture
from fedspectra.pki import layout
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import TableOptions
from fedspectra.transport.configuration import ConfigurationStore
from tests.support.learning.small_banks import MODEL, TwoHopNetwork

PAYMENT = {"src": 5, "dst": 9, "amount": 5000.0, "timestamp": 1.71e9}


async def run_server(config):
    await run_workers(config, lambda: None, lambda _: asyncio.sleep(0))


@pytest.fixture
def start_server(bank, monkeypatch, client):
    """Return a context manager that yields a session with a listening server."""
    monkeypatch.setattr(loading, "_RETRY_DELAY", 0.01)
    save_model_version(bank.directory / "state", bank.model_version)
    (token_path := bank.directory / "token").write_text("\ufeffsecret\r\n")

    # No replica runs, so its loopback address is free, and its certificate fits that address.
    address = (
        ConfigurationStore(client.config.kit_directory, bank.directory).current.replicas[0].url
    )
    address = address.removeprefix("https://")

    @asynccontextmanager
    async def start(context=None, **settings):
        config = ClientConfig(
            kit_directory=bank.directory,
            state_directory=bank.directory / "state",
            source=bank.source,
            serving=ServingSettings(
                listen=address, token_file=str(token_path), workers=1, **settings
            ),
        )
        task = asyncio.create_task(run_server(config))
        try:
            async with aiohttp.ClientSession(
                f"{'https' if context else 'http'}://{address}",
                headers={"Authorization": "Bearer secret"},
                connector=aiohttp.TCPConnector(ssl=context or True),
            ) as session:
                yield session
        finally:
            task.cancel()
            with suppress(asyncio.CancelledError):
                await task

    return start


async def send_request(session, path, body=None, **options):
    method = "GET" if body is None and "data" not in options else "POST"
    async with session.request(method, path, json=body, **options) as response:
        return response.status, await response.json()


async def wait_for_reply(session, **expected):
    """Return the reply for account 5 once it has the `expected` fields."""
    async with asyncio.timeout(120):
        while True:
            with suppress(aiohttp.ClientConnectorError):
                _, reply = await send_request(session, "/v1/accounts/5/score")
                if expected.items() <= reply.items():
                    return reply
            await asyncio.sleep(0.02)


async def test_scores_equal_those_of_predict_and_say_how_old_they_are(bank, start_server):
    expected = bank.predict_scores()["score"]
    Health(delivery_times=(datetime.now(UTC).timestamp() - 3600,)).save(bank.directory / "state")
    async with start_server() as session:
        reply = await wait_for_reply(session, model_version=1)
        for ids in ([9, "5", 9], [*range(600)]):
            _, batch = await send_request(session, "/v1/scores", {"account_ids": ids})
            assert batch["scores"] == [
                {"account_id": each, "score": pytest.approx(expected[int(each)], 1e-5)}
                for each in ids
            ]

    assert reply["score"] == pytest.approx(expected[5], rel=1e-5)
    assert reply["graph_version"] == bank.graphs.current.graph.version
    assert reply["data_age_seconds"] >= 3600 and datetime.fromisoformat(reply["scored_at"])


@pytest.mark.parametrize("dst", [9, "unknown/payee"])
async def test_payment_scores_as_if_delivered_and_is_logged_but_not_stored(bank, start_server, dst):
    payment, log_path = PAYMENT | {"dst": dst}, bank.directory / "served.jsonl"
    dated = payment | {"timestamp": "2024-03-09T17:00:00+01:00"}
    async with start_server(log_file=str(log_path)) as session:
        before = await wait_for_reply(session, model_version=1)
        requests = (
            send_request(session, "/v1/payments/score", each) for each in [payment, dated] * 50
        )
        replies = [reply for _, reply in await asyncio.gather(*requests)]
        assert (await wait_for_reply(session))["score"] == before["score"]
        bank.deliver_part("transfers", pl.DataFrame([payment]))
        after = await wait_for_reply(session, graph_version=bank.graphs.current.graph.version)

    expected = bank.predict_scores()["score"][[5, 9] if dst == 9 else [5]].to_list()
    assert before["score"] != pytest.approx(expected[0], 1e-5) == after["score"]
    for reply in replies:
        assert [each["score"] for each in reply["scores"]] == pytest.approx(expected, 1e-5)
        assert reply["score"] == pytest.approx(max(expected), 1e-5)
    assert {"payment": payment, "reply": replies[0]} in map(
        json.loads, log_path.read_text().split()
    )
    assert log_path.stat().st_mode & 0o777 == 0o600


async def test_bad_requests_get_errors_that_name_the_cause(start_server):
    payments = "/v1/payments/score"
    cases = [
        ("/v1/accounts/5/score", {"headers": {"Authorization": "Bearer secré"}}, 401, "token_file"),
        (payments, {"body": PAYMENT, "headers": {"Authorization": ""}}, 401, "Bearer"),
        ("/v1/accounts/650/score", {}, 404, "'650'"),
        ("/v1/accounts/NULL/score", {}, 404, "'NULL'"),
        ("/v1/accounts/a%2Fb/score", {}, 404, "'a/b'"),
        ("/v1/scores", {"body": {"account_ids": [5, "x", 2**70]}}, 404, "'x'"),
        ("/v1/scores", {"body": {"account_ids": [5] * 10_001}}, 400, "10000"),
        ("/v1/scores", {"body": {"ids": [5]}}, 400, "`ids`"),
        ("/v1/scores", {"data": b"{"}, 400, "truncated"),
        ("/v1/scores", {"data": b'{"account_ids": ["\xff"]}'}, 400, "UTF-8"),
        ("/v1/scores", {"data": io.BytesIO(b" " * 2**21)}, 413, "size"),
        ("/v1/scores", {}, 405, "Method"),
        ("/v1/score", {}, 404, "'/v1/score'"),
        (payments, {"body": {"amount": 5}}, 400, "src and dst"),
        (payments, {"body": PAYMENT | {"dst": 1.5}}, 400, "dst"),
        (payments, {"body": PAYMENT | {"amount": -1}}, 400, "negative"),
        (payments, {"body": PAYMENT | {"ammount": 1}}, 400, "ammount"),
        (payments, {"body": PAYMENT | {"timestamp": 1.71e12}}, 400, "Unix seconds"),
        (payments, {"body": {"src": 650, "dst": "x"}}, 404, "neither src 650 nor dst 'x'"),
    ]
    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        for path, options, expected_status, expected_text in cases:
            status, reply = await send_request(session, path, **options)
            assert status == expected_status and expected_text in reply["error"], (path, reply)
        async with session.get("/metrics") as response:
            assert 'count{route="/v1/scores",status="413"} 1' in await response.text()
        _, description = await send_request(session, "/openapi.json")
        assert (
            payments in description["paths"] and "Payment" in description["components"]["schemas"]
        )


async def test_requests_beyond_the_queue_are_refused_and_the_others_answered(
    start_server, monkeypatch
):
    monkeypatch.setattr(tasks, "_MAX_QUEUED_TASK_COUNT", 2)
    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        requests = (send_request(session, "/v1/accounts/5/score") for _ in range(100))
        replies = dict(await asyncio.gather(*requests))

    assert replies.keys() == {200, 503} and "overloaded" in replies[503]["error"]


class FailingNetwork(TwoHopNetwork):
    def classify(self, states):
        if self.error:
            raise self.error
        return super().classify(states)

    error = None


async def test_custom_network_is_served_and_its_error_reported(
    bank, start_server, monkeypatch, caplog
):
    register_architecture("failing", FailingNetwork)
    model = structs.replace(MODEL, architecture="failing")
    policy = structs.replace(bank.model_version.policy, model=model)
    bank.model_version = ModelVersion(2, policy, create_initial_parameters(model, 0), None)
    VersionGate(bank.directory / "state").pin_version(bank.model_version)
    async with start_server() as session:
        await wait_for_reply(session, model_version=2)
        requests = (send_request(session, "/v1/payments/score", PAYMENT) for _ in range(20))
        replies = await asyncio.gather(*requests)
        with monkeypatch.context() as patch:
            patch.setattr(FailingNetwork, "error", KeyError("lost layer"))
            status, failure = await send_request(session, "/v1/payments/score", PAYMENT)
        assert status == 500 and "log" in failure["error"] and "lost layer" in caplog.text
        await wait_for_reply(session, model_version=2)

    bank.deliver_part("transfers", pl.DataFrame([PAYMENT]))
    expected = pytest.approx(bank.predict_scores()["score"][[5, 9]].to_list(), 1e-5)
    assert all([each["score"] for each in reply["scores"]] == expected for _, reply in replies)


@pytest.mark.parametrize("outlier_count", [0, 3])
async def test_default_timestamp_is_the_latest_in_any_row_order(bank, start_server, outlier_count):
    times = np.append(np.linspace(1.711e9, 1.7e9, 40_000), [4e9] * outlier_count)
    part = pl.DataFrame(PAYMENT | {"amount": 10.0, "timestamp": times})
    bank.deliver_part("transfers", part.sample(fraction=1, shuffle=True, seed=0))
    async with start_server() as session:
        await wait_for_reply(session, graph_version=bank.graphs.current.graph.version)
        (_, actual), (_, expected) = [
            await send_request(session, "/v1/payments/score", PAYMENT | {"timestamp": each})
            for each in (None, 1.711e9)
        ]
    assert actual["scores"] == expected["scores"]


@pytest.mark.parametrize("role", ["src", "dst"])
async def test_cash_payment_scores_as_the_delivered_row(bank, start_server, role):
    row = pl.DataFrame([PAYMENT]).with_columns(pl.lit(None, pl.Int64).alias(role))
    bank.deliver_part("transfers", pl.concat([row] * 20))  # The account's cash node now exists.
    payment = {name: value for name, value in PAYMENT.items() if name != role}
    spellings = [{}, *({role: each} for each in (None, "", " ", "N/A", "NULL"))]
    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        send_payment = partial(send_request, session, "/v1/payments/score")
        replies = [await send_payment(payment | each) for each in spellings]
        statuses = [(await send_payment({role: each}))[0] for each in ("", "unknown")]

    bank.deliver_part("transfers", row)
    account_id = PAYMENT["dst" if role == "src" else "src"]
    score = pytest.approx(bank.predict_scores()["score"][account_id], 1e-5)
    assert all(
        each["scores"] == [{"account_id": account_id, "score": score}] for _, each in replies
    )
    assert statuses == [400, 404]


async def test_each_reply_has_the_scores_of_the_version_that_it_names(bank, start_server):
    expected, replies, body = {}, [], {"account_ids": [*range(40)]}

    async def send_requests(session):
        while True:
            replies.append((await send_request(session, "/v1/scores", body))[1])

    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        senders = [asyncio.create_task(send_requests(session)) for _ in range(8)]
        for version in range(1, 5):
            parameters = create_initial_parameters(MODEL, version - 1)
            bank.model_version = replace(bank.model_version, version=version, parameters=parameters)
            expected[version] = pytest.approx(bank.predict_scores()["score"][:40].to_list(), 1e-5)
            VersionGate(bank.directory / "state").pin_version(bank.model_version)
            await wait_for_reply(session, model_version=version)
        for sender in senders:
            sender.cancel()

    assert len({reply["model_version"] for reply in replies}) > 1
    for reply in replies:
        assert [each["score"] for each in reply["scores"]] == expected[reply["model_version"]]


async def test_ids_that_are_normalized_together_get_their_own_keys_and_errors():
    columns = {role: role for role in ("account_bank", "src_bank", "dst_bank")}
    options = TableOptions(columns=columns, id_matching="loose")
    normalizer = IdNormalizer(options)
    requests = [[f"A/0{index}-x", f"b/{index}"][: 1 + index % 2] for index in range(20)]
    expected = [compute_requested_keys(pl.Series(ids), options)[1].tolist() for ids in requests]

    for invalid_requests in ([], [["without a bank"]]):
        results = await asyncio.gather(
            *map(normalizer.compute_keys, requests + invalid_requests), return_exceptions=True
        )
        assert [keys.tolist() for keys in results[:20]] == expected
    assert isinstance(results[20], InputError) and "BANK/ID" in str(results[20])


async def test_respelled_id_is_scored_as_the_account_that_a_file_would_name(bank, start_server):
    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        replies = [
            (await send_request(session, "/v1/payments/score", PAYMENT | {"dst": dst}))[1]
            for dst in (9, '="9"')
        ]

    assert [len(each["scores"]) for each in replies] == [2, 2]
    assert replies[0]["scores"][1]["score"] == replies[1]["scores"][1]["score"]


async def test_server_follows_a_pin_and_answers_through_a_rebuild(bank, start_server):
    state_directory = bank.directory / "state"
    async with start_server() as session:
        await wait_for_reply(session, model_version=1)
        VersionGate(state_directory).pin_version(replace(bank.model_version, version=7))
        before = await wait_for_reply(session, model_version=7)
        shutil.rmtree(state_directory / "graphs")
        (state_directory / "scores.json").unlink()
        assert (await wait_for_reply(session))["score"] == before["score"]
        bank.restart_publisher()
        bank.deliver_transfer(5, 9)
        after = await wait_for_reply(session, graph_version=bank.graphs.current.graph.version)

    bank.model_version = replace(bank.model_version, version=7)
    assert after["score"] == pytest.approx(bank.predict_scores()["score"][5], rel=1e-5)


async def test_server_that_starts_before_the_client_says_so_and_then_serves(bank, start_server):
    (bank.directory / "state" / "model.bin").unlink()
    message = f"{bank.directory / 'state'} has no graph or no model version yet."
    async with start_server() as session:
        await wait_for_reply(session, error=f"{message} Run `fedspectra client`.")
        assert (await send_request(session, "/readyz"))[0] == 503
        save_model_version(bank.directory / "state", bank.model_version)
        await wait_for_reply(session, model_version=1)


async def test_certificate_turns_on_tls(start_server, tmp_path):
    (kit,) = (tmp_path / "replicas").iterdir()
    context = ssl.create_default_context(cafile=kit / layout.AUTHORITY_CERTIFICATE)
    files = {
        "certificate_file": str(kit / layout.CERTIFICATE),
        "key_file": str(kit / layout.PRIVATE_KEY),
    }
    async with start_server(context, **files) as session:
        assert (await wait_for_reply(session, model_version=1))["score"] > 0


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ("", r"no \[serving\] table"),
        ("[serving]", "token_file"),
        ('[serving]\ntoken_file = "missing"', "No such file"),
        ('[serving]\ntoken_file = "empty"', "one line"),
        ('[serving]\ntoken_file = "token"\nlisten = "9470"', "HOST:PORT"),
        ('[serving]\ntoken_file = "token"\nkey_file = "token"', "needs serving.certificate_file"),
        ('[serving]\ntoken_file = "token"\ncertificate_file = "token"', "PEM"),
        ('[serving]\ntoken_file = "token"\nlog_file = "missing/log"', "log_file"),
    ],
)
async def test_invalid_settings_stop_the_start(tmp_path, table, message):
    (tmp_path / "empty").write_text("\n")
    (tmp_path / "token").write_text("secret")
    (path := tmp_path / "bank.toml").write_text(
        f'[input]\naccounts = "a"\ntransfers = "t"\n{table}'
    )

    with pytest.raises(ConfigurationError, match=message):
        await run_server(load_client_config(path))
