"""The operator's side: requests to the coordinator, certificates, backup and verification."""

from fedspectra.operator.client import OperatorClient

__all__ = ["OperatorClient"]
