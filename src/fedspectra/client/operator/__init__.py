"""The operator's side: requests to the coordinator, certificates, backup and verification."""

from fedspectra.client.operator.client import OperatorClient

__all__ = ["OperatorClient"]
