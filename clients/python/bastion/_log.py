"""The drivers' log. A handler is the application's and may block, so records reach it by another thread, which runs only while there are any."""

import logging
import os
import threading
from collections import deque

from . import _threads

MAX_UNHANDLED = 1000  # records. Beyond that the oldest are dropped.

logger = logging.getLogger("bastion")


class _Backlog:
    def __init__(self) -> None:
        self.records: deque[logging.LogRecord] = deque(maxlen=MAX_UNHANDLED)
        self.handling = threading.Lock()  # held for the thread that takes them

    def handle_all(self) -> None:
        """The caller has acquired handling."""
        while True:
            try:
                while self.records:
                    logger.handle(self.records.popleft())
            finally:
                self.handling.release()
            if not self.records or not self.handling.acquire(blocking=False):
                return


_backlogs: dict[int, _Backlog] = {}  # by process, since a forked child lacks its parent's thread

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_backlogs.clear)


def add(level: int, message: str, *args: object) -> None:
    """Keep a record for pass_on."""
    if logger.isEnabledFor(level):
        record = logger.makeRecord(logger.name, level, __file__, 0, message, args, None)
        _backlogs.setdefault(os.getpid(), _Backlog()).records.append(record)


def pass_on() -> None:
    backlog = _backlogs.get(os.getpid())
    if backlog and backlog.records and backlog.handling.acquire(blocking=False):
        try:
            _threads.start(backlog.handle_all, "bastion-log")
        except RuntimeError:
            backlog.handling.release()  # the next step tries again


def await_handled(timeout: float) -> None:
    backlog = _backlogs.get(os.getpid())
    if backlog and backlog.handling.acquire(timeout=timeout):
        backlog.handle_all()
