import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import polars as pl
import pytest

from fedspectra.client.erasures import apply_erasures
from fedspectra.client.serving.reply_log import append_line, erase_logged_accounts
from fedspectra.client.standby.directives import load_directives
from fedspectra.protocol.errors import StorageError
from fedspectra.tables import TableOptions
from fedspectra.tables.erasures import Erasure
from fedspectra.tables.keys import compute_node_keys
from tests.support.client.state_bank import ACCOUNT_COUNT, Machine
from tests.support.file_damage import truncate_file
from tests.support.file_limits import limit_file_size


def list_other_ids(*account_ids):
    return sorted({*range(ACCOUNT_COUNT)} - {*account_ids})


def test_capture_from_the_snapshot_before_an_erasure_lacks_the_account(machine):
    machine.run_command("erase", 50)
    machine.bank.deliver_week(list_other_ids(50), fraud_ids=[48, 49, 51, 52])
    count = machine.load_examples().count_examples()
    machine.ingest()
    assert machine.load_examples().count_examples() > count
    assert not machine.list_stores_with(50)


def test_failing_store_stops_neither_the_record_nor_the_other_stores(machine):
    machine.log_reply(50)
    first_path, second_path = sorted(machine.state.glob("spool/*/part-*"))
    content = first_path.read_bytes()
    with truncate_file(first_path), pytest.raises(StorageError, match=f"recorded.*{first_path}"):
        machine.run_command("erase", 50)
    first_path.unlink()
    assert not machine.list_stores_with(50) and second_path.exists()
    first_path.write_bytes(content)
    machine.exchange_directives()
    assert not machine.list_stores_with(50)


def test_log_keeps_the_other_accounts_of_a_reply(machine):
    for ids in ([50], [49, 50], [51]):
        machine.log_reply(*ids)
    with machine.log_path.open("a") as log:
        log.write('{"payment":{"src":7,"dst":"50"},"reply":{"model_v\n')
    machine.run_command("erase", 50)
    machine.log_reply(52)
    replies = [json.loads(line)["reply"] for line in machine.log_path.read_text().splitlines()]
    assert [[score["account_id"] for score in r["scores"]] for r in replies] == [[49], [51], [52]]


def test_failed_write_leaves_no_fragment_in_the_log(tmp_path):
    append_line(path := tmp_path / "log", b"first\n")
    with limit_file_size(9), pytest.raises(OSError, match="too large"):
        append_line(path, b"second\n")
    append_line(path, b"third\n")
    assert path.read_bytes() == b"first\nthird\n"


def test_no_line_is_lost_while_an_erasure_replaces_the_log(machine):
    with ThreadPoolExecutor(1) as pool:
        machine.log_reply(*range(20))
        writer = pool.submit(lambda: [machine.log_reply(1000) for _ in range(5000)])
        for account_id in range(20):
            erasure = Erasure(
                time.time(), compute_node_keys(pl.Series([account_id])).tobytes(), b""
            )
            erase_logged_accounts(machine.log_path, [erasure], machine.config.source)
        writer.result()
    assert machine.log_path.read_text().count("account_id") == 5000


def test_erasure_over_the_limit_is_reported_and_displaces_no_other(machine, caplog):
    standby = Machine(machine.bank, "standby")
    machine.run_command("erase", 50)
    machine.run_command("erase", *range(1000, 51_000))
    assert "limit" not in caplog.text
    machine.run_command("erase", *range(100_000, 200_000))
    assert "1 of the recorded erasures" in caplog.text
    for each in (machine, standby):
        each.exchange_directives()
    assert load_directives(standby.state).erasures == load_directives(machine.state).erasures[:2]


def test_rows_after_an_erasure_are_a_new_customers_on_every_machine(machine):
    machine.run_command("backup-bank", path := machine.directory / "backup.zip")
    machine.run_command("erase", 50)
    machine.bank.deliver_week(range(ACCOUNT_COUNT), fraud_ids=[50])
    machine.log_reply(50)
    machine.ingest()
    expected_rows, standby = machine.read_spooled_rows(), Machine(machine.bank, "standby")
    assert machine.list_stores_with(50) == {"examples", "spool", "log"}
    standby.ingest()
    for each in (machine, standby):
        each.exchange_directives()
    assert standby.read_spooled_rows() == expected_rows
    shutil.rmtree(machine.state)
    machine.run_command("restore-bank", path)
    machine.exchange_directives()
    machine.ingest()
    assert machine.read_spooled_rows() == expected_rows
    assert machine.list_stores_with(50) == {"examples", "spool", "log"}


@pytest.mark.parametrize("is_new_customer", [False, True])
def test_upgrade_erases_only_what_release_0_4_captured_from_earlier_snapshots(
    machine, is_new_customer
):
    erased_at = time.time() + (-3600 if is_new_customer else 3600)
    erasure = Erasure(erased_at, compute_node_keys(pl.Series([1] * 4)).tobytes(), b"")
    (machine.state / "directives.json").write_bytes(msgspec.json.encode({"erasures": [erasure]}))
    (machine.state / "examples/index-copy.npz").unlink()
    index = dict(np.load(path := machine.state / "examples/index.npz"))
    header = json.loads(index["header"].tobytes())
    del header["store_id"], header["erasure_ids"], header["damaged_files"]
    header = np.frombuffer(json.dumps(header).encode(), np.uint8)
    np.savez(path, **index | {"header": header, "format_version": 3})
    labels = machine.load_examples().log.entries
    assert (apply_erasures(machine.config).example_count == 0) == is_new_customer
    assert ("examples" in machine.list_stores_with(1)) == is_new_customer
    assert len(machine.load_examples().log.entries) == len(labels) - (not is_new_customer)


def test_erasure_reaches_the_spool_of_an_earlier_url(machine):
    (directory,) = machine.state.glob("spool/*")
    directory.rename(directory.with_name("0" * 16))
    machine.run_command("erase", 50)
    assert machine.read_spooled_rows() and not machine.list_stores_with(50)


@pytest.mark.parametrize("seed", range(3))
def test_erased_ids_never_return(machine, monkeypatch, seed):
    generator, bank, read_time = random.Random(seed), machine.bank, time.time
    machines, erased_ids, backups = [machine, Machine(bank, "standby")], [], {}
    steps = ["erase", "deliver", "ingest", "back up", "restore", "lose", "clock", "exchange"] * 3
    generator.shuffle(steps)
    for index, step in enumerate(["back up", *steps]):
        each = generator.choice(machines)
        bank.version_time = read_time()
        if step == "erase":
            erased_ids.append(account_id := generator.choice(list_other_ids(*erased_ids)))
            for other in machines:
                other.log_reply(account_id)
            each.run_command("erase", account_id)
            each.exchange_directives()
        elif step == "deliver":
            ids = list_other_ids(*erased_ids)
            bank.deliver_week(ids, generator.sample(ids, 20))
        elif step in ("ingest", "back up"):
            each.ingest()
            if step == "back up":
                each.run_command("backup-bank", path := bank.directory / f"{index}.zip")
                backups[path] = path.read_bytes()
        elif step == "restore":
            each.run_command("restore-bank", generator.choice([*backups]), "--replace")
        elif step == "lose":
            name = generator.choice(["", "examples", "spool", "graphs"])
            shutil.rmtree(each.state / name, ignore_errors=True)
        elif step == "clock":
            offset = generator.choice([-400, 0, 400]) * 86_400
            monkeypatch.setattr(time, "time", lambda offset=offset: read_time() + offset)
        else:
            each.exchange_directives()
    ids = list_other_ids(*erased_ids)
    bank.deliver_week(ids, generator.sample(ids, 20))
    for each in machines:
        each.exchange_directives()
        each.ingest()
        assert [each.list_stores_with(account_id) for account_id in erased_ids] == [set()] * 3
        assert each.load_examples().count_examples()
    assert all(path.read_bytes() == content for path, content in backups.items())


@pytest.mark.parametrize("role", ["src", "dst"])
def test_logged_payment_with_a_separate_bank_code_is_erased(tmp_path, role):
    columns = {"account_bank": "bank", "src_bank": "src_bank", "dst_bank": "dst_bank"}
    reply = {"scored_at": "2020-01-01T00:00:00Z", "scores": [{"account_id": "AA/1"}]}
    lines = [
        msgspec.json.encode({"payment": {role: 777, f"{role}_bank": bank}, "reply": reply}) + b"\n"
        for bank in ("AA", "BB")
    ]
    (path := tmp_path / "log").write_bytes(b"".join(lines))
    erasure = Erasure(time.time(), compute_node_keys(pl.Series(["AA/777"])).tobytes(), b"")
    erase_logged_accounts(path, [erasure], TableOptions(columns=columns))
    assert path.read_bytes() == lines[1]
