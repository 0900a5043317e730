"""A start-up kit: the directory that tells one process who it is and where the replicas are."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedspectra.pki.layout import REQUEST
from fedspectra.pki.role import Role
from fedspectra.protocol.bank_codes import normalize_bank_code
from fedspectra.protocol.base import Digest, Message
from fedspectra.protocol.errors import ConfigurationError, InputError

KIT_FILE = "kit.json"
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")

Record = TypeVar("Record")


class ReplicaAddress(Message, frozen=True, omit_defaults=True):
    """Where other machines reach one replica."""

    name: str
    host: str
    port: int
    """With `host`, the public HTTPS address, for banks and the operator."""
    peer_port: int
    """etcd peer port, for the other replicas only."""
    peer_host: str | None = None
    peer_api_port: int | None = None
    """These replace `host` and `port` for the other replicas, such as on a private network."""

    @property
    def peer_endpoint(self) -> tuple[str, int]:
        """The host and HTTPS port that the other replicas use."""
        return self.peer_host or self.host, self.peer_api_port or self.port

    @property
    def url(self) -> str:
        return format_url(self.host, self.port)

    @property
    def peer_url(self) -> str:
        return format_url(self.peer_endpoint[0], self.peer_port)


class Kit(Message, frozen=True, kw_only=True):
    """The content of `kit.json`."""

    format_version: Literal[1] = 1
    role: Role
    name: str
    replicas: tuple[ReplicaAddress, ...]


class Enrollment(Message, frozen=True, omit_defaults=True):
    """What the consortium records about a bank."""

    account_count: int
    key_digest: Digest
    """Digest of the only public key that may act as this bank."""
    revoked: bool = False
    baseline_acceptance_count: int = 0
    """Increased each time an operator accepts the bank's current signature as its baseline."""
    change_count: int = 0
    """Increased by each change, so that a delayed request cannot undo a later one."""
    bank_codes: tuple[str, ...] = ()
    """Codes besides its id by which other banks' `src_bank` and `dst_bank` columns name it."""
    suspended: bool = False
    """Whether the operator has taken the bank out of the rounds. Its key stays valid."""

    @property
    def is_active(self) -> bool:
        """Whether the bank's accounts are enrolled data, and its new updates may count."""
        return not (self.revoked or self.suspended)

    def list_codes(self, client_id: str) -> set[str]:
        """Return the normalized codes of this bank, whose id is `client_id`."""
        return {normalize_bank_code(code) for code in (client_id, *self.bank_codes)}


def list_public_addresses(replicas: Iterable[ReplicaAddress]) -> tuple[ReplicaAddress, ...]:
    """Return `replicas` without their peer addresses, which only the replicas use."""
    return tuple(ReplicaAddress(r.name, r.host, r.port, r.peer_port) for r in replicas)


def format_url(host: str, port: int) -> str:
    """Return the HTTPS URL of `host`, which may be an IPv6 address."""
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def validate_name(name: str) -> None:
    """Raise InputError unless `name` is safe as a path component, URL segment and etcd key."""
    if not NAME_PATTERN.fullmatch(name):
        raise InputError(
            f"name {name!r} is invalid. Use 1 to 64 ASCII letters, digits, '.', '_' or '-', "
            "starting with a letter or digit."
        )


def encode_kit(kit: Kit) -> bytes:
    """Return the content of `kit.json`."""
    return msgspec.json.format(msgspec.json.encode(kit)) + b"\n"


def read_kit_file(path: Path, record_type: type[Record]) -> Record:
    """Return the JSON file of a kit at `path` as a `record_type`."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except (FileNotFoundError, NotADirectoryError) as error:
        advice = "`fedspectra init` and `fedspectra enroll` write kits."
        if path.with_name(REQUEST).exists():
            advice = f"Send {REQUEST} to the operator, and copy the returned files there."
        raise ConfigurationError(
            f"{path.parent} is not a start-up kit: {path.name} is missing. {advice}"
        ) from error
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"{path}: {error}. Restore the file from the kit.") from error


def read_kit(directory: Path, *roles: Role) -> Kit:
    """Return the kit in `directory`, which must have one of `roles` if any are given."""
    kit = read_kit_file(directory / KIT_FILE, Kit)
    if roles and kit.role not in roles:
        raise ConfigurationError(
            f"{directory} is the kit of {kit.role} {kit.name!r}. Pass a kit "
            f"with role {' or '.join(map(repr, roles))}."
        )
    return kit
