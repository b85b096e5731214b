"""Follows a file or a directory for as long as a program runs, from one session to the next.

Each loop yields the present state and then each change. It may merge changes, but never misses the latest.
Where there is no value it yields an Error, which may pass: NotFound, IsDir or NotDir for what is at the path, and
Jeopardy, Expired or PermissionDenied while the client cannot know. A loop ends when the client is closed.
It raises Invalid if another cell has taken this one's place.
"""

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from . import errors
from ._core.protocol import check_path, listing_name
from ._recovery import POLL, PROMPT_RECOVERY
from .client import Client
from .values import File, Listing
from .watch import Watcher

__all__ = ["children", "file"]

T = TypeVar("T")


def file(client: Client, path: str) -> Iterator[File | errors.Error]:
    """Yield what client.read returns, now and whenever that changes."""
    return _changes(_in_each_session(client, lambda session: _reads(session, path, path, session.read)))


def children(client: Client, path: str) -> Iterator[Listing | errors.Error]:
    """Yield what client.list returns, now and whenever that changes."""
    return _changes(_in_each_session(client, lambda session: _reads(session, path, listing_name(path), session.list)))


def _reads(client: Client, path: str, name: str, read: Callable[[str], T]) -> Iterator[T | errors.Error]:
    """Read at each event, renewal and change of state, until the session ends.

    An event is only a prompt to read: it may have waited for as long as our caller was busy.
    """

    def lease() -> object:
        return client._driver.status.serial, client.state

    def state() -> T | errors.Error:
        try:
            return read(path)
        except (errors.NotFound, errors.IsDir, errors.NotDir, errors.Conflict, errors.Jeopardy, errors.PermissionDenied, errors.Damaged) as e:
            return e

    check_path(path)
    while True:
        with contextlib.suppress(errors.LimitExceeded, errors.PermissionDenied, errors.Damaged), Watcher(client._driver, path, name) as watcher:
            watcher._begin()  # client.watch would wait in silence for an outage to end
            while True:
                before = lease()
                yield state()
                while not watcher.get(POLL) and lease() == before:
                    pass
        client.lease(after=client.lease())  # while a quota or an ACL allows no watch, read and try again at each renewal


def _in_each_session(client: Client, states: Callable[[Client], Iterable[T | errors.Error]]) -> Iterator[T | errors.Error]:
    while True:
        try:
            yield from states(_next_session(client))
        except errors.Expired as e:
            yield e


def _next_session(client: Client) -> Client:
    """Raise Expired if there is none soon."""
    try:
        return client.recover(timeout=PROMPT_RECOVERY)
    except errors.Unavailable:
        pass
    except errors.LimitExceeded:
        time.sleep(POLL)  # until a thread can be had
    raise errors.Expired("the session has expired, and there is no new one yet")


def _changes(states: Iterable[T]) -> Iterator[T]:
    """Leave out repeats, and end when the client is closed."""
    last = object()
    try:
        for state in states:
            key = type(state) if isinstance(state, errors.Error) else state
            if key != last:
                last = key
                yield state
    except errors.Forked:
        raise
    except errors.Closed:
        return
