"""The signs of a bad model that the operator is told of."""

import contextlib
import statistics
from collections import deque

from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.notification import Notification
from fedspectra.protocol.status import ClusterStatus
from fedspectra.protocol.wire import RejectedError

# deploy/alerts/fedspectra.rules.yml has the same limits.
_HISTORY_LENGTH = 288
_RECENT_COUNT = 4
_MIN_VALIDATION_FACTOR = 0.6
_MIN_HOLDING_SHARE = 0.2
_MIN_HOLDING_COUNT = 2
_ADVICE = "Check the latest `set-policy`, and consider `fedspectra rollback`."


class ModelAlerts:
    """Follows the published validation of the recent versions of `chain`."""

    def __init__(self, chain: VersionChain) -> None:
        self._chain, self._version = chain, -1
        self._auprcs: deque[float] = deque(maxlen=_HISTORY_LENGTH)
        self._usual_auprc = 0.0
        """The lower quartile. During an alert, the fall would soon be that of a short history."""
        self._onsets: dict[str, int] = {}
        """By alert: the latest version when it began."""

    async def list_alerts(self, status: ClusterStatus) -> list[Notification]:
        """Return the alerts that hold now. Each keeps its id for as long as it lasts."""
        with contextlib.suppress(UnavailableError):
            await self._read_versions()
        texts, auprcs = {}, [*self._auprcs]
        if len(auprcs) > 2 * _RECENT_COUNT:
            if "validation-fallen" not in self._onsets or len(auprcs) == _HISTORY_LENGTH:
                # With few held-out labels, healthy versions differ by a factor of 5.
                self._usual_auprc = statistics.quantiles(auprcs[:-_RECENT_COUNT])[0]
            recent, usual = statistics.fmean(auprcs[-_RECENT_COUNT:]), self._usual_auprc
            if recent < _MIN_VALIDATION_FACTOR * usual:
                texts["validation-fallen"] = (
                    f"The validation AUPRC has fallen from {usual:.3f} to {recent:.3f}."
                )
        banks = status.list_active_clients()
        holding_count = sum(each.holds_version for each in banks)
        if holding_count >= max(_MIN_HOLDING_SHARE * len(banks), _MIN_HOLDING_COUNT):
            texts["versions-held"] = (
                f"{holding_count} of {len(banks)} banks hold new versions back."
            )
        self._onsets = {name: self._onsets.get(name, status.head.version) for name in texts}
        return [
            Notification(
                id=f"{name}-since-{self._onsets[name]}",
                event="model_degraded",
                text=f"{text} {_ADVICE}",
            )
            for name, text in texts.items()
        ]

    async def _read_versions(self) -> None:
        for version in self._chain.versions[-_HISTORY_LENGTH:]:
            if version > self._version:
                with contextlib.suppress(StorageError, RejectedError):  # The header is lost.
                    header = await self._chain.read_header(version)
                    if header.origin == "model_change":  # A new network starts untrained.
                        self._auprcs.clear()
                    elif header.validation.auprc is not None:
                        self._auprcs.append(header.validation.auprc)
                self._version = version
