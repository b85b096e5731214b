"""Ends the sessions that a program leaves open when it exits. Otherwise each write to a file that they had cached would wait."""

import atexit
import os
import sys
import threading

from . import _clock, _log, _threads
from ._driver import Driver

TIMEOUT = 1.0  # seconds for which an exit waits for the cell

_drivers: set[Driver] = set()  # in a forked child the parent's stay, so that no finalizer closes their descriptors
_hooked_in: int | None = None  # the process whose exit calls end_sessions


def end_at_exit(driver: Driver) -> None:
    global _hooked_in
    _drivers.add(driver)
    driver.on_finish.append(lambda: _drivers.discard(driver))
    if _hooked_in == os.getpid():
        return
    _hooked_in = os.getpid()
    atexit.register(_AfterAllHandlers())
    multiprocessing = sys.modules.get("multiprocessing")
    if multiprocessing and multiprocessing.parent_process() and multiprocessing.get_start_method(allow_none=True) != "spawn":
        multiprocessing.util.Finalize(None, _end_workers_sessions, exitpriority=-sys.maxsize)  # such a worker skips atexit


class _AfterAllHandlers:
    """Any of the application's handlers may use a client, or open one, whenever it was registered.

    So the sessions end when atexit lets go of its handlers, which it does at once after the last has run.
    """

    called = False

    def __call__(self) -> None:
        self.called = True

    def __del__(self) -> None:
        if self.called or not threading.main_thread().is_alive():  # one that a handler registers is never called
            end_sessions()


def _end_workers_sessions() -> None:
    if all(thread.daemon for thread in _applications_threads()):  # the worker has yet to wait for any others
        end_sessions()


def end_sessions() -> None:
    drivers = [driver for driver in _drivers.copy() if not driver.forked]
    if sys.is_finalizing():  # by when their threads no longer run
        return
    deadline = _clock.deadline(TIMEOUT)
    for driver in drivers:
        driver.exit()
    for driver in drivers:
        driver.join(deadline)
    _log.await_handled(_clock.remaining(deadline) or 0)


def _applications_threads() -> list[threading.Thread]:
    others = [thread for thread in threading.enumerate() if thread not in (threading.current_thread(), threading.main_thread())]
    return [thread for thread in others if not isinstance(thread, _threads.Thread)]
