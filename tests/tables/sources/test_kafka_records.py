"""A topic's records are read once and as they were written, and a bad one costs only itself."""

import json
import random
import time
from contextlib import closing, suppress

import polars as pl
import pytest
from confluent_kafka import Consumer, KafkaError, Producer
from msgspec.structs import replace

from fedspectra.client.inspection import inspect_source
from fedspectra.client.readiness import ModelReadiness
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.model import ModelSpec
from fedspectra.tables import BankSource, iter_transfers, list_location, parse_url
from fedspectra.tables.control_totals import ControlTotalsReader
from fedspectra.tables.erasures import Erasure
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.listing import locate_spools
from fedspectra.tables.order_options import SourceOrder, VersionRule
from fedspectra.tables.sources.spool import Spool, lock_spool, lock_spool_directory
from fedspectra.tables.sources.spool_erasure import erase_rows
from fedspectra.tables.sources.spool_merge import merge_spools
from fedspectra.tables.sources.spooled_table import IdReader
from tests.support.tables.kafka import MockCluster

FIND_COORDINATOR_API_KEY = 10


class Bank:
    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.store = (
            cluster,
            directory,
            GraphStore(directory / "graphs"),
        )
        pl.DataFrame({"account_id": [1, 2, 3]}).write_parquet(directory / "accounts")
        pl.DataFrame({"src": [1], "dst": [2]}).write_parquet(directory / "transfers")
        self.source = BankSource(accounts=directory / "accounts", transfers=directory / "transfers")

    def create_url(self, table, parameters=""):
        url = f"kafka://{self.cluster.address}/{table}?interval_seconds=0{parameters}"
        return parse_url(url, self.directory / "spool")

    def set_options(self, **options):
        self.source = replace(self.source, **options)

    def ingest_records(self, records, table="transfers", **options):
        self.cluster.send_records(table, records, **options)
        self.set_options(**{table: self.create_url(table)})
        return self.store.ingest(self.source) or self.store.get_latest()

    def read_amounts(self):
        frames = iter_transfers(self.source.transfers, self.source)
        return [round(amount, 3) for frame in frames for amount in frame["amount"]]

    def count_skipped(self, table="transfers"):
        skipped = list_location(getattr(self.source, table), self.source).skipped
        return sum(int(name.split()[0]) for name, _ in skipped)


@pytest.fixture
def bank(tmp_path):
    with closing(MockCluster()) as cluster:
        yield Bank(cluster, tmp_path)


def create_transfers(amounts, **columns):
    common = {"src": 1, "dst": 2, "timestamp": 1_767_225_600, "currency": "EUR"}
    return [common | {"amount": amount} | columns for amount in amounts]


FAULTS = [
    {"src": None, "dst": None, "transfer_id": "T-17"},
    {"currency": "USD"},
    {"amount": "unknown"},
    {"amount": float("inf")},
    {"amount": 10**50},
    {"amount": {"double": 1.5}},
    {"dst": [7]},
    {"dst": 6.22848e18},
    {"timestamp": "yesterday"},
    {"op": "d"},
]


@pytest.mark.parametrize("fault", FAULTS, ids=str)
def test_bad_record_costs_only_itself_at_any_position(bank, fault):
    (bad,) = create_transfers([9], **fault)
    valid = create_transfers([1.5, 2, 3.125])
    for records in ([bad, *valid], [bad], [*valid, bad], valid):
        graph = bank.ingest_records(records)
    assert (graph.transfer_count, bank.store.read_problems()) == (9, ())
    assert (bank.read_amounts(), bank.count_skipped()) == ([1.5, 2, 3.125] * 3, 3)
    assert not graph.has_column("transfer_key")


def test_first_record_does_not_determine_the_currency(bank):
    bank.ingest_records(create_transfers([9], currency="USD"))
    bank.ingest_records(create_transfers([1, 2, 3]))
    assert (bank.read_amounts(), bank.store.read_problems()) == ([1, 2, 3], ())


def test_step_number_among_calendar_times_is_skipped(bank):
    bank.ingest_records(create_transfers([1, 2]))
    bank.ingest_records(create_transfers([9], timestamp=5))
    assert (bank.read_amounts(), bank.store.read_problems()) == ([1, 2], ())


def test_many_bad_records_cost_no_valid_one_and_are_reported_while_they_are_the_latest(bank):
    graph = bank.ingest_records(create_transfers([1, "x", "y"] * 100))
    assert graph.transfer_count == 100
    (problem,) = bank.store.read_problems()
    assert "most of the latest records" in problem.message
    assert 'column "amount"' in problem.message
    assert bank.ingest_records(create_transfers([2])).transfer_count == 101
    assert (bank.store.read_problems(), bank.count_skipped()) == ((), 200)


def test_feature_and_version_of_a_record_are_checked(bank):
    order = SourceOrder(version=VersionRule(column="sequence"))
    bank.set_options(features=("balance",), account_updates=True, account_sources={"*": order})
    records = [{"account_id": key, "balance": 1.5, "sequence": key} for key in range(1, 7)]
    records[3]["balance"], records[4]["sequence"] = "unknown", "latest"
    assert bank.ingest_records(records, "accounts").account_count == 4
    assert bank.count_skipped("accounts") == 2


def test_record_returns_at_its_own_position_once_the_options_fit_it(bank):
    labels = [(1, "mule"), (2, 0), (2, "mule"), (3, "mule"), (1, 0)]
    for batch in (labels, [(3, 0)]):
        records = [{"account_id": key, "label": label} for key, label in batch]
        graph = bank.ingest_records(records, "labels")
    assert graph.labels.tolist() == [0, 0, 0]
    bank.set_options(label_values={"mule": 1})
    assert bank.store.ingest(bank.source).labels.tolist() == [0, 1, 0]
    assert (bank.store.read_problems(), bank.count_skipped("labels")) == ((), 0)


def test_keys_can_change_their_case_be_omitted_and_be_added(bank):
    bank.ingest_records([{"src": 1, "amount": 1}, {"dst": 2, "amount": 2, "note": 10**40}])
    bank.ingest_records([{"SRC": 1, "Amount": 3}, {"src": 1, "amount": 4}])
    graph = bank.ingest_records([{"src": 1, "dst": 2, "AMOUNT": 5, "transfer_id": 7}])
    assert (graph.transfer_count, bank.store.read_problems()) == (5, ())
    assert bank.read_amounts() == [1, 2, 3, 4, 5]


def test_decimal_separator_applies_only_to_strings(bank):
    bank.set_options(decimal_separator=",")
    bank.ingest_records(create_transfers([10.23, 1.125]))
    bank.ingest_records(create_transfers([10.125, "1.234,5"]))
    assert bank.read_amounts() == [10.23, 1.125, 10.125, 1234.5]


def test_spool_of_release_0_4_keeps_its_rows_and_heals(bank):
    url = bank.create_url("transfers")
    rows = {"src": ["1", "1"], "dst": ["2", "2"], "amount": ["1", None], "Amount": [None, "2"]}
    with lock_spool(url.spool_directory, str(url)) as spool:
        spool.add_part(pl.DataFrame({"src": ["1"], "dst": ["2"], "amount": ["0.5"]}))
        spool.add_part(pl.DataFrame(rows).with_columns(transfer_id=pl.lit(None, pl.String)))
        spool.record.topic.columns = [*rows, "transfer_id"]
        spool.commit()
    assert bank.ingest_records([{"src": 1, "dst": 2, "amount": 3}]).transfer_count == 4
    assert (bank.read_amounts(), bank.store.read_problems()) == ([0.5, 1, 2, 3], ())


def test_erasure_reaches_malformed_and_deleted_rows(bank):
    bank.set_options(deletions={"status": ("void",)})
    records = create_transfers([1, 2]) + create_transfers([7, "x"], src=3)
    records += create_transfers([8], dst=3, status="void") + create_transfers([9], src=3, dst=1e300)
    bank.ingest_records(records)
    erasure = Erasure(time.time(), compute_node_keys(pl.Series([3])).tobytes(), b"")
    ((directory, url),) = locate_spools(bank.source).items()
    with lock_spool_directory(directory) as spool:
        erased_count, _ = erase_rows(spool, IdReader(url, bank.source), [erasure])
    assert (erased_count, bank.read_amounts(), bank.count_skipped()) == (4, [1, 2], 0)


@pytest.mark.parametrize("first_count", [1, 3, 5])
def test_recreated_topic_is_read_from_its_start(bank, first_count):
    bank.ingest_records(create_transfers([1, 2, 3]), age_seconds=60)
    bank.cluster.recreate_topic("transfers")
    bank.ingest_records(create_transfers(range(4, 4 + first_count)))
    bank.ingest_records(create_transfers(range(4 + first_count, 12)))
    assert bank.read_amounts() == [*range(1, 12)]


def test_topic_with_a_new_record_between_spooled_ones_stays_reported(bank):
    bank.ingest_records(create_transfers([1, 2, 3]), age_seconds=60)
    bank.ingest_records(create_transfers([4]), age_seconds=40)
    bank.cluster.recreate_topic("transfers")
    for amounts, age_seconds in (([2, 9, 3], 50), ([5, 6], 0)):
        with pytest.raises(InputError, match="new record at offset 1, before a spooled one at 2"):
            bank.ingest_records(create_transfers(amounts), age_seconds=age_seconds)
    assert bank.store.get_latest().transfer_count == 4


@pytest.mark.xfail(
    reason="a partition has one offset, so no spooled record after a new one can be skipped",
    raises=AssertionError,
    strict=True,
)
def test_mirror_with_a_new_record_before_a_spooled_one_is_read(bank):
    bank.ingest_records(create_transfers([1, 2, 3]), age_seconds=60)
    bank.ingest_records(create_transfers([4]), age_seconds=40)
    bank.cluster.recreate_topic("transfers")
    for amounts, age_seconds in (([2, 9, 3], 50), ([5, 6], 0)):
        with suppress(InputError):
            bank.ingest_records(create_transfers(amounts), age_seconds=age_seconds)
    transfers = bank.store.get_latest().iter_transfers()
    assert sorted(amount for each in transfers for amount in each.amount) == [1, 2, 3, 4, 5, 6, 9]


def test_topics_whose_brokers_are_a_parameter_have_separate_spools(bank):
    with closing(MockCluster()) as other:
        urls = []
        for amount, cluster in enumerate((bank.cluster, other)):
            cluster.send_records("transfers", create_transfers([amount]))
            url = f"kafka://{bank.cluster.address}/transfers?bootstrap.servers={cluster.address}"
            urls.append(parse_url(url, bank.directory / "spool"))
        bank.set_options(transfers=tuple(urls))
        assert bank.read_amounts() == [0, 1]


def test_inspection_has_the_spooled_rows_and_the_deleted_offsets(bank):
    bank.ingest_records(create_transfers([1, 2]))
    for amounts in ([3, 4, 5], [6]):
        bank.cluster.send_records("transfers", create_transfers(amounts))
    bank.cluster.delete_records("transfers", 5)
    files = {path: path.read_bytes() for path in bank.directory.glob("spool/*/*")}
    inspection = inspect_source(bank.source)
    assert inspection.transfer_count == 3
    assert [name.split(" of ")[0] for name in inspection.skipped_files] == ["3 offsets"]
    assert files == {path: path.read_bytes() for path in bank.directory.glob("spool/*/*")}


def test_topic_is_read_without_a_right_on_any_group(bank):
    bank.cluster.refuse_requests(
        FIND_COORDINATOR_API_KEY, KafkaError.GROUP_AUTHORIZATION_FAILED, 999
    )
    for amount in (1, 2):
        assert bank.ingest_records(create_transfers([amount])).transfer_count == amount


def test_accounts_gain_a_feature_once_records_have_it(bank):
    bank.set_options(features=("age",), account_updates=True)
    bank.ingest_records([{"account_id": key, "age": 30} for key in (1, 2)], "accounts")
    bank.set_options(features=("age", "balance"))
    graph = bank.ingest_records(
        [{"account_id": k, "age": 30, "balance": k} for k in (1, 2)], "accounts"
    )
    assert (graph.features.tolist(), bank.store.read_problems()) == ([[30, 1], [30, 2]], ())


def test_writers_of_unix_times_and_of_dates_can_share_a_part(bank):
    times = ["2026-01-01T00:00:00", 1_767_225_601, 1_767_225_602_000, "2026-01-01 00:00:03", "soon"]
    graph = bank.ingest_records([create_transfers([1], timestamp=each)[0] for each in times])
    (transfers,) = graph.iter_transfers()
    assert (transfers.timestamp - 1_767_225_600).tolist() == [0, 1, 2, 3]


def test_ambiguous_record_costs_only_itself_until_a_later_one_decides(bank):
    assert bank.ingest_records(create_transfers(["1,250", "2,125", 3])).transfer_count == 1
    bank.ingest_records(create_transfers(["4,5"]))
    assert (bank.read_amounts(), bank.store.read_problems()) == ([1.25, 2.125, 3, 4.5], ())


@pytest.mark.parametrize(
    "member",
    [b'"*": 1', b'"^a.*$": "x"', b'"": [1e999]', b'"\\u0000": "\\ud800"', b'"n": ' + b"9" * 5000]
    + [b'"n": ' + b"[" * depth + b"]" * depth for depth in (900, 960, 9999)],
    ids=lambda member: f"{member[:12]} {len(member)}",
)
def test_unused_key_of_any_name_and_value_costs_no_other_record(bank, member):
    records = [b'{"src": 1, "dst": 2, "amount": 9, %b}' % member, b'{"src": 1, "amount": "x"}']
    bank.ingest_records([*records, {"src": 1, "dst": 2, "amount": 1}])
    assert bank.read_amounts() == [9, 1][bank.count_skipped() - 1 :]


def test_bad_control_total_costs_only_itself(bank):
    period = {"period_start": "2026-01-01", "period_end": "2026-01-02"}
    bank.cluster.send_records("totals", [period | {"row_count": count} for count in (5, -1, 6)])
    bank.set_options(control_totals=bank.create_url("totals"))
    totals = ControlTotalsReader().read_totals(bank.source.control_totals, bank.source)
    assert totals["row_count"].to_list() == [5, 6]


def test_topic_that_is_recreated_after_the_upgrade_from_0_4_is_recognized(bank):
    bank.ingest_records(create_transfers([1, 2]), age_seconds=60)
    (directory,) = locate_spools(bank.source)
    with lock_spool_directory(directory) as spool:
        spool.record.topic.last_records = {}
        spool.commit()
    assert bank.read_amounts() == [1, 2]
    bank.cluster.recreate_topic("transfers")
    assert bank.ingest_records(create_transfers([3, 4, 5])).transfer_count == 5


def test_renamed_key_is_reported_until_it_is_ignored(bank):
    bank.ingest_records([{"src": 1, "dst": 2, "amount": 5}] * 20)
    assert bank.ingest_records([{"src": 1, "dst": 2, "value": 5}] * 20).transfer_count == 40
    (problem,) = bank.store.read_problems()
    assert '20 have "value" in place of "amount"' in problem.message
    bank.set_options(ignore=("Value",))
    bank.store.ingest(bank.source)
    assert bank.store.read_problems() == ()


@pytest.mark.parametrize(("table", "name"), [("labels", "label"), ("accounts", "age")])
def test_renamed_key_of_accounts_is_reported_until_it_returns(bank, table, name):
    bank.set_options(features=("age",) * (table == "accounts"), account_updates=True)
    for key, is_reported in ((name, False), ("other", True), (name, False)):
        bank.ingest_records([{"account_id": 1 + n % 3, key: n % 2} for n in range(20)], table)
        assert ["in place of" in each.message for each in bank.store.read_problems()] == (
            [True] * is_reported
        )


def test_mirror_with_other_offsets_is_read_after_the_spooled_records(bank):
    bank.ingest_records(create_transfers([1, 2, 3]), age_seconds=60)
    bank.cluster.recreate_topic("transfers")
    bank.cluster.send_records("transfers", create_transfers([2, 3]), age_seconds=90)
    bank.ingest_records(create_transfers([4]))
    assert bank.read_amounts() == [1, 2, 3, 4]


@pytest.mark.xfail(reason="release 0.4 spooled numbers as text", raises=AssertionError, strict=True)
def test_decimal_comma_spares_the_numbers_that_release_0_4_has_spooled(bank):
    bank.set_options(decimal_separator=",")
    url = bank.create_url("transfers")
    with lock_spool(url.spool_directory, str(url)) as spool:
        spool.add_part(pl.DataFrame({"src": ["1"], "dst": ["2"], "amount": ["1.125"]}))
        spool.commit()
    bank.ingest_records([{"src": 1, "dst": 2, "amount": 3}])
    assert bank.read_amounts() == [1.125, 3]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_damaged_part_is_read_again_from_the_topic(bank, is_deleted):
    for amounts in ([1, 2], [4, 5]):
        bank.cluster.send_records("transfers", [*create_transfers(amounts[:1]), b"["], partition=1)
        bank.ingest_records(create_transfers(amounts[1:]))
    path = min(bank.directory.glob("spool/*/part-*"))
    expected_rows = pl.read_parquet(path)
    path.write_bytes(b"damage")
    if is_deleted:
        bank.cluster.delete_records("transfers", 1)
    assert bank.ingest_records(create_transfers([6])).transfer_count == 5
    assert len(bank.store.read_problems()) == is_deleted
    assert is_deleted or pl.read_parquet(path).equals(expected_rows)


@pytest.mark.xfail(
    reason="a damaged part is an input problem until it expires", raises=AssertionError, strict=True
)
def test_damaged_part_that_the_topic_has_deleted_leaves_no_lasting_input_problem(bank):
    for amount in (1, 2):
        bank.ingest_records(create_transfers([amount]))
    min(bank.directory.glob("spool/*/part-*")).write_bytes(b"damage")
    bank.cluster.delete_records("transfers", 1)
    for amount in (3, 4, 5):
        bank.ingest_records(create_transfers([amount]))
    assert bank.store.read_problems() == ()  # `/readyz` fails while there is one.


@pytest.mark.parametrize("seed", range(6))
def test_lagging_mirror_or_truncated_topic_gives_each_record_once(bank, seed):
    rng, start_time = random.Random(seed), int(1000 * time.time()) - 100_000
    records = [(rng.randrange(2), rng.randrange(4), start_time + 10 * n) for n in range(24)]

    def ingest_range(start, stop):
        for partition, amount, timestamp in records[start:stop]:
            value = json.dumps(create_transfers([amount + 10 * partition])[0])
            producer.produce("transfers", value, partition=partition, timestamp=timestamp)
        assert producer.flush(30) == 0
        bank.ingest_records([])

    producer = Producer({"bootstrap.servers": bank.cluster.address, "log_level": 0})
    ingest_range(0, 16)
    bank.cluster.recreate_topic("transfers")
    producer = Producer({"bootstrap.servers": bank.cluster.address, "log_level": 0})
    ingest_range(rng.randrange(1, 6), lag := rng.randrange(8, 14))
    ingest_range(16 if seed % 2 else lag, 20)
    ingest_range(20, 24)
    assert bank.read_amounts() == [amount + 10 * partition for partition, amount, _ in records]


def test_mirror_repeats_no_expired_record(bank):
    url, ages = bank.create_url("transfers", "&window_seconds=4000"), [9000, 3000, 60]
    bank.set_options(transfers=url)
    for amount in range(3):
        bank.cluster.send_records("transfers", create_transfers([amount]), age_seconds=ages[amount])
        bank.read_amounts()
    bank.cluster.recreate_topic("transfers")
    for amount, age_seconds in enumerate([9030, 3030, 90, 0]):
        bank.cluster.send_records("transfers", create_transfers([amount]), age_seconds=age_seconds)
    assert bank.read_amounts() == [1, 2, 3]


@pytest.mark.parametrize("setting", ["columns", "early columns", "renamed_keys"])
def test_values_of_a_renamed_key_are_read_once_the_settings_have_it(bank, setting):
    bank.ingest_records([{"src": 1, "dst": 2, "amount": 1}] * 20)
    if setting == "early columns":
        bank.set_options(columns={"amount": "value"})
    bank.ingest_records([{"src": 1, "amount": 2.5}, *[{"src": 1, "Value": "3"}] * 20])
    bank.ingest_records([{"src": 1, "dst": 2, "value": 4}] * 20)
    if setting == "renamed_keys":
        assert "renamed_keys=value:amount" in bank.store.read_problems()[0].message
        bank.set_options(transfers=bank.create_url("transfers", "&renamed_keys=value:amount"))
    else:
        bank.set_options(columns={"amount": "value"})
    (transfers,) = (bank.store.ingest(bank.source) or bank.store.get_latest()).iter_transfers()
    assert transfers.amount.tolist() == [1] * 20 + [2.5] + [3] * 20 + [4] * 20
    assert bank.store.read_problems() == ()


def test_values_of_a_renamed_feature_are_read(bank):
    bank.set_options(features=("age",), account_updates=True)
    for key, name in enumerate(("age", "years")):
        bank.ingest_records([{"account_id": key + 1, name: 30 + key}], "accounts")
    bank.set_options(accounts=bank.create_url("accounts", "&renamed_keys=years:age"))
    assert bank.store.ingest(bank.source).features.tolist() == [[30], [31]]


def test_earlier_key_with_another_meaning_fills_no_empty_value(bank):
    bank.ingest_records([{"src": 1, "dst": 2, "amount": 1, "euros": 2}, {"src": 1, "amount": 3}])
    bank.set_options(columns={"amount": "euros"})
    (transfers,) = bank.store.ingest(bank.source).iter_transfers()
    assert str(transfers.amount.tolist()) == "[2.0, nan]"


def test_feature_is_missing_while_its_invalid_values_would_cost_accounts(bank):
    ages = ["30", "unknown", "40", "unknown", "50"]
    records = [{"account_id": i, "balance": 1.5, "age": age} for i, age in enumerate(ages)]
    bank.set_options(features=("balance",), account_updates=True)
    graph, readiness = bank.ingest_records(records, "accounts"), ModelReadiness(bank.directory)
    model = ModelSpec(feature_names=("balance", "age"))
    problem = readiness.find_model_problem(model, bank.source, graph)
    assert "2 accounts would be lost" in problem
    assert "unknown" in problem
    graph = bank.ingest_records([records[i] | {"age": "60"} for i in (1, 3)], "accounts")
    assert readiness.find_model_problem(model, bank.source, graph) is None


def test_redelivery_of_most_labels_is_no_conflict(bank):
    pl.DataFrame({"account_id": range(50)}).write_parquet(bank.directory / "accounts")
    for count in (50, 45):
        graph = bank.ingest_records([{"account_id": i, "label": 1} for i in range(count)], "labels")
    assert (graph.labels.tolist(), bank.store.read_problems()) == ([1] * 50, ())


def test_record_after_the_change_of_columns_shows_the_other_meaning_too(bank):
    bank.ingest_records([{"src": 1, "dst": 2, "amount": 3}])
    bank.set_options(columns={"amount": "euros"})
    assert bank.read_amounts() == [3]
    graph = bank.ingest_records([{"src": 1, "dst": 2, "amount": 1, "euros": 2}])
    assert str([x for each in graph.iter_transfers() for x in each.amount.tolist()]) == "[nan, 2.0]"


@pytest.mark.parametrize("value", [2, "2.00"])
def test_equal_numbers_of_different_types_keep_the_earlier_key(bank, value):
    bank.ingest_records(create_transfers([1.5]) + create_transfers([2], value=value))
    bank.set_options(columns={"amount": "value"})
    assert bank.read_amounts() == [1.5, 2]


def test_whole_number_equals_its_text_with_decimals_in_a_new_part(bank):
    bank.ingest_records(create_transfers([1.5]))
    bank.set_options(columns={"amount": "value"})
    assert bank.read_amounts() == [1.5]
    bank.cluster.send_records("transfers", create_transfers([20], value="20.00"))
    assert bank.read_amounts() == [1.5, 20]


def test_older_record_right_after_the_deleted_ones_continues_the_log(bank):
    bank.ingest_records(create_transfers([1, 2]))
    # Like a part of release 0.4, a damaged one cannot be compared with another log.
    min(bank.directory.glob("spool/*/part-*")).write_bytes(b"damage")
    bank.cluster.delete_records("transfers", 2)
    bank.cluster.send_records("transfers", create_transfers([3]), age_seconds=60)
    assert bank.ingest_records(create_transfers([4])).transfer_count == 4
    assert len(bank.store.read_problems()) == 1


@pytest.mark.parametrize("future_count", [0, 1, 12])
def test_records_of_several_partitions_are_spooled_by_time_across_parts(
    bank, monkeypatch, future_count
):
    for name in ("kafka._PART_RECORD_COUNT", "kafka_log._POLL_RECORD_COUNT"):
        monkeypatch.setattr(f"fedspectra.tables.sources.{name}", 10)
    now, amounts = time.time(), range(180)
    for start in amounts[::15]:
        records = create_transfers(amounts[start : start + 15])
        count, partition = future_count * (start == 15), start // 15 % 3
        if count:
            bank.cluster.send_records("transfers", records[:count], partition, -86_400, now)
        bank.cluster.send_records("transfers", records[count:], partition, 200 - start, now)
    bank.ingest_records([])
    assert bank.read_amounts() == [*amounts]
    assert len([*bank.directory.glob("spool/*/part-*")]) > 1


LATER_RECORDS_INHERIT_THE_TIME = pytest.mark.xfail(
    reason="a timestamp that is too late but has passed looks like a valid one before late records",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    "age_seconds", [90, -86_400, 10**9, pytest.param(10, marks=LATER_RECORDS_INHERIT_THE_TIME)]
)
def test_time_of_an_unrelated_record_reverts_no_label(bank, age_seconds):
    now = time.time()
    bank.cluster.send_records("labels", [{"account_id": 2, "label": 1}], 0, age_seconds, now)
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 1}], 0, 60, now)
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 0}], 1, 30, now)
    assert bank.ingest_records([], "labels").labels[0] == 0


@pytest.mark.parametrize("age_seconds", [30, -86_400])
def test_time_far_in_the_past_reverts_no_label(bank, age_seconds):
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 1}], 1, 600)
    bank.cluster.send_records("labels", [{"account_id": 2, "label": 1}], 0, 900)
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 0}], 0, age_seconds)
    bank.cluster.send_records("labels", [{"account_id": 3, "label": 1}], 0, 10**9)
    assert bank.ingest_records([], "labels").labels[0] == 0


@pytest.mark.xfail(
    reason="a future timestamp is replaced by its successor's, which can be far too early",
    raises=AssertionError,
    strict=True,
)
def test_time_far_in_the_past_after_only_future_ones_reverts_no_label(bank):
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 1}], 1, 7200)
    bank.cluster.send_records("labels", [{"account_id": 1, "label": 0}], 0, -3600)
    bank.cluster.send_records("labels", [{"account_id": 2, "label": 1}], 0, 30 * 86_400)
    assert bank.ingest_records([], "labels").labels[0] == 0


def test_time_far_in_the_past_expires_no_record_with_a_future_time(bank):
    bank.set_options(transfers=bank.create_url("transfers", "&window_seconds=86400"))
    bank.cluster.send_records("transfers", create_transfers([1]), 0, -3600)
    bank.cluster.send_records("transfers", create_transfers([2]), 0, 30 * 86_400)
    assert bank.read_amounts() == [1, 2]
    bank.cluster.send_records("transfers", create_transfers([3]), 0, -3600)
    assert bank.read_amounts() == [1, 2, 3]


@pytest.mark.parametrize("age_days", [0, 30])
def test_restored_record_with_a_future_time_stays_for_a_window(bank, age_days):
    bank.set_options(transfers=bank.create_url("transfers", "&window_seconds=86400"))
    bank.cluster.send_records("transfers", create_transfers([1]), 0, -3600)
    bank.cluster.send_records("transfers", create_transfers([2]), 0, 86_400 * age_days)
    bank.read_amounts()
    (directory,) = (path.parent for path in bank.directory.glob("spool/*/spool.json"))
    backup_directory = directory.rename(bank.directory / "backup")
    bank.cluster.send_records("transfers", create_transfers([3]), 0)
    bank.cluster.delete_records("transfers", 2)
    bank.read_amounts()
    merge_spools(Spool(directory), Spool(backup_directory))
    bank.cluster.send_records("transfers", create_transfers([4]), 0)
    assert bank.read_amounts() == [1, 2, 3, 4]


@pytest.mark.xfail(
    reason="a record with a future timestamp can be a current one, so it stays for a window",
    raises=AssertionError,
    strict=True,
)
def test_time_in_the_future_does_not_block_the_expiry(bank):
    def send_transfer(amount, age_days):
        bank.cluster.send_records("transfers", create_transfers([amount]), 0, 86_400 * age_days)

    bank.set_options(transfers=bank.create_url("transfers", "&window_seconds=86400"))
    send_transfer(1, -100)
    send_transfer(2, 30)
    assert bank.read_amounts() == [1, 2]
    send_transfer(3, 0)
    assert bank.read_amounts() == [3]


def test_repeated_value_right_after_the_deleted_records_is_a_new_record(bank):
    bank.ingest_records(create_transfers([1]), age_seconds=90)
    bank.ingest_records(create_transfers([2]), age_seconds=30)
    bank.cluster.delete_records("transfers", 2)
    bank.ingest_records(create_transfers([1]), age_seconds=60)
    assert sorted(bank.read_amounts()) == [1, 1, 2]


@pytest.mark.parametrize("start_offset", [3, 4, 5])
def test_mirror_that_starts_after_the_last_read_offset_repeats_no_record(bank, start_offset):
    bank.ingest_records(create_transfers([1, 2, 3]), age_seconds=60)
    bank.cluster.recreate_topic("transfers")
    bank.cluster.send_records("transfers", create_transfers([1] * start_offset), age_seconds=90)
    bank.cluster.delete_records("transfers", start_offset)
    bank.cluster.send_records("transfers", create_transfers([2, 3]), age_seconds=90)
    bank.ingest_records(create_transfers([4]))
    assert bank.read_amounts() == [1, 2, 3, 4]


def test_adjacent_mirror_that_starts_with_an_unknown_record_repeats_none(bank):
    now = time.time()
    bank.ingest_records(create_transfers([2, 3]), age_seconds=60, now=now)
    bank.cluster.recreate_topic("transfers")
    bank.cluster.send_records("transfers", create_transfers([1, 1]), age_seconds=90)
    bank.cluster.delete_records("transfers", 2)
    bank.cluster.send_records("transfers", create_transfers([1]), age_seconds=90)
    bank.cluster.send_records("transfers", create_transfers([2, 3]), age_seconds=60, now=now)
    bank.ingest_records(create_transfers([4]))
    assert bank.read_amounts() == [2, 3, 4]


@pytest.mark.xfail(
    reason="until it has the last read record, the mirror equals the same log after its retention",
    raises=AssertionError,
    strict=True,
)
def test_lagging_adjacent_mirror_that_starts_with_an_unknown_record_repeats_none(bank):
    now = time.time()
    bank.ingest_records(create_transfers([2, 3]), age_seconds=60, now=now)
    bank.cluster.recreate_topic("transfers")
    bank.cluster.send_records("transfers", create_transfers([1, 1]), age_seconds=90)
    bank.cluster.delete_records("transfers", 2)
    bank.cluster.send_records("transfers", create_transfers([1]), age_seconds=90)
    for amount in (2, 3):
        bank.ingest_records(create_transfers([amount]), age_seconds=60, now=now)
    bank.ingest_records(create_transfers([4]))
    assert [amount for amount in bank.read_amounts() if amount != 1] == [2, 3, 4]


@pytest.mark.parametrize(
    "amounts",
    [
        pytest.param([3, 4, None, 5], id="lower offsets"),
        pytest.param([0, 1, None, 2, 3, 4, 5], id="higher offsets"),
        pytest.param([1, 2, None, 4, 5], id="compacted"),
        pytest.param(
            [2, 4, None, 5],
            id="lower offsets and compacted",
            marks=pytest.mark.xfail(
                reason="without the last read record, the mirror counts as the compacted log",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_log_with_a_gap_at_the_last_read_offset_gives_each_record_once(bank, monkeypatch, amounts):
    class CompactedConsumer(Consumer):
        """The mock cluster has neither compaction nor transaction markers."""

        def consume(self, *arguments):
            return [each for each in super().consume(*arguments) if each.value() != b"gap"]

    def send_amounts(amounts):
        for amount in amounts:
            records = [b"gap"] if amount is None else create_transfers([amount])
            bank.cluster.send_records("transfers", records, 0, 60 - (amount or 0), now)

    now = time.time()
    monkeypatch.setattr("fedspectra.tables.sources.kafka.Consumer", CompactedConsumer)
    send_amounts([1, 2, 3])
    bank.ingest_records([])
    bank.cluster.recreate_topic("transfers")
    send_amounts(amounts)
    bank.ingest_records([])
    assert bank.read_amounts() == sorted({1, 2, 3, *filter(None, amounts)})


@pytest.mark.parametrize("text", ["20.50", "20.5", "020.500", "EUR 20.50", "20,5", 20.5])
def test_equal_amounts_in_two_texts_keep_the_earlier_key(bank, text):
    bank.ingest_records(create_transfers([1.5]))
    bank.set_options(columns={"amount": "value"})
    assert bank.read_amounts() == [1.5]
    bank.cluster.send_records("transfers", create_transfers([text], value="20.50"))
    assert bank.read_amounts() == [1.5, 20.5]
