"""The subset of HTTP/1.1 that the API needs, for peers that mutual TLS has authenticated.

With aiohttp's server, a replica's event loop needed a fifth more CPU time per round.
journal/http-server.md has the measurements.
"""
