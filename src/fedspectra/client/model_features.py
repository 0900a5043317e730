"""Finds what the consortium's policy expects of a bank's files, for the offline commands."""

import asyncio
import logging

from msgspec.structs import replace

from fedspectra.client.config import ClientConfig
from fedspectra.client.downloads import VersionClient
from fedspectra.client.model_cache import load_model_version
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.kit import KIT_FILE
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource
from fedspectra.transport import Transport

logger = logging.getLogger(__name__)

_FETCH_TIMEOUT = 3.0


def apply_model_policy(config: ClientConfig) -> tuple[BankSource, WeightingPolicy]:
    """Return the bank's source with the model's features, and the detector's policy.

    They are those of the bank's saved model, else of the replicas' latest, else the defaults.
    """
    try:
        latest = load_model_version(config.state_directory) or asyncio.run(_fetch_version(config))
    except (FedspectraError, OSError) as error:
        has_joined = (config.kit_directory / KIT_FILE).exists()
        reason = error if has_joined else f"{config.kit_directory} has no enrollment yet"
        logger.warning("Not checking the features against the model's: %s", reason)
        return config.source, WeightingPolicy()
    policy = latest.policy
    return replace(config.source, features=policy.model.feature_names), policy.weighting


async def _fetch_version(config: ClientConfig) -> ModelVersion:
    transport = Transport(config.kit_directory, state_directory=config.state_directory)
    try:
        download = await VersionClient(transport).download_version(None, _FETCH_TIMEOUT)
    finally:
        await transport.close()
    return download.model_version
