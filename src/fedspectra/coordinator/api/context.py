"""What the request handlers share, and how they are registered."""

import functools
import re
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from fedspectra.coordinator.concurrency import MemoryBudget
from fedspectra.coordinator.dashboard.budget import TimeBudget
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.replica import Replica
from fedspectra.pki.role import Role
from fedspectra.pki.signing import HeaderSigner
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.keys import KeySet
from fedspectra.protocol.limits import MAX_MODEL_BYTES
from fedspectra.protocol.wire import SignedHeader

MONITORING_ROLES: tuple[Role, ...] = ("operator", "observer")
ALL_ROLES: tuple[Role, ...] = ("bank", "replica", *MONITORING_ROLES)
UPLOAD_BUDGET_BYTES = 128 << 20
_SPOOL_BUDGET_BYTES = 4 << 30
_BANK_SPOOL_BUDGET_BYTES = 2 * MAX_MODEL_BYTES
"""The uploads' temporary files, of all banks and of each. The second exceeds any valid body."""


class ApiContext:
    """A replica, and the state of its API."""

    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self.upload_budget = MemoryBudget(UPLOAD_BUDGET_BYTES)
        self.spool_budget = MemoryBudget(_SPOOL_BUDGET_BYTES)
        self.bank_spool_budgets = defaultdict[str, MemoryBudget](
            functools.partial(MemoryBudget, _BANK_SPOOL_BUDGET_BYTES)
        )
        self.dashboard_budget = TimeBudget()
        self.response_counts: Counter[int] = Counter()
        self._signer: tuple[KeySet, HeaderSigner] | None = None

    def get_signer(self) -> HeaderSigner:
        """Return the current signing key, or raise `UnavailableError` if the replica lacks it."""
        keys, kit_directory = self.replica.keys, self.replica.config.kit_directory
        if self._signer is None or self._signer[0] is not keys:
            try:
                signer = HeaderSigner.load(kit_directory, keys.encrypted_signing_keys)
            except OSError as error:
                raise UnavailableError(str(error)) from error
            self._signer = keys, signer
        signer = self._signer[1]
        if keys.verification_key not in (None, signer.verification_key):
            raise UnavailableError(f"the kit {kit_directory} has a replaced signing key")
        return signer

    def sign_header(self, content: bytes) -> SignedHeader:
        """Return the header `content` of any committed version, signed by the current key."""
        return _sign_header(self.get_signer(), content)


@functools.lru_cache(maxsize=4)
def _sign_header(signer: HeaderSigner, content: bytes) -> SignedHeader:
    return SignedHeader(header=content.decode(), signature=signer.sign(content))


Handler = Callable[[ApiContext, Request], Awaitable[Response]]


class Route(NamedTuple):
    """An endpoint. The named groups of `pattern` become the request's `path_parameters`."""

    method: str
    pattern: re.Pattern[str]
    roles: tuple[Role, ...]
    handler: Handler


class RouteTable(list[Route]):
    """The endpoints of one module."""

    def add_route(self, method: str, pattern: str, *roles: Role) -> Callable[[Handler], Handler]:
        """Return a decorator that opens a handler to `roles`."""

        def register_handler(handler: Handler) -> Handler:
            self.append(Route(method, re.compile(pattern), roles, handler))
            return handler

        return register_handler
