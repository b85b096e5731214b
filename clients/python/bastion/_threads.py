"""Starts the package's threads, which are all daemons.

Python 3.12 starts no thread in an atexit handler, nor before 3.12.3 once the main thread has returned. A client must
still be able to dial, and a leader to resign (P10). So there a few spare threads are started ahead, and wait for such work.
"""

import contextlib
import os
import sys
import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

# For the whole process. Other releases need none. A change keeps its spare until the cell answers, which may
# take a dial. So dials and their look-ups have more in reserve, which no other work can take.
SPARES, RESERVED = (8, 4) if sys.version_info[:2] == (3, 12) else (0, 0)


class _Idle(NamedTuple):
    shared: deque["_Spare"]
    reserved: deque["_Spare"]


# By process, since a forked child lacks its parent's threads. No mutex guards it, since a fork might copy that locked.
_idle: dict[int, _Idle] = {}

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle.clear)  # a descendant may be given its ancestor's pid


def start(work: Callable[[], None], name: str, *, connecting: bool = False) -> None:
    """Run a function on a thread of its own. Raise RuntimeError if none can be started, and no spare one is idle.

    Work that is connecting may use the reserve, so it must end without waiting for a session.
    """
    idle = _spares()
    try:
        threading.Thread(target=work, name=name, daemon=True).start()
    except RuntimeError:
        for pool in [idle.reserved, idle.shared] if connecting else [idle.shared]:
            with contextlib.suppress(IndexError):
                pool.pop().give(work)
                return
        raise


def _spares() -> _Idle:
    """Return this process's idle spares, which the first call starts."""
    new = _Idle(deque(), deque())
    idle = _idle.setdefault(os.getpid(), new)
    if idle is new:
        with contextlib.suppress(RuntimeError):  # it is too late already
            for pool in [idle.shared] * SPARES + [idle.reserved] * RESERVED:
                pool.append(_Spare(pool))
    return idle


class _Spare:
    def __init__(self, idle: deque["_Spare"]) -> None:
        self._idle = idle
        self._work: deque[Callable[[], None]] = deque()
        self._given = threading.Lock()  # locked until there is work. Unlike a SimpleQueue, it suits green threads too.
        self._given.acquire()
        threading.Thread(target=self._run, name="spare-for-bastion", daemon=True).start()

    def give(self, work: Callable[[], None]) -> None:
        self._work.append(work)
        self._given.release()

    def _run(self) -> None:
        while self._given.acquire():
            self._work.pop()()
            self._idle.append(self)
