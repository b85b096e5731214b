"""Starts the package's threads, which are all daemons.

Python 3.12 starts no thread in an atexit handler, nor before 3.12.3 once the main thread has returned. A program must
still be able to open a client, and a client to look up a name (P10). So there a few spare threads are started ahead for such work.
If the first client comes too late for that, the spares are started through the C API, which has no such rule.
"""

import contextlib
import os
import sys
import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, TypeVar

T = TypeVar("T")

# For the whole process. Other releases need none. A call keeps its spare until the cell answers, which may take
# a new connection. So look-ups and applications' dialers have more in reserve, which no other work can take.
SPARES, RESERVED = (8, 4) if sys.version_info[:2] == (3, 12) else (0, 0)


class Thread(threading.Thread):
    """One of ours, and not the application's."""


class Cancelled(Exception):
    """Nobody awaits the work of this thread any more."""


_work = threading.local()  # has the event of run_cancellable


class _Idle(NamedTuple):
    shared: deque["_Spare"]
    reserved: deque["_Spare"]
    started: threading.Event  # set once the first caller has started all that it can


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
        Thread(target=work, name=name, daemon=True).start()
    except RuntimeError:
        idle.started.wait()
        for pool in [idle.reserved, idle.shared] if connecting else [idle.shared]:
            with contextlib.suppress(IndexError):
                pool.pop().give(work)
                return
        raise


def run_cancellable(work: Callable[[], T], cancelled: threading.Event) -> T:
    """Run work that, once the event is set, is interrupted in its next wait, as it would be by a signal's handler."""
    _work.cancelled = cancelled
    try:
        return work()
    finally:
        del _work.cancelled  # a spare thread is used again


def check_cancelled() -> None:
    cancelled: threading.Event | None = getattr(_work, "cancelled", None)
    if cancelled and cancelled.is_set():
        raise Cancelled


def _spares() -> _Idle:
    """Return this process's idle spares, which the first call starts."""
    new = _Idle(deque(), deque(), threading.Event())
    idle = _idle.setdefault(os.getpid(), new)
    if idle is new:
        try:
            for pool in [idle.shared] * SPARES + [idle.reserved] * RESERVED:
                pool.append(_Spare(pool))
        except RuntimeError:
            pass  # no more can be had
        finally:
            idle.started.set()
    return idle


class _Spare:
    def __init__(self, idle: deque["_Spare"]) -> None:
        self._idle = idle
        self._work: deque[Callable[[], None]] = deque()
        self._given = threading.Lock()  # locked until there is work. Unlike a SimpleQueue, it suits green threads too.
        self._given.acquire()
        try:
            Thread(target=self._run, name="spare-for-bastion", daemon=True).start()
        except RuntimeError:
            _start_natively(self._run)

    def give(self, work: Callable[[], None]) -> None:
        self._work.append(work)
        self._given.release()

    def _run(self) -> None:
        while self._given.acquire():
            self._work.pop()()
            self._idle.append(self)


def _start_natively(work: Callable[[], None]) -> None:
    """Start a daemon thread as a library in C would. Raise RuntimeError if that cannot be done.

    Python 3.12's rule guards against a thread that first runs when the interpreter is already gone. So this returns
    only once the thread runs, and the exit waits for its caller, unless that is a daemon.
    """
    try:
        import ctypes  # only now, since few programs need it and some builds lack it

        signature = ctypes.CFUNCTYPE(None, ctypes.c_void_p)
        spawn = ctypes.PYFUNCTYPE(ctypes.c_long, signature, ctypes.c_void_p)(("PyThread_start_new_thread", ctypes.pythonapi))
        running = threading.Lock()
        running.acquire()

        def run(_: object) -> None:
            running.release()
            work()

        entry = signature(run)
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(entry))  # for good, since the thread may be within it until the process ends
    except (ImportError, AttributeError, MemoryError, OSError) as e:
        raise RuntimeError(f"no thread can be started through the C API: {e}") from e
    if spawn(entry, None) == -1:
        raise RuntimeError("the system has no thread to give")
    running.acquire()
