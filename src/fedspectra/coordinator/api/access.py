"""Whether the sender of a request is a current party of the consortium."""

import asyncio
import contextlib

from fedspectra.coordinator.api.versions import check_known_version
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.http.messages import Request
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.rounds.admission import check_enrollment
from fedspectra.protocol.configuration import CONFIGURATION_PATH
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.wire import RejectedError

PUBLIC_PATHS = ("/healthz", "/readyz", CONFIGURATION_PATH)
"""Open to former parties, which learn their exclusion from the configuration."""
_LOCAL_READ_TIMEOUT = 1.0


class AccessControl:
    """The one check of revocations, for a request's start, the end of its body, and its reply."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica

    def check_key(self, request: Request) -> None:
        """Raise `RejectedError` if the configuration refuses the sender. This needs no etcd."""
        identity, store = request.identity, self._replica.config.configuration
        if identity.key_digest in store.get_revoked_digests():
            if request.path != CONFIGURATION_PATH:
                raise RejectedError(
                    "forbidden",
                    f"key {identity.key_digest} of {identity.name!r} is revoked. "
                    "Use the current kit.",
                )
        elif (
            identity.role == "replica"
            and request.path not in PUBLIC_PATHS
            and not store.is_current_replica(identity)
        ):
            raise RejectedError(
                "forbidden",
                f"{identity.name!r} with key {identity.key_digest} is not a current replica",
            )

    def is_unknown_bank(self, request: Request) -> bool:
        """Return whether the sender is a bank without any enrollment, such as one that a cluster
        has lost together with its versions. That bank may still prove the loss."""
        identity = request.identity
        return identity.role == "bank" and identity.name not in self._replica.state.enrollments

    def check_party(self, request: Request) -> None:
        """Like `check_key`, and also refuse a revoked bank or observer."""
        self.check_key(request)
        identity, replica = request.identity, self._replica
        if request.path in PUBLIC_PATHS:
            return
        if request.path == "/v1/proofs" and self.is_unknown_bank(request):
            return
        if identity.role == "bank" and (
            error := check_enrollment(replica.state, identity.name, identity.key_digest)
        ):
            raise error
        if identity.role == "observer" and identity.name in replica.audit_log.revoked_observers:
            raise RejectedError(
                "forbidden",
                f"observer {identity.name!r} is revoked. Create one with another name.",
            )

    async def authorize_party(self, request: Request) -> None:
        """Update the records that `check_party` reads for the sender, and call it."""
        identity, replica = request.identity, self._replica
        if request.path not in PUBLIC_PATHS:
            if identity.role == "observer":
                await self._refresh_audit_log()
            elif identity.role == "bank" and replica.is_caught_up:
                if not check_enrollment(replica.state, identity.name, identity.key_digest):
                    self.check_key(request)
                    return
                if replica.is_ready:
                    await replica.metadata.write_barrier()  # A peer may just have enrolled it.
                    if self.is_unknown_bank(request):
                        await check_known_version(replica, request)
        self.check_party(request)

    async def _refresh_audit_log(self) -> None:
        """Without a majority, the copy must still be as recent as the version that is served."""
        replica = self._replica
        if replica.is_ready:
            await replica.audit_log.refresh()
            return
        head_revision = replica.metadata.view.head_revision
        with contextlib.suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(_LOCAL_READ_TIMEOUT):
                await replica.audit_log.refresh(serializable=True)
        if replica.audit_log.revision < head_revision:
            raise UnavailableError(replica.describe_unreadiness())
