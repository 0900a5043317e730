"""The banks' sessions and one mailbox, in one process."""

import shutil
import tempfile
import time
import weakref
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric import ec

from fedspectra.coordinator.mailbox import Mailbox
from fedspectra.graph.version import Graph
from fedspectra.matching.keys import BankKey
from fedspectra.matching.parameters import PARAMETERS, Parameters
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate
from fedspectra.pki.keys import encode_private_key
from fedspectra.protocol.evidence import SLOT_SECONDS, Evidence
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import Item, MailboxCursor, MailboxRequest
from fedspectra.protocol.manifest import Contributor
from fedspectra.reconciliation.reconciler import Findings
from fedspectra.reconciliation.session import PeerSession, Round
from fedspectra.reconciliation.timeline import Timeline

START_TIME = 1_800_000_000
"""The wall clock of all banks at step 0, whatever their timestamps are."""


def create_bank_key(authority: Authority, name: str, private_key=None, role="bank") -> BankKey:
    """Return the key of a new kit that `authority` issues to `name`.

    The default `private_key` follows from `name`, so that every run samples the same rows.
    """
    private_key = private_key or ec.derive_private_key(zlib.crc32(name.encode()), ec.SECP256R1())
    certificate = authority.issue_certificate(private_key.public_key(), role, name)
    directory = Path(tempfile.mkdtemp())
    for file_name, content in (
        (layout.PRIVATE_KEY, encode_private_key(private_key)),
        (layout.CERTIFICATE, encode_certificate(certificate)),
        (layout.AUTHORITY_CERTIFICATE, encode_certificate(authority.certificate)),
    ):
        (directory / file_name).write_bytes(content)
    key = BankKey(directory, directory / "peer-keys")
    weakref.finalize(key, shutil.rmtree, directory)
    return key


class MatchingNetwork:
    """Runs the rounds of `bank_ids` in lockstep. Each round delivers their items twice.

    Without `parameters`, the banks send no hashes.
    """

    def __init__(self, bank_ids: Iterable[str], parameters: Parameters | None = PARAMETERS) -> None:
        self._parameters = parameters
        self.authority, self.mailbox = Authority.create(), Mailbox()
        self.keys = {name: create_bank_key(self.authority, name) for name in bank_ids}
        self.sessions = {name: PeerSession(key, parameters) for name, key in self.keys.items()}
        self.enrollments = {name: Enrollment(1, "") for name in self.keys}
        self.sent_items: dict[str, list[Item]] = {}
        """By sender, the items that `deliver_items` will post."""
        self.request_bytes: dict[str, list[int]] = defaultdict(list)
        self.cpu_seconds: dict[str, list[float]] = defaultdict(list)
        self.findings: dict[str, Findings] = {}
        self.clock_errors: dict[str, int] = {}
        """By bank: the seconds by which its machine clock is ahead."""
        self._cursors, self._replies = defaultdict(MailboxCursor), defaultdict(list)
        for name in [*self.keys] * 2:  # A client joins before the slowest bank has ingested.
            self._send_request(name, [], 0)

    def run_round(
        self,
        step: int,
        graphs: Mapping[str, Graph],
        entries: Mapping[str, Contributor | None],
        change_items: Callable[[str, list[Item]], list[Item]] = lambda bank_id, items: items,
        timelines: Mapping[str, Timeline | None] | None = None,
    ) -> dict[str, dict[str, Evidence]]:
        """Return the evidence in round `step` of each bank of `graphs` that takes part.

        `change_items` returns what is posted in place of a bank's items. Only the banks with
        `timelines` send counts.
        """
        sessions = {name: each for name, each in self.sessions.items() if name in graphs}
        evidence, now = {}, START_TIME + SLOT_SECONDS * step
        for name in sessions:
            self.cpu_seconds[name].append(0.0)
            self.request_bytes[name].append(0)
        for is_final in (False, True):
            for name, session in sessions.items():
                started_at = time.process_time()
                clock, timeline = now + self.clock_errors.get(name, 0), (timelines or {}).get(name)
                pinned = Round(graphs[name], timeline, clock, entries.get(name))
                items, findings = session.exchange_items(
                    pinned, self._replies.pop(name, []), is_final
                )
                if findings:
                    evidence[name], self.findings[name] = findings.evidence, findings
                self.cpu_seconds[name][-1] += time.process_time() - started_at
                self.request_bytes[name][-1] += len(msgspec.msgpack.encode(items))
                self.sent_items[name] = change_items(name, items)
            self.deliver_items(step)
        return evidence

    def restart_bank(self, bank_id: str) -> None:
        """Discard all state of `bank_id` that a client does not store."""
        self.sessions[bank_id] = PeerSession(
            self.keys[bank_id], self._parameters, self.sessions[bank_id].reconciler.memory
        )
        self._cursors[bank_id], self._replies[bank_id] = MailboxCursor(), []

    def deliver_items(self, step: int) -> None:
        """In round `step`, each bank that ran posts its items, and then each fetches."""
        for bank_id, items in self.sent_items.items():
            self._send_request(bank_id, items, step)
        for bank_id in self.sent_items:
            while self._send_request(bank_id, [], step):
                pass
        self.sent_items = {}

    def _send_request(self, bank_id: str, items: list[Item], step: int) -> bool:
        request = MailboxRequest(cursor=self._cursors[bank_id], items=items)
        reply = self.mailbox.handle_request(bank_id, request, self.enrollments, SLOT_SECONDS * step)
        self._cursors[bank_id] = reply.cursor
        self._replies[bank_id].append(reply)
        return reply.has_more
