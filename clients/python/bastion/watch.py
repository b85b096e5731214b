"""Watches."""

from collections import deque
from typing import NamedTuple

from . import _clock, errors
from ._core.cache import Answer, Watch
from ._driver import Driver, Signal
from .values import File, _node


class Event(NamedTuple):
    """The state of a watched name. A read made after it sees that state or a later one, and is usually a cache hit."""

    path: str
    exists: bool
    version: int
    """The later of the node's generation and ACL generation, or the listing's version; 0 if it is absent."""
    file: File | None
    """The node itself. It is None if that is absent, and in a watch of children."""


class Watcher:
    """Follows one name. Iterate over it for the present state, and then each change.

    While its session lives it always ends up at the latest state, across failovers too, though it may skip
    states on the way. Iteration stops when the watcher or the client is closed. It raises Expired if
    the session is lost, and PermissionDenied if the right to read is. Leaving a with block closes it.
    """

    def __init__(self, driver: Driver, path: str, name: str) -> None:
        self._driver, self._path, self._name = driver, path, name
        self._latest: deque[Answer] = deque(maxlen=1)  # a reader that is behind needs no more
        self._error: errors.Error | None = None  # that ended it
        self._signal = Signal()
        self._watch: Watch | None = None  # it belongs to the driver's thread

    def _begin(self) -> None:
        """Begin to watch, without waiting for the first event."""

        def begin() -> None:
            self._watch = self._driver.session.reader.watch(self._name, self._notify)

        self._driver.post(begin)

    def _start(self, deadline: int) -> None:
        try:
            self._begin()
            self._wait(deadline)
        except BaseException:
            self.close()
            raise

    def _notify(self, result: Answer | errors.Error) -> None:
        if isinstance(result, Answer):
            self._latest.append(result)
        else:
            self._error = result
        self._signal.notify()

    def _wait(self, deadline: int) -> None:
        ready = self._driver.wait(self._signal, lambda: self._latest or self._error, deadline)
        if not ready:
            raise self._driver.no_answer()
        if self._error and not self._latest:
            raise type(self._error)(*self._error.args)

    def get(self, timeout: float | None = None) -> Event | None:
        """Return the next event, or None if there is none within the timeout. Raise why if the watch has ended."""
        deadline = _clock.deadline(timeout)
        while True:
            try:
                self._wait(deadline)
                answer = self._latest.popleft()
            except errors.Unavailable:
                return None
            except IndexError:
                continue  # another thread took it
            file = _node(answer) if answer.version and self._name == self._path else None
            return Event(self._path, answer.version != 0, answer.version, file)

    def close(self) -> None:
        def end() -> None:
            if self._watch:
                self._driver.session.reader.end_watch(self._watch, errors.Closed("the watcher is closed"))

        self._driver.post(end)

    def __iter__(self) -> "Watcher":
        return self

    def __next__(self) -> Event:
        try:
            event = self.get()
        except errors.Forked:
            raise
        except errors.Closed:
            raise StopIteration from None
        assert event
        return event

    def __enter__(self) -> "Watcher":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
