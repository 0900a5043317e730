"""The networks that are installed at this bank, by name.

A policy names an architecture and never an import path, so a coordinator cannot choose which
code a bank runs.
"""

from collections.abc import Callable
from importlib.metadata import entry_points

from fedspectra.learning.network import DefaultNetwork, Network, NetworkShape
from fedspectra.protocol.errors import ConfigurationError

ENTRY_POINT_GROUP = "fedspectra.architectures"

NetworkFactory = Callable[[NetworkShape], Network]

_factories: dict[str, NetworkFactory] = {"default": DefaultNetwork}


def register_architecture(name: str, factory: NetworkFactory) -> None:
    """Make `factory` available as `ModelSpec.architecture` in this process."""
    if _factories.setdefault(name, factory) is not factory:
        raise ConfigurationError(f"architecture {name!r} is already registered; use another name")


def find_architecture(name: str) -> NetworkFactory:
    """Return the registered factory `name`, or load it from an installed package's entry point."""
    if name not in _factories:
        installed = entry_points(group=ENTRY_POINT_GROUP)
        if name not in installed.names:
            available = ", ".join(sorted({*_factories, *installed.names}))
            raise ConfigurationError(
                f"architecture {name!r} is not installed; available: {available}. Install the "
                f"package that declares it in the entry point group {ENTRY_POINT_GROUP!r}."
            )
        try:
            _factories[name] = installed[name].load()
        except Exception as error:  # Importing a package can raise any type.
            raise ConfigurationError(
                f"architecture {name!r} cannot be imported from {installed[name].value}: "
                f"{type(error).__name__}: {error}. Install what that package needs."
            ) from error
    return _factories[name]
