"""The roles in a consortium. A kit and its certificate have the same one."""

from typing import Literal

Role = Literal["bank", "replica", "operator"]
