"""The weighting process's copy of the pair state."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.rounds.records import TotalsHead
from fedspectra.coordinator.storage.totals import TotalsFiles, read_totals_file
from fedspectra.detection.reconciliation import records
from fedspectra.detection.reconciliation.disagreements import list_disagreements
from fedspectra.detection.reconciliation.reconciler import (
    Reconciler,
    RoundInput,
    create_round_input,
)
from fedspectra.detection.reconciliation.reports import BankTotals
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.protocol.totals import ControlTotals, compute_member_keys, list_members


class ReconciliationCache:
    """Follows the rounds that this process weighs, and replays the stored ones after a takeover."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._reconciler = Reconciler()
        self._record_names: tuple[str, ...] = ()
        """The records that lead from a checkpoint to the reconciler's state."""
        self._previous_name: str | None = None
        self._totals: dict[ClientId, BankTotals] = {}
        self._encoded: tuple[RoundInput, tuple[str, ...]] | None = None

    def start_round(self, record_names: tuple[str, ...]) -> set[str]:
        """Prepare the round after `record_names`, and return those that are missing or damaged.

        If there are any, the pair state starts empty, and the banks are asked for their history.
        """
        self._totals, self._encoded = {}, None
        self._previous_name = record_names[-1] if record_names else None
        if record_names == self._record_names:
            return set()
        self._reconciler, self._record_names = Reconciler(), ()
        contents = {name: read_totals_file(self._directory, name) for name in record_names}
        damaged_names = {name for name, content in contents.items() if content is None}
        if not damaged_names:
            for record in map(records.decode_record, filter(None, contents.values())):
                if record.checkpoint:
                    self._reconciler = Reconciler(records.decode_state(record.checkpoint))
                self._reconciler.finish_or_reset_round(record.round_input)
            self._record_names = record_names
        return damaged_names

    def add_scores(
        self, contributions: Sequence[Contribution], totals: Mapping[ClientId, ControlTotals]
    ) -> list[Contribution]:
        """Return `contributions` with the scores of their `totals`, which join the round."""
        added = {
            each.client_id: BankTotals(each.snapshot, totals[each.client_id])
            for each in contributions
            if each.client_id in totals
        }
        self._totals |= added
        return self._reconciler.add_scores(contributions, added)

    def encode_round(
        self,
        version: int,
        contributors: Sequence[Contributor],
        enrollments: Mapping[ClientId, Enrollment],
    ) -> TotalsFiles | None:
        """Return the private files of `version`. There are none until a bank sends totals."""
        if not self._totals and not self._record_names:
            return None
        state = self._reconciler.state
        names = self._record_names if len(self._record_names) < records.CHECKPOINT_INTERVAL else ()
        record = records.TotalsRecord(
            previous_name=self._previous_name,
            checkpoint=None if names else records.encode_state(state),
            round_input=create_round_input(
                version,
                self._totals,
                compute_member_keys(list_members(enrollments)),
                {each.client_id: each.incidents for each in contributors},
            ),
        )
        contents: dict[str, bytes] = {}

        def add_file(content: bytes) -> str:
            contents[name := records.compute_file_name(version, content)] = content
            return name

        names = (*names, add_file(records.encode_record(record)))
        self._encoded = record.round_input, names
        disagreements = list_disagreements(state)
        name = add_file(msgspec.json.encode(disagreements)) if disagreements else None
        return TotalsFiles(contents, TotalsHead(names, name))

    def finish_round(self) -> None:
        """Advance the pair state past `encode_round`, assuming that its version commits."""
        if self._encoded:
            round_input, self._record_names = self._encoded
            self._reconciler.finish_or_reset_round(round_input)
