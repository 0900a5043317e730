"""What the recorded traffic of counts gives away, and to whom."""

import msgspec
import pytest

from benchmarks.matching import hub
from benchmarks.matching.network import MatchingNetwork
from fedspectra.client.disagreements import encrypt_disagreements
from fedspectra.matching.parameters import PARAMETERS
from fedspectra.protocol.kit import Enrollment
from fedspectra.reconciliation.session import Bundle, PeerSession
from fedspectra.reconciliation.timeline import build_timeline
from tests.support.matching import Consortium

ENVELOPE_TYPE = b"\x03"
STEP_COUNT = 12


def record_traffic(network, series, steps):
    """Run `steps` with counts, and return the sender, recipient and ciphertext of each envelope."""
    traffic = []

    def record_items(sender, items):
        envelopes = (each for each in items if each.content[:1] == ENVELOPE_TYPE)
        traffic.extend((sender, each.bank, each.content[1:]) for each in envelopes)
        return items

    for step in steps:
        graphs = {name: each.get_snapshot(step) for name, each in series.items()}
        timelines = {name: build_timeline(each) for name, each in graphs.items()}
        network.run_round(step, graphs, {}, record_items, timelines)
    return traffic


def decrypt_bundle(network, sender, recipient, ciphertext):
    key = network.keys[recipient].derive_pair_key(sender, network.keys[sender].offer)
    return msgspec.msgpack.decode(key.decrypt_envelope(ciphertext), type=Bundle)


@pytest.fixture(scope="module")
def series():
    return Consortium().series


def test_only_the_recipient_reads_the_counts_and_they_are_those_of_its_pair(series):
    network = MatchingNetwork(series, None)
    traffic = record_traffic(network, series, range(STEP_COUNT))
    ciphertext = [each[2] for each in traffic if each[:2] == ("banka", "bankb")][-1]
    slots = decrypt_bundle(network, "banka", "bankb", ciphertext).counts.update.slots
    counts = network.sessions["banka"].reconciler._counts
    assert slots.changes[2:4] == counts.slots.values[counts.names.index("bankb"), :, -1].tolist()
    assert slots.changes[2] > 0
    with pytest.raises(ValueError, match="fails authentication"):
        decrypt_bundle(network, "banka", "bankc", ciphertext)


def test_bank_that_only_maps_its_bank_columns_sends_and_gets_no_hash(series):
    network = MatchingNetwork(series, PARAMETERS)
    network.sessions["banka"] = PeerSession(network.keys["banka"])
    traffic = record_traffic(network, series, range(STEP_COUNT))
    bundles = [(each[:2], decrypt_bundle(network, *each)) for each in traffic]
    pairs = {pair for pair, each in bundles if any(i.rows for i in each.hashes)}
    assert ("bankb", "bankc") in pairs and not any("banka" in pair for pair in pairs)
    assert "reconciliation" in network.findings["banka"].evidence


def test_revoked_bank_gets_no_envelope_and_flags_nobody(series):
    network = MatchingNetwork(series, None)
    record_traffic(network, series, range(6))
    network.enrollments["banka"] = Enrollment(1, "", revoked=True)
    record_traffic(network, series, [6])
    ends = [
        each.slots.end for each in network.sessions["banka"].reconciler._list_mirrors().values()
    ]
    record_traffic(network, series, range(7, STEP_COUNT))
    mirrors = network.sessions["banka"].reconciler._list_mirrors()
    assert ends and [each.slots.end for each in mirrors.values()] == ends
    (interval,) = network.findings["bankb"].evidence["reconciliation"].intervals
    assert interval.scores and not any(each.deviation for each in interval.scores.values())


def test_size_of_an_update_shows_no_count_and_keeps_400_banks_under_64_kb():
    sizes = {}
    for rows_per_step in (20, 1000):
        rows = hub.create_rows(1, rows_per_step)
        series = {"hub": hub.create_series(0, rows), "peer1": hub.create_series(1, rows)}
        record_traffic(network := MatchingNetwork(series, None), series, range(STEP_COUNT))
        sizes[rows_per_step] = max(network.request_bytes["hub"][6:])
    assert sizes[1000] - sizes[20] <= 32 and 399 * sizes[1000] < 64_000


def test_only_the_bank_can_read_its_note(series):
    keys = MatchingNetwork(series, None).keys
    note = encrypt_disagreements(keys["banka"], ())
    assert keys["banka"].derive_note_key().decrypt_envelope(note) == b"\x90"
    with pytest.raises(ValueError, match="fails authentication"):
        keys["bankb"].derive_note_key().decrypt_envelope(note)
