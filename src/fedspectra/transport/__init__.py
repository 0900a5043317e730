"""The HTTPS client of banks, operators and replicas, on aiohttp."""

from fedspectra.transport.failover import Transport, Upload
from fedspectra.transport.pool import ConnectionPool, Response

__all__ = ["ConnectionPool", "Response", "Transport", "Upload"]
