"""Decides which files of a directory tree are a table's parts, and records every other one."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from glob import escape
from itertools import islice
from shlex import quote

from msgspec.structs import replace

from fedspectra.protocol.errors import InputError
from fedspectra.tables.parts import Listing, Part, Partition, SkippedFile
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.commit_logs import (
    find_unloaded_names,
    read_streamed_names,
    read_uncommitted_names,
)
from fedspectra.tables.sources.copies import find_copies
from fedspectra.tables.sources.delta import list_delta_parts
from fedspectra.tables.sources.directories import Directory, Entries, RefusedPart
from fedspectra.tables.sources.names import classify_name, match_globs, parse_partition

_MAX_SKIPPED_FILES_PER_DIRECTORY = 100
"""A skipped directory can be an archive or a file system's snapshots, too large for every round."""
_EXCLUDED = "excluded"
_UNCOMMITTED = "not in its writer's commit log or manifest"


def list_directory(directory: Directory, options: TableOptions) -> Listing:
    """Return the parts below `directory` in natural order (2 before 10), and the skipped files.

    `directory` can be a partition of a table whose log is above it.
    """
    selection = _Selection(directory.name, options)
    return Listing(selection.list_root(directory), selection.skipped)


class _Selection:
    def __init__(self, root_name: str, options: TableOptions) -> None:
        self._prefix, self._options = f"{root_name}/", options
        self.skipped: list[SkippedFile] = []

    def list_root(self, directory: Directory) -> list[Part]:
        ancestors, subpath = directory.list_ancestors(), ""
        for depth, root in enumerate(ancestors):
            name = root.name.rpartition("/")[2]
            if root.find_directory(".hoodie") or _is_iceberg_data(ancestors[depth:]):
                raise _create_layout_error(directory.name)
            if log := root.find_directory("_delta_log"):
                return self._select_logged(list_delta_parts(directory, log, (), subpath))
            if depth and (log := root.find_directory("_spark_metadata")):
                return self._select_streamed(self._walk_directory(directory, ()), log)
            if not parse_partition(name):
                break
            subpath = f"{name}/{subpath}"
        return self._walk_directory(directory, ())

    def _walk_directory(self, directory: Directory, partition: Partition) -> list[Part]:
        entries = directory.list_entries()
        if log := entries.directories.get("_delta_log"):
            return self._select_logged(list_delta_parts(directory, log, partition))
        parts = self._walk_entries(directory, entries, partition)
        if log := entries.directories.get("_spark_metadata"):
            parts = self._select_streamed(parts, log)
        if stale_names := find_unloaded_names(entries.files, parts):
            parts = [p for p in parts if p.name not in stale_names or self._keep(p, _UNCOMMITTED)]
        return parts

    def _walk_entries(
        self, directory: Directory, entries: Entries, partition: Partition
    ) -> list[Part]:
        files, directories = entries
        names = [*map(classify_name, files), *(classify_name(name, True) for name in directories)]
        originals = {name: part for name, part in files.items() if not self._is_excluded(part.name)}
        reasons = {name: f"a copy of {other}" for name, other in find_copies(originals).items()}
        reasons |= dict.fromkeys(read_uncommitted_names(files), _UNCOMMITTED)
        parts: list[Part] = []
        jobs: dict[str, list[Part]] = {}
        for name in sorted(names):
            if name.is_table_metadata and not self._is_declared(f"{directory.name}/{name.text}"):
                raise _create_layout_error(f"{directory.name}/{name.text}")
            if name.is_directory:
                columns = partition + parse_partition(name.text)
                parts += self._enter_directory(directories[name.text], columns, name.skip_reason)
            elif self._keep(part := files[name.text], name.skip_reason or reasons.get(name.text)):
                if name.is_undecided and not self._is_included(part.name):
                    part = _refuse_undecided(part, name.text)
                group = jobs.setdefault(name.job_id, []) if name.job_id else parts
                group.append(self._locate_part(part, partition))
        # Random names have no order. The oldest parts must come first, as only they expire cheaply.
        for group in sorted(jobs.values(), key=lambda group: directory.get_write_time(group[0])):
            parts += group
        return parts

    def _enter_directory(
        self, directory: Directory, partition: Partition, skip_reason: str | None
    ) -> list[Part]:
        is_excluded = self._is_excluded(directory.name)
        # The second name matches a glob such as "_late/*".
        is_included = any(map(self._is_included, (directory.name, f"{directory.name}/")))
        if not is_excluded and (is_included or not skip_reason):
            return self._walk_directory(directory, partition)
        reason = f"its directory is {_EXCLUDED if is_excluded else skip_reason}"
        prefix = f"{self._get_relative_name(directory.name)}/"
        if not is_excluded and (
            globs := [g for g in self._options.include if g.startswith(prefix)]
        ):
            parts = self._walk_directory(directory, partition)
            others = {part for part in parts if not match_globs(part.relative_name, globs)}
            self.skipped += [SkippedFile(p.name, reason) for p in parts if p in others and p.size]
            return [part for part in parts if part not in others]
        files = [*islice(_iter_files(directory), _MAX_SKIPPED_FILES_PER_DIRECTORY + 1)]
        self.skipped += [SkippedFile(part.name, reason) for part in files if part.size > 0]
        if len(files) > _MAX_SKIPPED_FILES_PER_DIRECTORY:
            self.skipped.append(SkippedFile(f"{directory.name}/*", reason))
        return []

    def _keep(self, part: Part, skip_reason: str | None) -> bool:
        """Return whether `part` is read, given the default's `skip_reason`. Otherwise record it."""
        if self._is_excluded(part.name):
            skip_reason = _EXCLUDED
        elif not skip_reason:
            return True
        elif self._is_included(part.name):
            # "*.csv" must not bring back a copy or an uncommitted file, but its own name does.
            names = {name := part.name.rpartition("/")[2], self._get_relative_name(part.name)}
            if classify_name(name).skip_reason == skip_reason or names & {*self._options.include}:
                return True
        if part.size > 0:
            self.skipped.append(SkippedFile(part.name, skip_reason))
        return False

    def _select_streamed(self, parts: list[Part], log: Directory) -> list[Part]:
        names = read_streamed_names(log.list_entries().files)
        return [
            p for p in parts if p.name.rpartition("/")[2] in names or self._keep(p, _UNCOMMITTED)
        ]

    def _select_logged(self, parts: list[Part]) -> list[Part]:
        """Return those of a Delta table's `parts` that no `exclude` glob or directory covers."""
        selected = []
        for part in (self._locate_part(part, part.partition) for part in parts):
            names = part.relative_name.split("/") if self._options.exclude else []
            if any(self._is_excluded("/".join(names[: i + 1])) for i in range(len(names))):
                self.skipped.append(SkippedFile(part.name, _EXCLUDED))
            else:
                selected.append(part)
        return selected

    def _locate_part(self, part: Part, partition: Partition) -> Part:
        return replace(part, partition=partition, relative_name=self._get_relative_name(part.name))

    def _get_relative_name(self, name: str) -> str:
        return name.removeprefix(self._prefix)

    def _is_included(self, name: str) -> bool:
        """Return whether an `include` glob matches. A wildcard does not match a leading . or _."""
        globs: Sequence[str] = self._options.include
        if classify_name(name.rpartition("/")[2]).skip_reason == "hidden":
            globs = [glob for glob in globs if not glob.rstrip("/").split("/")[-1].startswith("*")]
        return match_globs(self._get_relative_name(name), globs)

    def _is_excluded(self, name: str) -> bool:
        globs = self._options.exclude
        return bool(globs) and match_globs(self._get_relative_name(name), globs)

    def _is_declared(self, name: str) -> bool:
        return self._is_included(name) or self._is_excluded(name)


def _iter_files(directory: Directory) -> Iterator[Part]:
    with suppress(OSError):  # A skipped directory, such as lost+found, need not be readable.
        files, directories = directory.list_entries(_MAX_SKIPPED_FILES_PER_DIRECTORY + 1)
        yield from files.values()
        for child in directories.values():
            yield from _iter_files(child)


def _is_iceberg_data(ancestors: list[Directory]) -> bool:
    if len(ancestors) < 2 or not ancestors[0].name.endswith("/data"):
        return False
    metadata = ancestors[1].find_directory("metadata")
    names = metadata.list_entries().files if metadata else ()
    return any(name.endswith(".metadata.json") for name in names)


def _refuse_undecided(part: Part, name: str) -> Part:
    glob = quote(f"*.{escape(name.split('.')[-2])}.????????")
    message = (
        f"the name can be that of a partial download. Pass --exclude {glob} if such files are, or "
        f"--include {glob} if they are parts."
    )
    return RefusedPart(part.name, part.size, part.revision, message=message)


def _create_layout_error(name: str) -> InputError:
    return InputError(
        f"{name}: this is an Iceberg, Hudi or Hive ACID table, whose files include deleted, "
        "superseded or uncommitted rows. Export its current rows as Parquet or as a Delta table, "
        "or name an Iceberg table as iceberg://CATALOG/NAMESPACE.TABLE."
    )
