"""What the recipes share: waiting for a directory to change, and for room in a quota."""

import contextlib
import time
from collections.abc import Callable
from typing import TypeVar

from . import _clock, errors
from ._core.protocol import NEVER, SECOND
from .client import Client
from .values import Entry

T = TypeVar("T")

# In seconds. A write that a quota refuses is tried again every QUOTA_PAUSE, for QUOTA_TIMEOUT.
QUOTA_PAUSE = 0.25
QUOTA_TIMEOUT = 30.0


def retry_over_quota(write: Callable[[], T], deadline: int = NEVER) -> T:
    """Repeat a write that a quota refuses, since a principal's rate is shared by all of its programs.

    It gives up in the end, because a winner that can never publish must let the next one try.
    """
    for _ in range(int(QUOTA_TIMEOUT / QUOTA_PAUSE)):
        try:
            return write()
        except errors.LimitExceeded:
            if _clock.now() + QUOTA_PAUSE * SECOND >= deadline:
                raise
            time.sleep(QUOTA_PAUSE)
    return write()


def children(client: Client, path: str, deadline: int) -> tuple[Entry, ...]:
    """Take an absent directory for an empty one."""
    with contextlib.suppress(errors.NotFound):
        return client.list(path, timeout=_clock.remaining(deadline)).entries
    return ()


def await_children(client: Client, path: str, deadline: int, attempt: Callable[[tuple[Entry, ...]], T | None]) -> T:
    """Return the first true result of an attempt, made now and after each change to a directory's children."""
    if result := out_of_jeopardy(client, deadline, lambda: attempt(children(client, path, deadline))):
        return result  # most calls need no watch
    with client.watch_children(path, timeout=_clock.remaining(deadline)) as watcher:
        while watcher.get(_clock.remaining(deadline)) or _clock.now() < deadline:
            if result := out_of_jeopardy(client, deadline, lambda: attempt(children(client, path, deadline))):
                return result
    raise errors.Unavailable(f"the timeout passed while waiting at {path}")


def out_of_jeopardy(client: Client, deadline: int, attempt: Callable[[], T]) -> T:
    """Make one attempt, once the session is out of jeopardy."""
    while True:
        lease = client.lease()
        try:
            return attempt()
        except errors.Jeopardy:
            if client.lease(after=lease, timeout=_clock.remaining(deadline)).serial == lease.serial:
                raise client._driver.no_answer() from None
