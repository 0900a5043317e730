"""The replica's HTTPS API."""
