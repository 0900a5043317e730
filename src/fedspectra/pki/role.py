"""The roles in a consortium. A kit and its certificate have the same one."""

from typing import Literal

Role = Literal["bank", "replica", "operator", "observer"]
"""An observer may read what the dashboard, the metrics and `verify` need, and change nothing."""
