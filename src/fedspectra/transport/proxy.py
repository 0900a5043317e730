"""The proxy that the environment names, by curl's rules."""

import contextlib
import ipaddress
import os
import urllib.request

from yarl import URL

from fedspectra.protocol.errors import ConfigurationError

_DEFAULT_PORT = 1080


def find_proxy(host: str) -> URL | None:
    """Return the proxy in `HTTPS_PROXY`, or None if it is unset or `NO_PROXY` matches `host`.

    The lower-case variables take precedence.
    """
    variables = urllib.request.getproxies_environment()
    exclusions = variables.get("no", "").lower().replace(",", " ").split()
    if not (value := variables.get("https")) or any(_is_match(host, each) for each in exclusions):
        return None
    with contextlib.suppress(ValueError):
        url = URL(value if "://" in value else f"http://{value}")
        if url.host and url.scheme in ("http", "https"):
            has_port = url.explicit_port or url.scheme == "https"
            return url if has_port else url.with_port(_DEFAULT_PORT)
    # The value is left out because it may have a password.
    raise ConfigurationError(
        "HTTPS_PROXY is not the URL of an HTTP proxy. Use http://[USER:PASSWORD@]HOST:PORT, with "
        f"the password percent-encoded, or add {host} to NO_PROXY."
    )


def exclude_loopback_from_proxy() -> None:
    """Make this process and its future child processes connect to 127.0.0.0/8 directly."""
    exclusions = urllib.request.getproxies_environment().get("no", "")
    if "127.0.0.0/8" not in exclusions:
        os.environ["no_proxy"] = f"{exclusions},127.0.0.0/8".lstrip(",")


def _is_match(host: str, exclusion: str) -> bool:
    """Return whether the `NO_PROXY` entry `exclusion` is `*`, or a domain or network of `host`."""
    try:
        return ipaddress.ip_address(host) in ipaddress.ip_network(exclusion, strict=False)
    except ValueError:
        name, domain = host.lower().strip("."), exclusion.strip(".")
        return exclusion == "*" or name == domain or name.endswith(f".{domain}")
