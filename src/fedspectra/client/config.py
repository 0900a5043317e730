"""The bank's configuration file."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec
from yarl import URL

from fedspectra.client.serving.settings import ServingSettings
from fedspectra.learning.examples import ExampleSettings
from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.signature.feed.schedule import FeedSchedule
from fedspectra.tables import BankSource
from fedspectra.tables.source import InputOptions
from fedspectra.tables.urls import Url, parse_url
from fedspectra.transport.webhook import parse_webhook_url

_DEFAULT_METRICS_HOST = "127.0.0.1"
"""Loopback, because the metrics and the probes have no authentication."""


@dataclass(frozen=True, kw_only=True)
class ClientConfig:
    """The identity, input files and state directory of one bank."""

    kit_directory: Path
    state_directory: Path
    source: BankSource
    repair: bool = True
    """Repair the graph locally while the bank is flagged."""
    metrics_port: int | None = None
    """Port of the Prometheus metrics and the probes; None serves none."""
    metrics_host: str = _DEFAULT_METRICS_HOST
    webhook_url: URL | None = None
    """Receives the bank's incidents, stalled rounds and unreachable replicas."""
    examples: ExampleSettings = field(default_factory=ExampleSettings)
    feed: FeedSchedule = field(default_factory=FeedSchedule)
    """When the export job delivers transfers."""
    matching: bool = False
    """Send keyed hashes of sampled transfers to their counterparties, and match theirs. That finds
    more faults (journal/matching.md), and is off only because it needs the bank's consent."""
    serving: ServingSettings | None = None
    """Of `fedspectra serve`."""
    scores_directory: Path | None = None
    """Where the running client publishes scores; None publishes none."""

    def __post_init__(self) -> None:
        for name in ("kit_directory", "state_directory", "scores_directory"):
            if (path := getattr(self, name)) is not None:
                object.__setattr__(self, name, Path(path))
        self.check_outside_input(self.state_directory, "state_directory")
        if self.scores_directory:
            self.check_outside_input(self.scores_directory, "output.scores")
            other_paths = [self.state_directory, *(p.parent for p in self.source.list_paths())]
            if self.scores_directory.resolve() in map(Path.resolve, other_paths):
                raise ConfigurationError(
                    f"output.scores {self.scores_directory} also holds the input tables or the "
                    "state, which a query would read as scores. Choose a directory of its own."
                )

    def check_outside_input(self, path: Path, description: str) -> None:
        """Raise `ConfigurationError` if writing `path` would change the input tables."""
        for input_path in self.source.list_paths():
            if path.resolve().is_relative_to(input_path.resolve()):
                raise ConfigurationError(
                    f"{description} {path} would change the input table {input_path}. "
                    "Choose a path outside the input tables."
                )


_Location = str | Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]


class _InputSection(InputOptions, frozen=True, kw_only=True):
    accounts: _Location
    transfers: _Location
    labels: _Location | None = None
    control_totals: _Location | None = None


class _OutputSection(Message, frozen=True, kw_only=True):
    scores: str | None = None


class _ReconciliationSection(Message, frozen=True, kw_only=True):
    matching: bool = False


class _ConfigFile(Message, frozen=True, kw_only=True):
    input: _InputSection
    output: _OutputSection = _OutputSection()
    examples: ExampleSettings = ExampleSettings()
    feed: FeedSchedule = FeedSchedule()
    reconciliation: _ReconciliationSection = _ReconciliationSection()
    serving: ServingSettings | None = None
    kit_directory: str = "kit"
    state_directory: str = "state"
    repair: bool = True
    metrics_port: int | None = None
    metrics_host: str = _DEFAULT_METRICS_HOST
    webhook_url: str | None = None


def load_client_config(path: Path | str) -> ClientConfig:
    """Return the configuration in a TOML file. Its paths are relative to the file's directory."""
    path = Path(path)
    try:
        config = msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), _ConfigFile)
    except OSError as error:
        raise ConfigurationError(f"{path}: {error.strerror}. Check the path.") from error
    except (ValueError, ConfigurationError) as error:
        raise ConfigurationError(f"{path}: {error}") from error
    if config.metrics_port is not None and not 0 < config.metrics_port < 65_536:
        raise ConfigurationError(f"{path}: metrics_port is {config.metrics_port}; use 1 to 65535.")

    def resolve_path(value: str) -> Path:
        return path.absolute().parent / Path(value).expanduser()

    def resolve_location(value: str) -> Path | Url:
        return parse_url(value, resolve_path(config.state_directory) / "spool") or resolve_path(
            value
        )

    options = msgspec.structs.asdict(config.input)
    for name in ("accounts", "transfers", "labels", "control_totals"):
        if isinstance(options[name], tuple):
            options[name] = tuple(map(resolve_location, options[name]))
        elif options[name] is not None:
            options[name] = resolve_location(options[name])
    return ClientConfig(
        kit_directory=resolve_path(config.kit_directory),
        state_directory=resolve_path(config.state_directory),
        source=BankSource(**options),
        repair=config.repair,
        metrics_port=config.metrics_port,
        metrics_host=config.metrics_host,
        webhook_url=parse_webhook_url(url, f"{path}: webhook_url")
        if (url := config.webhook_url)
        else None,
        examples=config.examples,
        serving=config.serving and config.serving.resolve_paths(resolve_path),
        feed=config.feed,
        matching=config.reconciliation.matching,
        scores_directory=resolve_path(config.output.scores) if config.output.scores else None,
    )
