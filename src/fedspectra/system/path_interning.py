"""A workaround for CPython issue 113993: Python 3.12.0 to 3.12.6 never free an interned string."""

import pathlib
import sys
from types import SimpleNamespace


def disable_path_interning() -> None:
    """On those versions, stop `pathlib` from interning, and so leaking, every new file name."""
    if (3, 12, 0) <= sys.version_info[:3] < (3, 12, 7):
        vars(pathlib)["sys"] = SimpleNamespace(**vars(sys) | {"intern": str})
