"""Promise 5: the reconciliation scores agree with the control totals that the clients sent.

docs/reconciliation.md has no formula for a score, so this module checks what follows from its
method: the exact scores of a bank whose counts agree, and bounds for a bank that lacks rows.
"""

import contextlib
from collections.abc import Iterator

import msgspec
import numpy as np
import xxhash

from tests.faults.checker.record import Record
from tests.faults.checker.traffic import Series, Totals

SLOT_SECONDS = 300
COUNT_UNIT = 1024
WINDOW_LENGTH = 48
MAX_WEIGHT = 3
SUSPECT_DEVIATION = 3.0
MAX_DIFFERING_SHARE = 0.25
"""A bank agrees if its counts have ever differed from at most this share of its counterparties'."""
MIN_REFERENCE_COUNT = 4
MIN_DROP_RATE = 0.25
MIN_DROP_ROW_COUNT = 150
MIN_DROP_SLOT_COUNT = 8
"""A drop must be scored if each of this many latest slots reaches the three minima above."""
RATE_TOLERANCE = 1.25
"""The factor by which a rate may exceed the largest deficit. Its rounding explains 1.09."""


class PairCounts:
    """One series of every bank's totals. Banks and counterparties are indices."""

    def __init__(self, bank_count: int) -> None:
        self._counts: dict[int, np.ndarray] = {}
        """By period: [bank, direction, counterparty], with NaN for an unknown count."""
        self._unknown = np.full((bank_count, 2, bank_count), np.nan, np.float32)
        self._is_compared = np.zeros((bank_count, bank_count), bool)
        self._has_exceeded = np.zeros((bank_count, bank_count), bool)
        """[bank, counterparty]: whether the bank has ever counted more of the pair's rows."""

    def add_series(self, bank: int, series: Series, columns: np.ndarray) -> None:
        """`columns` has the index of each member in `series`, or -1 for an unknown member."""
        counts = np.frombuffer(series.counts, "<f2").reshape(-1, 2, len(columns))
        is_known = (columns >= 0) & (columns != bank)
        decoded = np.full((len(counts), *self._unknown.shape[1:]), np.nan, np.float32)
        decoded[..., columns[is_known]] = counts[..., is_known]
        decoded *= COUNT_UNIT
        mirrors = np.empty_like(decoded)
        for index, period in enumerate(range(series.end - len(counts), series.end)):
            if period not in self._counts:
                self._counts[period] = self._unknown.copy()
                self._counts.pop(period - 2 * WINDOW_LENGTH, None)
            self._counts[period][bank] = decoded[index]
            mirrors[index] = self.get_sides(bank, period)[1]
        is_compared = np.isfinite(decoded + mirrors).any(axis=(0, 1))
        self._is_compared[bank] |= is_compared
        self._is_compared[:, bank] |= is_compared
        self._has_exceeded[bank] |= (decoded > mirrors).any(axis=(0, 1))
        self._has_exceeded[:, bank] |= (decoded < mirrors).any(axis=(0, 1))

    def get_sides(self, bank: int, period: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the counts of `bank`, and its counterparties' counts of the same transfers."""
        counts = self._counts.get(period, self._unknown)
        return counts[bank], counts[:, ::-1, bank].T

    def is_agreeing(self, bank: int) -> bool:
        differing_count = (self._has_exceeded[bank] | self._has_exceeded[:, bank]).sum()
        return differing_count <= MAX_DIFFERING_SHARE * self._is_compared[bank].sum()

    def has_excess(self, bank: int) -> bool:
        return self._has_exceeded[bank].any()

    def has_deficit(self, bank: int) -> bool:
        return self._has_exceeded[:, bank].any()

    def compute_max_deficit(self, bank: int, end: int) -> float:
        """Return the largest share of a count that `bank` lacks in the window before `end`."""
        sides = [self.get_sides(bank, period) for period in range(end - WINDOW_LENGTH, end)]
        own, mirror = np.swapaxes(sides, 0, 1)
        return float(np.fmax((mirror - own) / np.fmax(mirror, 1), 0).max())

    def has_drop(self, bank: int, end: int) -> bool:
        """Return whether `bank` lacks rows with all counterparties in the periods before `end`."""
        for period in range(end - MIN_DROP_SLOT_COUNT, end):
            own, mirror = self.get_sides(bank, period)
            is_known = np.isfinite(own + mirror).all(axis=0)
            if (
                is_known.sum() < MIN_REFERENCE_COUNT
                or mirror[:, is_known].sum(axis=1).min() < MIN_DROP_ROW_COUNT
                or (own > (1 - MIN_DROP_RATE) * mirror).any()
            ):
                return False
        return True


class ReconciliationModel:
    """Follows the trained versions in order."""

    def __init__(self, clients: list[str]) -> None:
        self._indices = {client: index for index, client in enumerate(clients)}
        # No workload enrolls a bank code, so a member's only code is its id in upper case.
        self._key_indices = {
            xxhash.xxh32_intdigest(f"{client} {client.upper()}".encode()): index
            for client, index in self._indices.items()
        }
        self._slots, self._half_hours, self._days = (PairCounts(len(clients)) for _ in range(3))
        self._has_complete_counts = True
        """Whether all totals count whole slots without a channel, so that equal counts agree."""
        self._flagged_banks: set[int] = set()
        """The banks that any earlier version has flagged."""
        self._calibrated_banks: set[int] = set()
        """The banks that had slot scores, and therefore normal ratios, before any pair differed.
        Ratios that a bank learns later, as after its revocation, can include a fault."""
        self._has_difference = False

    def check_round(self, manifest: dict, sent: dict[str, Totals]) -> Iterator[str]:
        """`sent` has the totals of the contributors of `manifest`, by client."""
        entries = manifest["contributors"]
        for client, totals in sent.items():
            self._add_totals(self._indices[client], totals)
        self._has_difference = any(map(self._slots.has_excess, self._indices.values()))
        self._calibrated_banks -= {self._indices.get(each) for each in manifest["revoked_clients"]}
        if any(entry.get("needs_history") for entry in entries):
            self._calibrated_banks.clear()
        for entry in entries:
            if totals := sent.get(entry["client_id"]):
                for message in self._check_entry(entry, totals):
                    yield f"{entry['update_id']} has {message}"
            if entry["flagged"] or entry.get("incidents"):
                self._flagged_banks.add(self._indices.get(entry["client_id"]))

    def _add_totals(self, bank: int, totals: Totals) -> None:
        keys = np.frombuffer(totals.member_keys, "<u4").tolist()
        columns = np.array([self._key_indices.get(key, -1) for key in keys])
        for counts, series in (
            (self._slots, totals.slots),
            (self._half_hours, totals.half_hours),
            (self._days, totals.days),
        ):
            if series:
                counts.add_series(bank, series, columns)
                if series.instant_counts or totals.elapsed_share < 1:
                    self._has_complete_counts = False

    def _check_entry(self, entry: dict, totals: Totals) -> Iterator[str]:
        bank, evidence = self._indices[entry["client_id"]], entry.get("evidence", {})
        has_equal_history = self._has_complete_counts and not any(
            each.has_excess(bank) or each.has_deficit(bank)
            for each in (self._half_hours, self._days)
        )
        for interval in evidence.get("reconciliation", {}).get("intervals", ()):
            end, weight = interval["end_time"] // SLOT_SECONDS, interval.get("weight", 1)
            if not totals.slots or end > totals.slots.end:
                yield f"a reconciliation interval that ends at slot {end}, after its totals"
            if weight > MAX_WEIGHT or interval["start_time"] != (end - weight) * SLOT_SECONDS:
                yield f"a reconciliation interval with the wrong weight {weight}"
            for name, score in interval.get("scores", {}).items() if has_equal_history else ():
                if reason := self._find_contradiction(bank, end, name, score):
                    yield f"the {name} score {score}, but {reason}"
            if "missing_rows" in interval.get("scores", {}) and not self._has_difference:
                self._calibrated_banks.add(bank)
        for interval in evidence.get("daily_reconciliation", {}).get("intervals", ()):
            for name, score in interval.get("scores", {}).items():
                if has_equal_history and any(score):
                    yield f"the {name} score {score}, but its daily counts agree"

    def _find_contradiction(self, bank: int, end: int, name: str, score: list[float]) -> str | None:
        """Return what contradicts the slot statistic `name` of `bank` before `end`, or None."""
        deviation, error, rate, age = [*score, 0, 0, 0][:4]
        if self._has_difference and bank not in self._calibrated_banks:
            return None
        if self._slots.is_agreeing(bank):
            if bank in self._flagged_banks:  # It publishes the noise of its latest slot.
                is_expected = deviation < SUSPECT_DEVIATION
            else:
                is_expected = deviation == 0 and error in (0, int(name == "missing_rows"))
            return None if is_expected and rate == age == 0 else "its counts agree"
        if self._slots.has_excess(bank):
            return None
        if name == "extra_rows" and deviation >= SUSPECT_DEVIATION:
            return "it has never had more rows than a counterparty"
        if name in ("missing_rows", "missing_debits", "missing_credits") and rate:
            deficit = self._slots.compute_max_deficit(bank, end)
            if rate > RATE_TOLERANCE * deficit:
                return f"it lacks at most {deficit:.0%} of any count"
        is_unsuspected = name == "missing_rows" and deviation < SUSPECT_DEVIATION
        if is_unsuspected and self._slots.has_drop(bank, end):
            return f"it lacks {MIN_DROP_RATE:.0%} of its rows in {MIN_DROP_SLOT_COUNT} slots"
        return None


def check_reconciliation(record: Record) -> Iterator[str]:
    model = ReconciliationModel(sorted(record.clients))
    for manifest in record.iter_manifests():
        sent = {}
        for entry in manifest["contributors"]:
            digest = entry["update_digest"]
            if digest in record.submissions and (content := record.read_payload(digest).totals):
                client = record.submissions[digest].client
                with contextlib.suppress(msgspec.DecodeError):  # `check_traffic` reports it.
                    sent[client] = msgspec.msgpack.decode(content, type=Totals)
        yield from model.check_round(manifest, sent)
