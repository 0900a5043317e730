"""Empty files that say whose a data directory is, that a kit's consortium has run, and its floors.

Their names are their content, so neither a flipped bit nor a lack of free blocks affects them.
"""

import logging
import re
from pathlib import Path

from fedspectra.pki import layout
from fedspectra.pki.authority import read_authority_digest
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.system.files import sync_directory

logger = logging.getLogger(__name__)

_CONSORTIUM_PREFIX = "consortium-"
_FLOOR_PATTERN = re.compile("version-floor-([0-9]+)-at-([0-9]+)")


def check_consortium_marker(kit_directory: Path, data_directory: Path) -> None:
    """Raise `ConfigurationError` if a replica of another consortium has used `data_directory`."""
    markers = list(data_directory.glob(_CONSORTIUM_PREFIX + "[0-9a-f]" * 64))
    if markers and _get_marker_path(kit_directory, data_directory) not in markers:
        raise ConfigurationError(
            f"{data_directory} holds the data of another consortium than the kit {kit_directory}: "
            f"see {markers[0].name}. Pass that consortium's kit, or another --data-directory."
        )


def write_consortium_marker(kit_directory: Path, data_directory: Path) -> None:
    """Record durably that `data_directory` belongs to the consortium of `kit_directory`."""
    _create_file(_get_marker_path(kit_directory, data_directory))


def has_start_record(kit_directory: Path) -> bool:
    """Return whether the replica of this kit has been a verified member of its consortium."""
    return (kit_directory / layout.START_RECORD).exists()


def write_start_record(kit_directory: Path) -> None:
    """Record the first start in the kit, which outlasts the data directory. One kit suffices."""
    try:
        _create_file(kit_directory / layout.START_RECORD)
    except OSError as error:
        logger.warning(
            "cannot record the first start in the kit: %s. Create that empty file, so that the "
            "replicas never start a second history on empty disks.",
            error,
        )


def read_floor_records(kit_directory: Path) -> dict[int, int]:
    """Return the floors of restores and skips in the kit, with its Unix time in milliseconds."""
    matches = (_FLOOR_PATTERN.fullmatch(path.name) for path in kit_directory.glob("version-*"))
    return {int(match[1]): int(match[2]) for match in matches if match}


def write_floor_record(kit_directory: Path, floor: int, timestamp: float) -> None:
    """Record the `floor` of the Unix time `timestamp` in the kit, unless it has that floor."""
    try:
        if floor not in read_floor_records(kit_directory):
            _create_file(kit_directory / f"version-floor-{floor}-at-{int(1000 * timestamp)}")
    except OSError as error:
        logger.warning("cannot record version floor %d in the kit: %s. Back up now.", floor, error)


def _get_marker_path(kit_directory: Path, data_directory: Path) -> Path:
    return data_directory / (_CONSORTIUM_PREFIX + read_authority_digest(kit_directory))


def _create_file(path: Path) -> None:
    if not path.exists():
        path.touch()
        sync_directory(path.parent)
