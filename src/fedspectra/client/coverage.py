"""The columns and settings that a bank lacks, and with which the detector would see more."""

import re
from typing import Literal

from fedspectra.graph.ingest.batches import KEY_COLUMNS
from fedspectra.graph.version import Graph
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.tables import BankSource, list_parts
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.compression import has_content
from fedspectra.tables.source import TRANSFER_ROLES
from fedspectra.tables.table import OpenPart, Table

Gap = Literal[
    "timestamp",
    "time_of_day",
    "amount",
    "transfer_id",
    "end_to_end_id",
    "bank_codes",
    "matching",
    "control_totals",
    "export_interval",
]

_PAYER, _PAYEE = "src|from|sender|payer|debtor|orig", "dst|to|receiver|payee|creditor|benef"
_BANK = "bank|bic|agent|routing|sort_code"
_NAME_PATTERNS = {
    "timestamp": r"time|date|_at$|^ts$",
    "amount": r"amount|amt|value$",
    "transfer_id": r"^(id|reference|ref)$|^(transfer|transaction|txn|tx|payment)_?(id|no|number)$",
    "end_to_end_id": r"e2e|end_?to_?end|uetr",
    "src_bank": rf"(^|_)({_PAYER}).*({_BANK})",
    "dst_bank": rf"(^|_)({_PAYEE}).*({_BANK})",
}
"""They only select the column that a suggestion names."""
_COLUMN_GAPS: dict[Gap, tuple[tuple[str, ...], str]] = {
    "timestamp": (("timestamp",), "each part file is then tested against the daily cycle"),
    "amount": (("amount",), "it tells copies from repeated payments, and shows scaled amounts"),
    "transfer_id": (("transfer_id",), "repeated ids show copies, and gaps in a counter drops"),
    "end_to_end_id": (("end_to_end_id",), "it shows copies that have a new id or time"),
    "bank_codes": (("src_bank", "dst_bank"), "counterparties then show lost and added rows"),
}


def find_gaps(
    graph: Graph, source: BankSource, feed: FeedSchedule, is_matching: bool
) -> dict[Gap, str]:
    """Return advice on each thing that is missing. `graph` is a snapshot of `source`."""
    gaps: dict[Gap, str] = {}
    unused_names = _list_unused_columns(source)
    for gap, (roles, benefit) in _COLUMN_GAPS.items():
        if KEY_COLUMNS.get(roles[0], roles[0]) in graph.storage.columns:
            continue
        names = [
            next((n for n in unused_names if re.search(pattern, normalize_name(n))), None)
            for pattern in map(_NAME_PATTERNS.__getitem__, roles)
        ]
        lines = (f'`columns.{role} = "{name}"`' for role, name in zip(roles, names, strict=True))
        gaps[gap] = (
            f"Map {' and '.join(lines)} under [input], if that is what the files have: {benefit}."
            if all(names)
            else f"Export {' and '.join(roles)}: {benefit}."
        )
    if "bank_codes" not in gaps and not is_matching:
        gaps["matching"] = (
            "Set `matching = true` under [reconciliation]: counterparties then show single lost, "
            "invented and altered transfers."
        )
    if graph.time_kind in ("date", "step"):
        gaps["time_of_day"] = (
            "Export timestamps with their date and time of day: they show delayed copies, gaps "
            "and a shifted clock."
        )
    if graph.time_kind in ("date", "instant"):
        if source.control_totals is None:
            gaps["control_totals"] = (
                "Set `control_totals` under [input] to your source system's row counts: they show "
                "lost and added rows from about 1%."
            )
        if feed.export_interval is None:
            gaps["export_interval"] = (
                "Set `export_interval` under [feed]: a stopped feed is then an incident after one "
                "missed export, and not after a day."
            )
    return gaps


def _list_unused_columns(source: BankSource) -> list[str]:
    """Return the columns of the last part of the transfers that have no role."""
    for part in filter(has_content, reversed(list_parts(source.transfers, source))):
        opened = OpenPart(Table((), TRANSFER_ROLES, source), part)
        return [name for name in opened.header.names if name not in opened.converter.columns]
    return []
