"""The operator's client of the coordinator."""

import asyncio
import base64
import logging
import secrets
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, Self, TypeVar
from urllib.parse import quote

import msgspec

from fedspectra.pki.authority import Authority
from fedspectra.protocol.bank_records import DIRECTIVES_PATH
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.configuration import ChangeProgress, Configuration, SignedConfiguration
from fedspectra.protocol.errors import InputError, VerificationError
from fedspectra.protocol.keys import KeyInventory, ReplicaFiles
from fedspectra.protocol.kit import Enrollment, ReplicaAddress, read_kit, validate_name
from fedspectra.protocol.limits import MAX_BANK_COUNT
from fedspectra.protocol.notification import Acknowledgement, IncidentReport
from fedspectra.protocol.operator import (
    BACKUP_PATH,
    MAX_BATCH_LENGTH,
    AuditAction,
    AuditRecord,
    Backup,
    BankRenewals,
    ConfigurationChange,
    EnrollmentChange,
    EnrollmentChanges,
    PolicyChange,
    RenewalReport,
    RollbackRequest,
)
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.request_size import split_by_size
from fedspectra.protocol.status import ClusterStatus
from fedspectra.protocol.wire import (
    SIGNATURE_HEADER,
    RejectedError,
    SignedHeader,
    VersionHeader,
    decode_reply,
)
from fedspectra.transport import Transport

logger = logging.getLogger(__name__)

Reply = TypeVar("Reply")

_POLL_INTERVAL = 0.1
_STATUS_INTERVAL = 0.5


class EnrollmentRequest(NamedTuple):
    """The arguments of `OperatorClient.enroll`."""

    account_count: int
    key_digest: Digest
    bank_codes: Sequence[str] | None = None
    is_suspended: bool = False


class OperatorClient:
    """Reads the cluster's state and changes its enrollment, with failover between the replicas.

    A request raises UnavailableError after `timeout` seconds without progress in a reply. With None
    it retries until cancelled.

        async with OperatorClient(Path("consortium/operator")) as operator:
            header = await operator.wait_for_version(1)
    """

    def __init__(
        self, kit_directory: Path, timeout: float | None = None, replica_url: str | None = None
    ) -> None:
        self.kit = read_kit(kit_directory, "operator", "observer")
        self.kit_directory = kit_directory
        self._transport = Transport(kit_directory, replica_url)
        self.configuration = self._transport.configuration
        self._timeout = timeout

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._transport.close()

    async def get_status(self) -> ClusterStatus:
        """Return the cluster as one replica sees it."""
        return await self._request_json("GET", "/v1/status", ClusterStatus)

    async def wait_for_version(self, version: int) -> VersionHeader:
        """Return the header of a committed version that is at least `version`."""
        path = f"/v1/versions/next/header?after={version - 1}"
        while (response := await self._transport.request("GET", path)).status == 204:
            pass
        return decode_reply(response.body, VersionHeader)

    async def get_signed_header(self, version: int | None = None) -> SignedHeader:
        """Return the header of `version`, or of the latest one, after checking its signature."""
        path = f"/v1/versions/{'latest' if version is None else version}/header"
        response = await self._transport.request("GET", path, timeout=self._timeout)
        signature = base64.b64decode(response.headers.get(SIGNATURE_HEADER.lower(), ""))
        if not self.configuration.is_header_signed(response.body, signature):
            raise VerificationError(
                f"version {decode_reply(response.body, VersionHeader).version}: the header's "
                f"signature does not match the verification key in {self.kit_directory}"
            )
        return SignedHeader(header=response.body.decode(), signature=signature)

    async def get_manifest(self, version: int) -> bytes:
        """Return the manifest of `version`."""
        return await self._request_bytes(f"/v1/versions/{version}/manifest")

    async def get_policy(self, version: int | None = None) -> Policy:
        """Return the banks' settings in `version` or the latest one. The others are defaults."""
        path = f"/v1/versions/{'latest' if version is None else version}/policy"
        return await self._request_json("GET", path, Policy)

    async def get_model(self, version: int) -> bytes:
        """Return the model of `version` as a safetensors file."""
        return await self._request_bytes(f"/v1/versions/{version}/model")

    async def get_blob(self, digest: Digest) -> bytes:
        """Return the blob with `digest`, after checking its content."""
        return _check_digest(digest, await self._request_bytes(f"/v1/blobs/{digest}"))

    async def get_ancestors(self, digest: Digest) -> dict[Digest, bytes]:
        """Return, by digest, the header `digest` and some of its ancestors, or none of them."""
        headers = (await self._request_bytes(f"/v1/headers/{digest}")).splitlines()
        return {compute_digest(each): each for each in headers}

    async def list_packs(self) -> set[Digest]:
        """Return the names of one replica's intact packs."""
        return await self._request_json("GET", "/v1/packs", set[Digest])

    async def get_pack(self, name: Digest) -> bytes | None:
        """Return the pack `name` unverified, or None if the replica that answers lacks it."""
        try:
            return await self._request_bytes(f"/v1/packs/{name}")
        except RejectedError as error:
            if error.code != "not_found":
                raise
            return None

    async def get_directives(self, bank: ClientId, digest: Digest) -> bytes:
        """Return the encrypted directives `digest` of `bank`, after checking their content."""
        return _check_digest(
            digest, await self._request_bytes(f"{DIRECTIVES_PATH}/{bank}/{digest}")
        )

    async def get_enrollments(self) -> dict[ClientId, Enrollment]:
        """Return the enrollment of every bank, revoked ones included."""
        return await self._request_json("GET", "/v1/enrollments", dict[ClientId, Enrollment])

    async def get_audit_log(self) -> tuple[AuditRecord, ...]:
        """Return every operator change, in commit order."""
        return await self._request_json("GET", "/v1/audit", tuple[AuditRecord, ...])

    async def get_backup(self) -> Backup:
        """Return the head, the enrollments and the audit log as they were at one moment."""
        return await self._request_json("GET", BACKUP_PATH, Backup)

    async def get_incidents(self) -> list[IncidentReport]:
        """Return every incident, oldest first."""
        return await self._request_json("GET", "/v1/incidents", list[IncidentReport])

    async def acknowledge_incident(self, incident_id: str, note: str = "") -> None:
        """Record that the incident is being handled. A `note` replaces the previous one."""
        path = f"/v1/incidents/{quote(incident_id, safe='')}/acknowledgements"
        acknowledgement = Acknowledgement(operation_id=secrets.token_hex(16), note=note)
        await self._request_json("POST", path, AuditRecord, acknowledgement)

    async def enroll(
        self,
        client_id: ClientId,
        account_count: int,
        key_digest: Digest,
        bank_codes: Sequence[str] | None = None,
        *,
        is_suspended: bool = False,
    ) -> None:
        """Enroll a bank, give a revoked one a new key, or change a bank's account count or codes.

        If `bank_codes` is None, the bank keeps its codes. `is_suspended` also suspends the bank.
        Without it, an existing suspension lasts, unless the bank was revoked since.
        """
        request = EnrollmentRequest(account_count, key_digest, bank_codes, is_suspended)
        current = (await self.get_enrollments()).get(client_id)
        if enrollment := _plan_enrollment(client_id, current, request):
            await self._put_enrollment(client_id, enrollment)

    async def enroll_banks(
        self, requests: Mapping[ClientId, EnrollmentRequest], *, suspends_enrolled: bool = False
    ) -> None:
        """Do as `enroll` for many banks, in atomic batches. Repeating it changes nothing twice.

        Without `suspends_enrolled`, `is_suspended` applies only to a new or readmitted bank.
        """
        current = await self.get_enrollments()
        changes = [
            (name, enrollment)
            for name, request in requests.items()
            for known in [current.get(name)]
            for may_suspend in [suspends_enrolled or known is None or known.revoked]
            for suspends in [request.is_suspended and may_suspend]
            if (
                enrollment := _plan_enrollment(name, known, request._replace(is_suspended=suspends))
            )
        ]
        count = len({name for name, each in current.items() if not each.revoked} | {*requests})
        if count > MAX_BANK_COUNT:
            raise InputError(f"{count} banks would exceed the limit of {MAX_BANK_COUNT}.")
        start = 0
        for batch in map(dict, split_by_size(changes, MAX_BATCH_LENGTH)):
            change = EnrollmentChanges(operation_id=secrets.token_hex(16), enrollments=batch)
            try:
                await self._request_json("POST", "/v1/enrollments", int, change)
            except RejectedError as error:
                raise InputError(
                    f"{error} The first {start} of {len(changes)} changes are enrolled, and count "
                    "toward the quorum. Correct the cause, and repeat the command."
                ) from error
            start += len(batch)

    async def set_suspension(self, client_id: ClientId, *, is_suspended: bool) -> None:
        """Take the bank's accounts out of the quorum, or return them. Its key stays valid.

        An update that the open round has accepted still counts. Raise InputError if the bank is
        not enrolled, or is revoked.
        """
        current = await self._get_enrollment(client_id)
        if current.revoked:
            raise InputError(f"bank {client_id!r} is revoked. Enroll it with a new key first.")
        await self._change_enrollment(client_id, current, suspended=is_suspended)

    async def revoke(self, client_id: ClientId) -> None:
        """Refuse the bank's further requests, and remove its accounts from the quorum."""
        await self._change_enrollment(
            client_id, await self._get_enrollment(client_id), revoked=True
        )

    async def revoke_observer(self, name: str) -> None:
        """Refuse every observer kit with `name`, for good."""
        validate_name(name)
        await self._request_json("POST", f"/v1/observers/{name}/revocation", AuditRecord)

    async def accept_baseline(self, client_id: ClientId) -> None:
        """Make the bank's current signature its trusted baseline."""
        current = await self._get_enrollment(client_id)
        if current.revoked:
            raise InputError(f"bank {client_id!r} is revoked and has no baseline. Enroll it first.")
        acceptance_count = current.baseline_acceptance_count + 1
        await self._change_enrollment(
            client_id, current, baseline_acceptance_count=acceptance_count
        )

    async def roll_back(self, source_version: int) -> int:
        """Publish the model of `source_version` as a new version, and return its number.

        With another `[model]` than the latest, that version only proposes it.
        """
        request = RollbackRequest(operation_id=secrets.token_hex(16), source_version=source_version)
        return await self._request_json("POST", "/v1/rollbacks", int, request)

    async def set_policy(self, policy: Policy) -> int:
        """Publish a version with `policy`, unless the latest has it; return that version.

        It only proposes another `policy.model`, which applies once enough banks are ready.
        """
        change = PolicyChange(operation_id=secrets.token_hex(16), policy=policy)
        current = await self.get_policy()
        if current.model != policy.model:
            from fedspectra.learning.initialization import plan_initialization  # Loads PyTorch.

            initialization = plan_initialization(current.model, policy.model)
            if initialization.is_new_network:
                logger.warning(
                    "Architecture %r cannot keep its weights under other features, so the new "
                    "model starts untrained. Banks keep their scores until it passes their gate.",
                    policy.model.architecture,
                )
            change = msgspec.structs.replace(change, initialization=initialization)
        return await self._request_json("PUT", "/v1/policy", int, change)

    async def wait_for_model_change(self, timeout: float) -> ClusterStatus:
        """Return the status once it has no proposal, or else after `timeout` seconds."""
        await self.get_signed_header()  # The replica then has every committed version.
        deadline = time.monotonic() + timeout
        while (status := await self.get_status()).proposal and time.monotonic() < deadline:
            await asyncio.sleep(_STATUS_INTERVAL)
        return status

    async def get_configuration(self) -> Configuration:
        """Return the latest configuration, with the replicas' peer addresses."""
        signed = await self._request_json("GET", "/v1/latest-configuration", SignedConfiguration)
        self.configuration.adopt_record(signed)
        if self.configuration.signed.signature:
            return self.configuration.current
        return decode_reply(signed.configuration, Configuration)

    def sign_configuration(self, configuration: Configuration) -> SignedConfiguration:
        """Return `configuration` with the signature of the authority in the operator's kit."""
        content = msgspec.json.encode(configuration)
        signature = Authority.load(self.kit_directory).sign_content(content)
        return SignedConfiguration(configuration=content.decode(), signature=signature)

    async def publish_configuration(
        self, changed: Configuration, action: AuditAction, subject: str, detail: str
    ) -> Configuration:
        """Publish `changed` under the next sequence number, with an audit record, and return it.

        `changed` has the sequence number of the configuration from which it was derived. If that
        is no longer the latest, `RejectedError` is raised with the code `conflict`.
        """
        configuration = msgspec.structs.replace(changed, sequence=changed.sequence + 1)
        change = ConfigurationChange(
            operation_id=secrets.token_hex(16),
            signed=self.sign_configuration(configuration),
            action=action,
            subject=subject,
            detail=detail,
        )
        request = asyncio.create_task(
            self._request_json("PUT", "/v1/latest-configuration", int, change)
        )
        try:
            # A change can end the quorum before the reply. That a replica serves it is proof too.
            while not request.done() and self.configuration.signed != change.signed:
                await asyncio.wait([request], timeout=_POLL_INTERVAL)
            if request.done():
                request.result()
        finally:
            request.cancel()
        return configuration

    async def list_ready_replicas(self) -> list[str]:
        """Return the names of the replicas that answer a peer now, and take part in the rounds."""
        return await self._request_json("GET", "/v1/ready-replicas", list[str])

    async def probe_peer_address(self, address: ReplicaAddress) -> str | None:
        """Return why a replica cannot reach the process at `address`, or None if it can."""
        return await self._request_json("POST", "/v1/replica-probes", str, address) or None

    async def advance_change(self, sequence: int) -> ChangeProgress:
        """Have the replicas continue the change in the configuration with number `sequence`."""
        return await self._request_json("POST", f"/v1/replica-changes/{sequence}", ChangeProgress)

    async def report_renewal(self, certificate: bytes) -> None:
        """Record the renewed PEM `certificate` in the audit log."""
        report = RenewalReport(operation_id=secrets.token_hex(16), certificate=certificate.decode())
        await self._request_json("POST", "/v1/renewals", AuditRecord, report)

    async def get_bank_certificates(self) -> dict[ClientId, str]:
        """Return the latest PEM certificate of each bank whose client asks for renewals."""
        return await self._request_json("GET", "/v1/bank-certificates", dict[ClientId, str])

    async def publish_bank_certificates(self, certificates: list[str]) -> None:
        """Have the replicas hand these PEM `certificates` to their banks, and audit them."""
        for start in range(0, len(certificates), MAX_BATCH_LENGTH):
            batch = certificates[start : start + MAX_BATCH_LENGTH]
            renewals = BankRenewals(operation_id=secrets.token_hex(16), certificates=batch)
            await self._request_json("POST", "/v1/bank-certificates", int, renewals)

    async def get_key_inventory(self) -> KeyInventory:
        """Return the replicas' certificates, and the banks that cannot learn a signing key."""
        return await self._request_json("GET", "/v1/key-inventory", KeyInventory)

    async def fetch_replica_files(self, certificate: bytes) -> ReplicaFiles:
        """Return `genesis.json`, and the signing key encrypted to the PEM replica `certificate`."""
        return await self._request_json("POST", "/v1/replica-files", ReplicaFiles, certificate)

    async def _get_enrollment(self, client_id: ClientId) -> Enrollment:
        enrollments = await self.get_enrollments()
        if client_id not in enrollments:
            raise InputError(
                f"bank {client_id!r} is not enrolled. `fedspectra status --json` lists the banks."
            )
        return enrollments[client_id]

    async def _change_enrollment(
        self, client_id: ClientId, current: Enrollment, **fields: object
    ) -> None:
        """Record the change also if `current` has `fields`: a restore may merge another branch."""
        changed = msgspec.structs.replace(current, **fields, change_count=current.change_count + 1)
        await self._put_enrollment(client_id, changed)

    async def _put_enrollment(self, client_id: ClientId, enrollment: Enrollment) -> None:
        change = EnrollmentChange(operation_id=secrets.token_hex(16), enrollment=enrollment)
        await self._request_json("PUT", f"/v1/enrollments/{client_id}", Enrollment, change)

    async def _request_bytes(self, path: str) -> bytes:
        request = self._transport.request("GET", path, timeout=self._timeout, awaits_body=True)
        return (await request).body

    async def _request_json(
        self, method: str, path: str, reply_type: type[Reply], request: object = None
    ) -> Reply:
        body = b"" if request is None else msgspec.json.encode(request)
        response = await self._transport.request(
            method, path, body, self._timeout, awaits_body=True
        )
        return decode_reply(response.body, reply_type)


def _plan_enrollment(
    client_id: ClientId, current: Enrollment | None, request: EnrollmentRequest
) -> Enrollment | None:
    """Return the enrollment that follows `current` under `request`, or None if it is unchanged."""
    validate_name(client_id)
    current = current or Enrollment(0, request.key_digest)
    if current.key_digest != request.key_digest and not current.revoked:
        raise InputError(
            f"bank {client_id!r} is enrolled with another key. Choose another id, or revoke "
            "the bank first to replace its key."
        )
    return _replace_fields(
        current,
        account_count=request.account_count,
        bank_codes=current.bank_codes if request.bank_codes is None else tuple(request.bank_codes),
        key_digest=request.key_digest,
        revoked=False,
        suspended=request.is_suspended or (current.suspended and not current.revoked),
    )


def _replace_fields(current: Enrollment, **fields: object) -> Enrollment | None:
    """Return the successor of `current` with `fields`, or None if it is stored and has them."""
    if msgspec.structs.replace(current, **fields) == current and current.account_count:
        return None
    return msgspec.structs.replace(current, **fields, change_count=current.change_count + 1)


def _check_digest(digest: Digest, content: bytes) -> bytes:
    if compute_digest(content) != digest:
        raise VerificationError(f"blob {digest} arrived with digest {compute_digest(content)}")
    return content
