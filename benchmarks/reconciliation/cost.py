"""The time and the traffic of reconciliation at the largest bank."""

import time
from itertools import pairwise
from types import SimpleNamespace

import msgspec
import numpy as np
import polars as pl

from benchmarks.matching import hub
from benchmarks.matching.network import MatchingNetwork
from benchmarks.matching.replay import START_ROUND_COUNT
from benchmarks.reconciliation.traffic import ITEM_BYTES, MailboxTraffic
from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.graph.transfers import TransferPart, Transfers
from fedspectra.matching.parameters import PARAMETERS
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import Item, MailboxCursor, MailboxRequest
from fedspectra.reconciliation.counting import RowCounter
from fedspectra.reconciliation.timeline import build_timeline

HUB_ROW_COUNT = 20_000


def measure_exchange(bank_count: int, is_matching: bool) -> dict:
    """Measure a bank that has rows with every other in every round, and is a reference of each."""
    rows = {peer: hub.create_rows(peer, HUB_ROW_COUNT / 400) for peer in range(1, bank_count)}
    series = {f"peer{peer}": hub.create_series(peer, each) for peer, each in rows.items()}
    series["hub"] = hub.create_series(0, pl.concat(rows.values()).sort("step"))
    network, timelines = MatchingNetwork(series, PARAMETERS if is_matching else None), {}
    for step in range(hub.STEP_COUNT + 1):
        graphs = {name: each.get_snapshot(step) for name, each in series.items()}
        timelines = {key: build_timeline(each, timelines.get(key)) for key, each in graphs.items()}
        evidence = network.run_round(step, graphs, {}, timelines=timelines)["hub"]
    scores = evidence["reconciliation"].intervals[0].scores.values()
    assert not any(score.deviation for score in scores), f"the healthy hub has the scores {scores}"
    sizes, seconds = network.request_bytes["hub"], network.cpu_seconds["hub"]
    return {
        "start_bytes": sum(sizes[:START_ROUND_COUNT]),
        "start_cpu_seconds": round(sum(seconds[:START_ROUND_COUNT]), 2),
        "max_round_bytes": max(sizes[START_ROUND_COUNT:]),
        "max_round_cpu_seconds": round(max(seconds[START_ROUND_COUNT:]), 3),
    }


def measure_mailbox(bank_count: int) -> dict:
    """Measure the replica's own work for a round of `MailboxTraffic`, without HTTP."""
    traffic, mailbox = MailboxTraffic(bank_count), Mailbox()
    names = [f"bank-{index:05}" for index in range(bank_count)]
    enrollments, cursors = (
        dict.fromkeys(names, Enrollment(1, "")),
        dict.fromkeys(names, MailboxCursor()),
    )
    decoder, result = msgspec.msgpack.Decoder(MailboxRequest), {}
    for round_number, label in enumerate(("start", "", "", "round")):
        seconds = byte_count = item_count = 0
        for index, name in enumerate(names):
            recipients = traffic.list_recipients(index, round_number) if round_number else ()
            items = [Item(names[each], bytes(ITEM_BYTES)) for each in recipients]
            body = msgspec.msgpack.encode(
                MailboxRequest(cursor=cursors[name], items=items, reads="prompt")
            )
            started_at = time.process_time()
            reply = mailbox.handle_request(name, decoder.decode(body), enrollments, 0)
            byte_count += len(body) + len(msgspec.msgpack.encode(reply))
            seconds += time.process_time() - started_at
            cursors[name], item_count = reply.cursor, item_count + len(items)
        if label:
            result[label] = {
                "items": item_count,
                "bytes": byte_count,
                "cpu_seconds": round(seconds, 2),
            }
    return result


def measure_counting(row_count: int, member_count: int = 10_000) -> dict:
    """Count 28 days of `row_count` rows. Only the four counted columns are allocated."""
    rng, end_time = np.random.default_rng(0), 20_000 * 86_400.0
    codes = [f"B{index}" for index in range(member_count)]
    others, is_debit = rng.integers(member_count, size=10**6), rng.random(10**6) < 0.5
    columns = {
        "timestamp": np.linspace(end_time - 28 * 86_400, end_time, row_count),
        "src_bank": np.resize((others * ~is_debit).astype(np.uint16), row_count),
        "dst_bank": np.resize((others * is_debit).astype(np.uint16), row_count),
        "channel": np.resize(rng.integers(1, 3, 10**6, np.uint8), row_count),
    }
    bounds = np.linspace(0, row_count, 28 * 288 + 1).astype(int).tolist()
    parts = tuple(TransferPart("", str(start), start, stop) for start, stop in pairwise(bounds))
    graph = SimpleNamespace(
        transfer_parts=parts[:-1],
        new_row_start=parts[-1].start,
        snapshot=1,
        snapshot_row_count=parts[-1].start,
        time_kind="instant",
        node_keys=np.zeros(1, np.uint64),
        bank_codes=codes,
        has_column=columns.__contains__,
        slice_transfers=lambda start, stop, names: Transfers(
            np.arange(start, stop, dtype=np.uint32),
            *np.zeros((2, stop - start), np.uint32),
            **{name: columns[name][start:stop] for name in names if name in columns},
        ),
    )
    counter, timeline, seconds = RowCounter(), None, {}
    for name in ("after_start", "round"):
        started_at = time.perf_counter()
        timeline = build_timeline(graph, timeline)
        counter.count_rows(graph, timeline, [None, *codes[1:]])
        seconds[name] = round(time.perf_counter() - started_at, 3)
        graph.transfer_parts, graph.snapshot_row_count = parts, row_count
    return {"row_count": row_count, "seconds": seconds}
