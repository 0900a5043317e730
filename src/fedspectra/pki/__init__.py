"""The certificate authority, signing requests and TLS contexts."""
