"""The paths of what the replicas keep for each bank outside the rounds."""

CERTIFICATE_PATH = "/v1/certificate"
DIRECTIVES_PATH = "/v1/directives"
"""Opaque bytes, through which a bank's two clients tell each other of erasures and pins."""
MAX_DIRECTIVES_BYTES = 1 << 20
