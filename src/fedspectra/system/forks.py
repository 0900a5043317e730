"""Running a function in short-lived copies of this process, which share its memory."""

import contextlib
import os
import traceback
from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

Item = TypeVar("Item")


def map_in_forks(function: Callable[[Item], bytes], items: Sequence[Item]) -> Iterator[bytes]:
    """Yield `function` of each item. This process computes the first, and a child each other one.

    Only a process without other threads may call this. Raise ChildProcessError if a child fails.
    """
    with contextlib.ExitStack() as stack:
        children = []
        for item in items[1:]:
            read_end, write_end = os.pipe()
            if not (pid := os.fork()):
                try:
                    os.close(read_end)
                    with open(write_end, "wb") as pipe:  # noqa: PTH123
                        pipe.write(function(item))
                    os._exit(0)
                except BaseException:
                    traceback.print_exc()
                finally:
                    os._exit(1)
            os.close(write_end)
            children.append((pid, stack.enter_context(open(read_end, "rb"))))  # noqa: PTH123
        yield function(items[0])
        for pid, reader in children:
            content = reader.read()
            if status := os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]):
                raise ChildProcessError(f"a forked process ended with status {status}")
            yield content
