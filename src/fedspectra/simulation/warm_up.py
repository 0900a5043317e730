"""Runs the steps of a client on a tiny stream, so that their kernels are compiled."""

import tempfile
from collections import defaultdict
from dataclasses import replace
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.publisher import ScorePublisher
from fedspectra.client.updates import create_update
from fedspectra.learning import create_initial_parameters
from fedspectra.matching.keys import BankKey
from fedspectra.matching.parameters import PARAMETERS
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate
from fedspectra.pki.keys import create_private_key, encode_private_key
from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY
from fedspectra.protocol.mailbox import Item, MailboxCursor, MailboxReply
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.update import ModelVersion
from fedspectra.reconciliation.session import PeerSession, Round
from fedspectra.tables import BankSource

_BANK_IDS = "a", "b", "c", "d"
_ACCOUNT_COUNT, _ROWS_PER_SLOT, _HISTORY_SLOTS = 2000, 200, 3 * SLOTS_PER_DAY
_FAULT_STEP, _STEP_COUNT = 3, 10
_START_TIME = 1_800_000_000


def _create_key(directory: Path, authority: Authority, name: str) -> BankKey:
    """Write the files of a kit that `BankKey` reads into `directory`, and return that key."""
    private_key = create_private_key()
    certificate = authority.issue_certificate(private_key.public_key(), "bank", name)
    for file_name, content in (
        (layout.PRIVATE_KEY, encode_private_key(private_key)),
        (layout.CERTIFICATE, encode_certificate(certificate)),
        (layout.AUTHORITY_CERTIFICATE, encode_certificate(authority.certificate)),
    ):
        (directory / file_name).write_bytes(content)
    return BankKey(directory, directory / "peer-keys")


class _Bank:
    """The parts of a client that read its graph, with their files in `directory`."""

    def __init__(self, directory: Path, authority: Authority, index: int) -> None:
        self.name, self._directory = _BANK_IDS[index], directory
        for name in ("state", "transfers"):
            (directory / name).mkdir(parents=True)
        ids = index * _ACCOUNT_COUNT + np.arange(_ACCOUNT_COUNT)
        accounts = {"account_id": ids, "x": ids % 7 / 7, "label": (ids % 10 == 0).astype(int)}
        pl.DataFrame(accounts).write_parquet(directory / "accounts.parquet")
        self._source = BankSource(
            accounts=directory / "accounts.parquet",
            transfers=directory / "transfers",
            columns={"src_bank": "src_bank", "dst_bank": "dst_bank"},
            settle_seconds=0,
        )
        key = _create_key(directory, authority, self.name)
        self.session, self.graphs = PeerSession(key, PARAMETERS), ScoredGraphs(directory / "state")

    def ingest_part(self, step: int, rows: pl.DataFrame, version: ModelVersion) -> None:
        rows = rows.filter(pl.any_horizontal(pl.col("src_bank", "dst_bank") == self.name))
        if self.name == _BANK_IDS[0] and step >= _FAULT_STEP:
            rows = rows.with_columns(pl.col("amount") + pl.col("transfer_id") % 2)
        rows.write_parquet(self._directory / "transfers" / f"{step:02}.parquet")
        self.graphs.ingest_snapshot(self._source, version)


def compile_stream_kernels() -> None:
    """Fill Numba's disk cache with the kernels of appends, live scores, counts and matching."""
    model = ModelSpec(feature_names=("x",))
    policy = Policy(model=model, training=TrainingSpec(local_steps=1))
    version = ModelVersion(1, policy, create_initial_parameters(model, seed=0), None)
    with tempfile.TemporaryDirectory() as name:
        directory, authority = Path(name), Authority.create()
        banks = [_Bank(directory / each, authority, i) for i, each in enumerate(_BANK_IDS)]
        graphs, state_directory = banks[0].graphs, directory / _BANK_IDS[0] / "state"
        publisher = ScorePublisher(graphs, state_directory, directory / "scores")
        gate, inboxes = VersionGate(state_directory), defaultdict[str, list[Item]](list)
        for step in range(_STEP_COUNT):
            rows = _create_rows(step)
            for bank in banks:
                bank.ingest_part(step, rows, version)
            for is_final in (False, True):
                for bank in banks:
                    _exchange_items(bank, step, is_final, inboxes)
            if step < _FAULT_STEP:
                version, pinned = replace(version, version=step + 1), graphs.pin_current()
                create_update(pinned, version, _BANK_IDS[0])
                gate.select_version(pinned.graph, pinned.derived.examples, version)
                while publisher.is_due(version):
                    publisher.publish_scores(version)
                graphs.compact_store()


def _create_rows(step: int) -> pl.DataFrame:
    """Return all banks' transfers of `step`. Step 0 has the history."""
    random, slot_count = np.random.default_rng(step), 1 if step else _HISTORY_SLOTS
    row_count = _ROWS_PER_SLOT * slot_count
    src, dst = random.integers(len(_BANK_IDS) * _ACCOUNT_COUNT, size=(2, row_count))
    slots = step - slot_count * np.sort(random.random(row_count))[::-1]
    return pl.DataFrame(
        {
            "src": src,
            "dst": dst,
            "amount": random.integers(1, 10**5, row_count) / 100,
            "timestamp": (_START_TIME + SLOT_SECONDS * slots).astype(np.int64),
            "transfer_id": random.integers(1, 1 << 62, row_count),
            "src_bank": pl.Series(_BANK_IDS).gather(src // _ACCOUNT_COUNT),
            "dst_bank": pl.Series(_BANK_IDS).gather(dst // _ACCOUNT_COUNT),
        }
    )


def _exchange_items(bank: _Bank, step: int, is_final: bool, inboxes: dict[str, list[Item]]) -> None:
    """Run one exchange of `bank`, which reads its items from `inboxes` and adds its own."""
    members: dict[str, tuple[str, ...]] = {each: (each.upper(),) for each in _BANK_IDS}
    reply = MailboxReply(cursor=MailboxCursor(), members=members, items=inboxes.pop(bank.name, []))
    pinned, time = bank.graphs.pin_current(), _START_TIME + SLOT_SECONDS * step
    items, _ = bank.session.exchange_items(
        Round(pinned.graph, pinned.derived.timeline, time, None), [reply], is_final
    )
    for item in items:
        inboxes[item.bank].append(Item(bank.name, item.content))
