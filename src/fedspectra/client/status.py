"""What `status` tells a bank about itself. It reads the state directory, and no coordinator."""

import msgspec

from fedspectra.client.config import ClientConfig
from fedspectra.client.feature_monitor import FeatureMonitor
from fedspectra.client.health import Health
from fedspectra.client.model_cache import load_model_version
from fedspectra.detection.explanation import find_monitoring_limit
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.notification import IncidentReport


class BankStatus(msgspec.Struct, frozen=True, kw_only=True):
    """A field is None until the client has received or done what it describes."""

    bank_id: str
    is_running: bool
    problems: list[str]
    """Those that `/readyz` lists."""
    model_warnings: list[str]
    """Why the scores are not of the latest model, and what the bank lacks for the next."""
    model_version: int | None
    version_received_at: float | None
    scoring_version: int | None
    last_ingest_at: float | None
    flagged: bool | None
    trust: float | None
    weight: float | None
    monitoring_limit: str | None
    incident: IncidentReport | None
    """The open one."""


def read_bank_status(config: ClientConfig) -> BankStatus:
    """Return the status as of the client's last report, and the last decision that it knows."""
    health, is_running = Health.load(config.state_directory), Health.is_live(config.state_directory)
    saved = load_model_version(config.state_directory)
    entry = saved.entry if saved else None
    reports = FeatureMonitor(config.state_directory).create_reports(entry) if entry else []
    return BankStatus(
        bank_id=read_kit(config.kit_directory, "bank").name,
        is_running=is_running,
        problems=health.list_problems() if is_running else [*health.input_problems],
        model_warnings=[
            *filter(None, (health.model_problem, health.hold.message if health.hold else None))
        ],
        model_version=saved.version if saved else None,
        version_received_at=health.version_received_at if saved else None,
        scoring_version=health.scoring_version,
        last_ingest_at=health.checked_at or None,
        flagged=entry.flagged if entry else None,
        trust=entry.trust if entry else None,
        weight=entry.weight if entry else None,
        monitoring_limit=find_monitoring_limit(
            entry.release, entry.evidence, entry.feed, entry.set_aside_tables
        )
        if entry
        else None,
        incident=next((each for each in reports if each.ended_at is None), None),
    )
