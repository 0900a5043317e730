"""How the bank's commands react to a signal that asks them to stop."""

import os
import signal
import sys
from types import FrameType

_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


def exit_immediately_on_signal() -> None:
    """End the process without waiting for its threads, also if it is PID 1 of a container."""

    def handle_signal(number: int, frame: FrameType | None) -> None:
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)
        os._exit(128 + number)  # The kernel takes no default action for PID 1.

    for number in _list_stop_signals():
        signal.signal(number, handle_signal)


def unwind_on_signal() -> None:
    """Raise `SystemExit` in the main thread, so that temporary files are deleted."""
    for number in _list_stop_signals():
        signal.signal(number, lambda number, frame: sys.exit(128 + number))


def _list_stop_signals() -> list[signal.Signals]:
    """Leave out the signals that the parent process has disabled, as `nohup` does."""
    return [number for number in _STOP_SIGNALS if signal.getsignal(number) != signal.SIG_IGN]
