"""Follows a file or a directory for as long as a program runs, from one session to the next.

Each loop yields the present state and then each change. It may merge changes, but never misses the latest.
Where there is no value it yields an Error, which may pass: NotFound, IsDir or NotDir for what is at the path, and
Jeopardy or Expired while the client cannot know. A loop ends when the client is closed. It raises
PermissionDenied if the right to read is lost, and Invalid if another cell has taken this one's place.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from . import errors
from ._core.protocol import check_path, listing_name
from ._recovery import POLL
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

    check_path(path)
    with Watcher(client._driver, path, name) as watcher:
        watcher._begin()  # client.watch would wait in silence for an outage to end
        while True:
            before = lease()
            state: T | errors.Error
            try:
                state = read(path)
            except (errors.NotFound, errors.IsDir, errors.NotDir, errors.Conflict, errors.Jeopardy) as e:
                state = e
            yield state
            while not watcher.get(POLL) and lease() == before:
                pass


def _in_each_session(client: Client, states: Callable[[Client], Iterable[T | errors.Error]]) -> Iterator[T | errors.Error]:
    while True:
        try:
            yield from states(client.recover())
        except errors.Expired as e:
            yield e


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
