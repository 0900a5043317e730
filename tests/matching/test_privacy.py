"""What the recorded traffic of matching gives away, and to whom."""

import msgspec
import numpy as np
import polars as pl
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256

from benchmarks.matching.network import create_bank_key
from fedspectra.matching.collectors import CollectorTable
from fedspectra.matching.keys import _CONTEXT, PairKey
from fedspectra.matching.ledger import ACCOUNTS
from fedspectra.matching.sampling import Request, RowSampler
from fedspectra.pki.authority import Authority
from fedspectra.pki.keys import create_private_key
from fedspectra.protocol.mailbox import Item, MailboxCursor, MailboxReply
from fedspectra.reconciliation.session import Bundle, PeerSession
from tests.support.matching import Consortium, create_payments

ENVELOPE_TYPE = b"\x03"


@pytest.fixture(scope="module")
def consortium():
    return Consortium().run_steps(20)


def list_ciphertexts(consortium, sender, recipient):
    return [
        item.content[1:]
        for _, name, item in consortium.traffic
        if (name, item.bank, item.content[:1]) == (sender, recipient, ENVELOPE_TYPE)
    ]


def hash_last_part(consortium, key, peer_code="BANKB"):
    """Return the hashes under `key` of the rows of banka with one peer in step 20."""
    graph = consortium.series["banka"].get_snapshot(20)
    code_peers = np.array([0 if code.upper() == peer_code else -1 for code in graph.bank_codes])
    requests = {0: Request(key, 0, (ACCOUNTS,))}
    sampler = RowSampler(2, CollectorTable(1))
    export = sampler.sample_export(graph, code_peers, requests, graph.new_row_start, 1)
    return collect_hashes(export.groups[0])


def collect_hashes(groups):
    return set(np.frombuffer(b"".join(each.hashes for each in groups), "<u2").tolist())


def test_only_the_recipient_can_read_an_envelope_or_test_a_guessed_transfer(consortium):
    network, ciphertext = consortium.network, list_ciphertexts(consortium, "banka", "bankb")[-1]
    keys, offer = network.keys, network.keys["banka"].offer
    pair_key = keys["bankb"].derive_pair_key("banka", offer)
    bundle = msgspec.msgpack.decode(pair_key.decrypt_envelope(ciphertext), type=Bundle)
    hashes = collect_hashes(bundle.hashes[0].rows)
    assert len(hashes) > 5
    assert hash_last_part(consortium, pair_key) == hashes

    public_keys = [msgspec.msgpack.decode(keys[name].offer)[1] for name in ("banka", "bankb")]
    for key in (
        keys["bankc"].derive_pair_key("banka", offer),
        create_bank_key(network.authority, "bankb", create_private_key()).derive_pair_key(
            "banka", offer
        ),
        *(PairKey(secret, "bankb", "banka") for secret in public_keys),
    ):
        with pytest.raises(ValueError, match="fails authentication"):
            key.decrypt_envelope(ciphertext)
        assert len(hash_last_part(consortium, key) & hashes) <= 2
    with pytest.raises(ValueError, match="fails authentication"):
        keys["banka"].derive_pair_key("bankb", keys["bankb"].offer).decrypt_envelope(ciphertext)


def test_lengths_depend_on_no_account_amount_or_reference(consortium):
    payments = create_payments().with_columns(pl.col("src", "dst", "amount", "end_to_end_id") + 7)
    first, second = (
        [len(each) for each in list_ciphertexts(run, "banka", "bankb")]
        for run in (consortium, Consortium(payments=payments).run_steps(20))
    )
    assert first == second
    assert len(set(first[-10:])) <= 2


def test_ciphertext_bytes_are_uniform(consortium):
    content = b"".join(list_ciphertexts(consortium, "banka", "bankb"))
    counts = np.bincount(np.frombuffer(content, np.uint8), minlength=256)
    assert ((counts - counts.mean()) ** 2 / counts.mean()).sum() < 420


@pytest.mark.parametrize("column", ["src", "dst", "amount"])
def test_hash_covers_both_accounts_and_the_amount(consortium, column):
    changed = Consortium({"banka": lambda rows: rows.with_columns(pl.col(column) + 1)})
    key = PairKey(bytes(32), "banka", "bankb")
    assert not hash_last_part(consortium, key) & hash_last_part(changed, key)


@pytest.mark.parametrize(
    "private_key",
    [ec.generate_private_key(ec.SECP384R1()), rsa.generate_private_key(65537, 2048)],
    ids=["p384", "rsa"],
)
def test_each_certificate_key_type_agrees_on_a_pair_key(consortium, private_key):
    first = consortium.network.keys["banka"]
    second = create_bank_key(consortium.network.authority, "bankz", private_key)
    content = first.derive_pair_key("bankz", second.offer).encrypt_envelope(b"rows\0")
    assert second.derive_pair_key("banka", first.offer).decrypt_envelope(content) == b"rows\0"


def test_offer_needs_the_certified_key_of_the_named_bank(consortium):
    network = consortium.network
    certificate, _, signature = msgspec.msgpack.decode(network.keys["bankb"].offer)
    other_public_key = msgspec.msgpack.decode(network.keys["bankc"].offer)[1]
    for offer, message in (
        (network.keys["bankc"].offer, "signed by bank 'bankc'"),
        (create_bank_key(network.authority, "bankb", role="observer").offer, "signed by observer"),
        (create_bank_key(Authority.create(), "bankb").offer, "invalid signature"),
        (msgspec.msgpack.encode([certificate, other_public_key, signature]), "invalid signature"),
    ):
        with pytest.raises(ValueError, match=message):
            network.keys["banka"].derive_pair_key("bankb", offer)


@pytest.mark.parametrize(
    ("index", "value"),
    [
        (2, 99),
        (3, [5]),
        (7, -1),
        (7, 0),
        (8, [0, 0, b""]),
        (9, [[0, 0, 0, False, False, b"x"]]),
        (9, b""),
    ],
)
def test_authentic_but_malformed_envelope_counts_as_lost(consortium, index, value):
    keys = consortium.network.keys
    session = PeerSession(keys["bankb"])

    def open_content(content):
        members, items = {"banka": ("BANKA",)}, [Item("banka", content)]
        return session._open_replies(
            [MailboxReply(cursor=MailboxCursor(), members=members, items=items)]
        )

    open_content(b"\x01" + keys["banka"].offer)
    ciphertext = list_ciphertexts(consortium, "banka", "bankb")[-1]
    ((peer, _),) = open_content(ENVELOPE_TYPE + ciphertext)
    fields = msgspec.msgpack.decode(peer.key.decrypt_envelope(ciphertext))
    fields[2][0][index] = value
    sending_key = keys["banka"].derive_pair_key("bankb", keys["bankb"].offer)
    content = ENVELOPE_TYPE + sending_key.encrypt_envelope(msgspec.msgpack.encode(fields))
    assert open_content(content) == []


def test_peer_cannot_get_further_hashes_with_a_second_key_under_its_certificate(consortium):
    network, signing_key = consortium.network, create_private_key()
    offer = create_bank_key(network.authority, "banky", signing_key).offer
    network.keys["banka"].derive_pair_key("banky", offer)
    public_key = X25519PrivateKey.generate().public_key().public_bytes_raw()
    signature = signing_key.sign(_CONTEXT + public_key, ec.ECDSA(SHA256()))
    second_offer = msgspec.msgpack.encode([msgspec.msgpack.decode(offer)[0], public_key, signature])
    with pytest.raises(ValueError, match="another key than the one pinned"):
        network.keys["banka"].derive_pair_key("banky", second_offer)


def test_sizes_do_not_show_whether_the_rows_of_a_restarted_bank_have_changed():
    sizes, links = [], [("banka", "bankb"), ("bankb", "banka")]
    for is_corrected in (False, True):
        run = Consortium(payments=create_payments(3, 40, 10)).run_steps(5)
        series = run.series["banka"]
        if is_corrected:
            series.parts = (series.parts[0]._replace(digest="new"), *series.parts[1:])
        run.network.restart_bank("banka")
        run.traffic.clear()
        run.run_steps(10)
        sizes.append([[*map(len, list_ciphertexts(run, *each))] for each in links])
    assert all(sizes[0]) and sizes[0] == sizes[1]


@pytest.mark.xfail(
    reason="a status also has the share of unknown collectors", raises=AssertionError, strict=True
)
def test_status_tells_a_counterparty_no_more_than_in_release_0_4(consortium):
    keys = consortium.network.keys
    pair_key = keys["bankb"].derive_pair_key("banka", keys["banka"].offer)
    ciphertext = list_ciphertexts(consortium, "banka", "bankb")[-1]
    bundle = msgspec.msgpack.decode(pair_key.decrypt_envelope(ciphertext), type=Bundle)
    fields = msgspec.structs.asdict(bundle.hashes[0].status)
    assert fields.keys() == {"slot", "watermark", "shares", "episodes"}
