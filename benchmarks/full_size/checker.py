"""Checks the banks' events and the replicas' record against the promises."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from benchmarks.full_size.events import select_events
from benchmarks.full_size.plan import get_bank_id
from benchmarks.full_size.results import Results
from fedspectra.protocol.policy import MIN_QUORUM_PERCENT


def list_violations(results: Results) -> list[str]:
    """Return one line per violation, which starts with the name of its check."""
    checks = {
        "versions": _check_versions,
        "bytes": _check_bytes,
        "receipts": _check_receipts,
        "quorum": _check_quorum,
        "deadline": _check_deadlines,
        "exits": _check_exits,
        "completeness": _check_completeness,
    }
    return [f"{name}: {each}" for name, check in checks.items() for each in check(results)]


def _check_versions(results: Results) -> Iterator[str]:
    for parent, child in itertools.pairwise(results.versions):
        version = child["header"]["version"]
        if version <= parent["header"]["version"]:
            yield f"version {version} follows version {parent['header']['version']}"
        if child["header"]["parent_header_digest"] != parent["digest"]:
            yield f"version {version} names another parent"
    for bank_id, events in results.banks.items():
        observed = (each["version"] for each in select_events(events, "observation"))
        for earlier, later in itertools.pairwise(observed):
            if later < earlier:
                yield f"{bank_id} received version {later} after {earlier}"
    for each in select_events(results.record, "verify"):
        if each["status"]:
            yield f"verify failed: {each['output'][-500:]}"


def _check_bytes(results: Results) -> Iterator[str]:
    expected = {
        each["header"]["version"]: {
            "header": each["digest"],
            "manifest": each["header"]["manifest_digest"],
            "model": each["header"]["model_digest"],
        }
        for each in results.versions
    }
    copies = [(each["replica"], each) for each in select_events(results.record, "copy")]
    for bank_id, events in results.banks.items():
        copies += [(bank_id, each) for each in select_events(events, "download")]
    for holder, copy in copies:
        if (digests := expected.get(copy["version"])) is None:
            yield f"{holder} has version {copy['version']}, which the record lacks"
        elif different := [key for key, value in digests.items() if copy.get(key, value) != value]:
            yield f"{holder} has another {' and '.join(different)} of version {copy['version']}"


def _check_receipts(results: Results) -> Iterator[str]:
    counted = defaultdict(list)
    for manifest in results.manifests:
        for each in manifest["contributors"]:
            counted[each["update_id"]].append((manifest["round"], each["update_digest"]))
    for update_id, entries in counted.items():
        if len(entries) > 1:
            yield f"{update_id} counts in the rounds {[number for number, _ in entries]}"
    last_round = results.versions[-1]["header"]["round"]
    for events in results.banks.values():
        for each in select_events(events, "receipt"):
            if "error" in each:
                continue
            if not each["is_own"]:
                yield f"the receipt of {each['update_id']} names other bytes"
            entries = counted.get(each["update_id"], [])
            is_pending = each["round"] == last_round + 1 and not entries
            if not is_pending and (each["round"], each["digest"]) not in entries:
                yield f"round {each['round']} lacks {each['update_id']}, which has its receipt"
    produced = {
        f"{bank_id}:{each['base']}"
        for bank_id, events in results.banks.items()
        for each in select_events(events, "update")
    }
    for update_id in sorted(counted.keys() - produced):
        yield f"{update_id} counts, but no client has produced it"


def _check_quorum(results: Results) -> Iterator[str]:
    """The enrolled accounts are those of the plan, so a bank that never enrolled is missing."""
    counts = {get_bank_id(bank): n for bank, n in enumerate(results.plan.account_counts.tolist())}
    for manifest in results.manifests:
        reported = sum(map(counts.get, {each["client_id"] for each in manifest["contributors"]}))
        if 100 * reported < MIN_QUORUM_PERCENT * sum(counts.values()):
            yield f"round {manifest['round']} has {reported} of {sum(counts.values())} accounts"


def _check_deadlines(results: Results) -> Iterator[str]:
    """The first round is exempt, because it includes the banks' set-up."""
    for manifest in results.manifests[1:]:
        seconds = manifest["committed_at"] - results.round_starts.get(manifest["round"], 0)
        if seconds > manifest["policy"]["rounds"]["round_deadline"]:
            yield f"round {manifest['round']} committed after {seconds:.0f} s"


def _check_exits(results: Results) -> Iterator[str]:
    for name, events in (results.banks | results.replicas).items():
        for each in select_events(events, "exit", is_planned=False):
            yield f"{name} exited with status {each['status']} at {each['end']:.0f}"


def _check_completeness(results: Results) -> Iterator[str]:
    """A run that lacks a bank, a round or a planned fault proves less than its plan says."""
    plan = results.plan
    if len(results.manifests) < plan.rounds:
        yield f"{len(results.manifests)} of {plan.rounds} rounds have committed"
    for bank in range(plan.banks):
        events = results.banks.get(get_bank_id(bank), [])
        if not any("round" in each for each in select_events(events, "receipt")):
            yield f"{get_bank_id(bank)} has no receipt"
        if plan.is_restarted(bank) and not select_events(events, "kill"):
            yield f"{get_bank_id(bank)} was not restarted"
    kills = {"aggregator": plan.kill_aggregator_round, "follower": plan.kill_follower_round}
    for role, number in kills.items():
        events = itertools.chain(*results.replicas.values())
        if number is not None and not select_events(events, "kill", role=role):
            yield f"no {role} was killed during the uploads"
