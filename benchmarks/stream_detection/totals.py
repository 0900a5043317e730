"""A feed's control totals after each part."""

from dataclasses import dataclass

from msgspec.structs import replace

from benchmarks.stream_detection.feeds import Feed
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.bank_codes import normalize_bank_code
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.totals import ControlTotals
from fedspectra.signature.totals import build_timeline, count_totals


@dataclass
class _Prefix:
    """A graph of all rows, as the snapshot that has only `transfer_parts`."""

    graph: Graph
    transfer_parts: tuple[TransferPart, ...]
    new_row_start: int

    def __getattr__(self, name: str):
        return getattr(self.graph, name)


def list_members(bank_ids: list[str]) -> dict[str, tuple[str, ...]]:
    return {bank_id: (normalize_bank_code(bank_id),) for bank_id in bank_ids}


def select_totals(totals: list[ControlTotals], step: int, needs_days: bool) -> ControlTotals:
    """Return the element `step` of `totals`, with days only on a new day or on request."""
    is_new_day = not step or totals[step].complete_days != totals[step - 1].complete_days
    is_kept = is_new_day or needs_days or totals[step].slots
    return totals[step] if is_kept else replace(totals[step], days=None)


def count_feed_totals(feed: Feed, graph: Graph, bank_ids: list[str]) -> list[ControlTotals]:
    """Return the totals of each step. The history goes with the first one of each day.

    Totals without slots always have days, for `select_totals`.
    """
    stops, members = feed.list_part_stops(), list_members(bank_ids)
    parts, timeline, results = (), None, []
    for step, (start, stop) in enumerate(zip([0, *stops], stops, strict=False)):
        parts += (TransferPart("", str(step), start, stop),)
        prefix = _Prefix(graph, parts, start)
        if (timeline := build_timeline(prefix, timeline)) is None:
            return []
        is_new_day = not step or results[-1].complete_days != timeline.end_slot // SLOTS_PER_DAY
        history = {"with_days": is_new_day or not timeline.has_slots, "with_half_hours": not step}
        results.append(count_totals(prefix, timeline, feed.bank_id, members, **history))
    return results
