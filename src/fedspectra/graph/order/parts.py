"""The order that declarations, names and table logs give to the part files of a table."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace

from fedspectra.graph.order.name_versions import (
    Version,
    find_restart,
    infer_readings,
    infer_versions,
)
from fedspectra.tables import BankSource, Part
from fedspectra.tables.declarations import (
    find_root,
    find_setting,
    get_declarations,
    get_matched_name,
)
from fedspectra.tables.order_options import Mode, SourceOrder, VersionRule
from fedspectra.tables.source import DateOrder
from fedspectra.tables.sources.names import compute_sort_key
from fedspectra.tables.urls import Url

_DATE_GROUPS = ("year", "month", "day", "hour", "minute", "second")


class PartPosition(NamedTuple):
    """Where a part is in its table."""

    name: str
    """Its path below the directory that contains all of the table's locations."""
    sequence: int | None = None
    is_rewrite: bool = False
    """Both are those of `Part`, except that a reload of deleted rows is a rewrite too."""
    first_arrival: int = 0
    """The number of the ingest that first read a file with this name."""
    is_append: bool = False
    """Whether a table log has shown it to be no rewrite. That outlasts the log's cleanup."""


class PartOrder(NamedTuple):
    """What orders the rows of one part against others."""

    priority: int
    mode: Mode | None
    column: str | None
    """The declared column that has the version of each row."""
    series: str | None
    """Equal for the parts whose `version` is comparable. None if the part has no version."""
    version: str
    """Sorts in the order of the series."""
    is_declared: bool
    """Whether a declared version replaces `labelled_at`."""
    is_upper_bound: bool
    """Whether its rows can be older than `version`, as in a file that a table log has rewritten."""
    is_counter: bool = False
    """Whether `version` is a number in its name that can restart."""
    may_follow_restart: bool = False
    """Whether it can be newer than the higher versions of its series without this flag."""
    family: str | None = None
    readings: tuple[str, ...] = ()
    """Both are those of `NameReadings`, as sort keys."""
    suffix: str | None = None
    """That of `NameVersion`, as a sort key."""


class OrderRules(msgspec.Struct, frozen=True):
    """The configuration that orders one table's parts."""

    declarations: dict[str, SourceOrder] = msgspec.field(default_factory=dict)
    """By glob. Each setting of a part comes from the longest matching glob that has it."""
    date_order: DateOrder | None = None
    root: str | None = None
    """The common directory of several locations, with its final "/"."""

    @classmethod
    def from_source(cls, source: BankSource, table: str) -> Self:
        """Return the rules of the "labels" or "accounts" `table` of `source`."""
        declarations = get_declarations(source, table)
        schemes = {isinstance(each, Url) and each.scheme for each in source.list_locations(table)}
        if schemes == {"kafka"} and not any(each.mode for each in declarations.values()):
            # A topic's parts end wherever a read did, so none is a snapshot that omits an id.
            default = replace(declarations.get("*", SourceOrder()), mode="changes")
            declarations = declarations | {"*": default}
        return cls(declarations, source.date_order, find_root(source, table))

    def locate_part(self, part: Part) -> PartPosition:
        name = get_matched_name(part, self.root)
        is_append = part.sequence is not None and not (part.is_rewrite or part.has_records)
        return PartPosition(name, part.sequence, part.is_rewrite, is_append=is_append)

    def order_parts(self, positions: Sequence[PartPosition]) -> list[PartOrder]:
        """Return the order of each of a table's parts, which are at `positions`."""
        inferred = infer_versions((each.name for each in positions), self.date_order)
        readings = infer_readings((each.name for each in positions), inferred)
        arrivals: dict[str, dict[Version, int]] = {}
        for position in sorted(positions, key=lambda each: each.first_arrival):
            if name := inferred.get(position.name):
                versions = arrivals.setdefault(name.series, {})
                versions.setdefault(name.version, position.first_arrival)
        defaults = {
            path: (f"name:{name.series}", _encode_version(name.version))
            for path, name in inferred.items()
            if len(arrivals[name.series]) > 1
        }
        restarts = {
            series: find_restart({each[0]: arrival for each, arrival in arrivals[series].items()})
            for series in {name.series for name in inferred.values() if name.is_counter}
        }
        orders = []
        for position in positions:
            order, name = self._order_part(position, defaults), inferred.get(position.name)
            is_ordered_by_log = position.sequence is not None and position.name not in defaults
            if position.name in readings and not order.is_declared and not is_ordered_by_log:
                restart = restarts.get(name.series) if name else None
                order = order._replace(
                    is_counter=bool(name and name.is_counter),
                    may_follow_restart=bool(
                        name and restart is not None and name.version[0] <= restart
                    ),
                    family=readings[position.name].family,
                    readings=tuple(map(_encode_version, readings[position.name].readings)),
                    suffix=_encode_version(name.suffix) if name else None,
                )
            orders.append(order)
        return orders

    def remove_old_snapshots(self, parts: Sequence[Part]) -> list[Part]:
        """Return `parts` without those of mode "snapshot" whose series has a later version."""
        if all(each.mode != "snapshot" for each in self.declarations.values()):
            return [*parts]
        orders = self.order_parts([*map(self.locate_part, parts)])
        snapshots = {
            part: order
            for part, order in zip(parts, orders, strict=True)
            if order.mode == "snapshot" and order.series and not order.column and part.size
        }
        exact = [order for order in snapshots.values() if not order.is_upper_bound]
        latest = dict(sorted(((e.series, e.may_follow_restart), e.version) for e in exact))
        old_parts = {
            part
            for part, order in snapshots.items()
            if order.version < latest.get((order.series, order.may_follow_restart), "")
        }
        return [part for part in parts if part not in old_parts]

    def _order_part(
        self, position: PartPosition, defaults: Mapping[str, tuple[str, str]]
    ) -> PartOrder:
        name = position.name
        glob, declaration = find_setting(self.declarations, name, "version")
        rule, mode = declaration.version, find_setting(self.declarations, name, "mode")[1].mode
        series, version, is_upper_bound = None, "", False
        if rule == "row":
            series, version = f"declared:{glob}", compute_sort_key(name)
        elif rule and rule.pattern:
            if match := re.search(rule.pattern, name):
                fields = [*map(match.groupdict().get, _DATE_GROUPS), *match.groups()]
                series = f"declared:{glob}"
                version = compute_sort_key("\0".join(field or "" for field in fields))
        elif name in defaults:
            series, version = defaults[name]
        elif position.sequence is not None:
            is_upper_bound = position.is_rewrite
            series, version = f"log:{self._get_location(name)}", f"{position.sequence:020}"
        priority = find_setting(self.declarations, name, "priority")[1].priority or 0
        column = rule.column if isinstance(rule, VersionRule) else None
        is_declared = bool(rule and (column or series))
        return PartOrder(priority, mode, column, series, version, is_declared, is_upper_bound)

    def _get_location(self, name: str) -> str:
        """Return the directory of the table log that lists the part `name`, below `root`."""
        return re.sub(r"(^|/)([^/]*=.*|[^/]*)$", "", name) if self.root else ""


def _encode_version(version: Version) -> str:
    """Return a text that sorts as `version` does."""
    return "".join(f"{len(digits):03}{digits}" for digits in map(str, version))
