"""Promise 3: each accepted update counts in exactly one round, and in that round's model."""

import itertools
import json
from collections import Counter
from collections.abc import Iterator

import numpy as np

from tests.faults.checker.record import Record, flatten_tensors
from tests.faults.history import Exchange

FINAL_REJECTIONS = ("invalid", "too_large", "stale", "conflict")
"""Any other refusal, like a timeout, says nothing about the other attempts with the same bytes."""
FLOAT32_EPSILON = 2.0**-23


def check_uniqueness(record: Record) -> Iterator[str]:
    rounds: dict[tuple[str, int], int] = {}
    for manifest in record.iter_manifests():
        version, limit = manifest["version"], manifest["policy"]["rounds"]["staleness_limit"]
        for client, count in Counter(e["client_id"] for e in manifest["contributors"]).items():
            if count > 1:
                yield f"version {version} has {count} updates of {client}"
        for entry in manifest["contributors"]:
            key = entry["client_id"], entry["base_version"]
            if rounds.setdefault(key, version) != version:
                yield f"update {key} counts in versions {rounds[key]} and {version}"
            if not 0 <= manifest["round"] - 1 - record.get_round(entry["base_version"]) <= limit:
                yield f"update {key} counts in version {version}; staleness_limit is {limit}"
            if record.is_lost(entry["base_version"]):
                yield f"version {version} counts update {key}, whose base a restore had dropped"
            submission = record.submissions.get(entry["update_digest"])
            if submission is None or submission.client != entry["client_id"]:
                yield f"version {version} counts update {key}, whose bytes the client never sent"
            for rollback in itertools.filterfalse(record.is_lost, record.rollbacks):
                # Only an update that the open round had accepted outlasts a rollback.
                if entry["base_version"] < rollback <= version and (
                    manifest["round"] != record.get_round(rollback) + 1
                    or (submission and submission.time > record.first_seen_at[rollback])
                ):
                    yield f"update {key} was accepted after the rollback in version {rollback}"


def check_receipts(record: Record) -> Iterator[str]:
    """Each receipt, rejection and reported weight agrees with the manifests."""
    counted = {
        entry["update_digest"]: (manifest["round"], entry["weight"])
        for manifest in record.iter_manifests()
        for entry in manifest["contributors"]
    }
    open_round = record.get_round(record.versions[-1]) + 1
    receipts: dict[str, dict] = {}
    final_rounds = [
        record.read_json(each.reply)["round"]
        for each in record.exchanges
        if (each.path, each.status) == ("/v1/status", 200) and each.start >= record.final_read.time
    ]
    for exchange in record.exchanges:
        if exchange.model and (entry := _read_kept_entry(record, exchange)):
            _, weight = counted.get(entry["update_digest"], (None, None))
            if (entry["client_id"], entry["weight"]) != (exchange.client, weight):
                yield f"{exchange.client} was sent an entry of {entry['update_id']} in no manifest"
        if exchange.path != "/v1/updates":
            continue
        reply = record.read_json(exchange.reply)
        if record.is_lost_round(reply.get("round") or 0, exchange.start):
            continue
        counted_round, _ = counted.get(exchange.request, (None, None))
        if exchange.status != 200:
            if reply["code"] in FINAL_REJECTIONS and counted_round is not None:
                yield f"round {counted_round} counts an update that was refused with {reply}"
            continue
        if (reply["client_id"], reply["update_digest"]) != (exchange.client, exchange.request):
            yield f"{exchange.client} sent {exchange.request} and received {reply}"
        if (first := receipts.setdefault(reply["update_id"], reply)) != reply:
            yield f"update {reply['update_id']} has two receipts: {first} and {reply}"
        is_in_open_round = (reply["round"], counted_round) == (open_round, None) and all(
            exchange.client in each["reported_clients"]
            for each in final_rounds
            if each["number"] == open_round and exchange.end < record.final_read.time
        )
        if counted_round != reply["round"] and not is_in_open_round:
            yield f"the receipt {reply} was issued, but the update counts in round {counted_round}"


def _read_kept_entry(record: Record, download: Exchange) -> dict | None:
    """Return the bank's entry in a download, unless a restore has dropped that version."""
    notice = record.read_json(download.reply)
    version = json.loads(notice["signed_header"]["header"])["version"]
    return None if record.is_lost(version) else notice["entry"]


def check_models(record: Record) -> Iterator[str]:
    """Each model is its parent plus the weighted sum of the payloads that the clients sent."""

    def read_model(version: int) -> np.ndarray:
        return flatten_tensors(record.read_tensors(record.digests[version, "model"]))

    for parent_version, version in itertools.pairwise(record.versions):
        parent, model = read_model(parent_version), read_model(version)
        # A rollback clears the momentum, and a restore or a new policy keeps it.
        if parent_version == 0 or parent_version in record.rollbacks:
            momentum, momentum_error = np.zeros_like(parent), np.zeros_like(parent)
        if record.get_origin(version) != "training":
            continue
        manifest = record.read_json(record.digests[version, "manifest"])
        training = manifest["policy"]["training"]
        momentum *= training["server_momentum"]
        for entry in manifest["contributors"]:
            if entry["update_digest"] in record.submissions:
                delta = flatten_tensors(record.read_payload(entry["update_digest"]).tensors)
                momentum += entry["weight"] * entry["clip_factor"] * delta
        expected = parent + training["server_learning_rate"] * momentum
        # The model and the momentum are stored as float32, which is the only permitted error.
        momentum_error = training["server_momentum"] * momentum_error
        momentum_error += FLOAT32_EPSILON * np.abs(momentum)
        tolerance = FLOAT32_EPSILON * np.abs(expected) + 1e-15
        tolerance += training["server_learning_rate"] * momentum_error
        if not (np.abs(model - expected) <= tolerance).all():
            yield (
                f"the model of version {version} differs from its recomputation by "
                f"{np.abs(model - expected).max():g}"
            )
        if not training["server_momentum"]:
            momentum[:] = 0
