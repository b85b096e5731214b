"""Mirrors."""

import contextlib
import copy
import threading
from collections.abc import Iterator

from . import _clock, _threads, errors
from ._core import messages
from ._core.feed import TreeRead, take
from ._core.protocol import NEVER, SECOND
from ._driver import MAX_WAIT, Driver
from .feed import Tree, _ask, _read_tree


class Mirror:
    """Keeps a subtree in memory, by following its feed on a thread of its own. Client.mirror makes it.

    Unlike the cache it may be of any size, and delays no writer. If it misses changes it reads the subtree again. It lasts until it is
    closed, its session ends, or its root may no longer be read. Any number of threads may use it. Leaving a with block closes it.
    """

    def __init__(self, driver: Driver, tree: TreeRead) -> None:
        self._driver = driver
        self._tree = tree
        self._using = threading.RLock()  # held while the tree is changed or viewed
        self._viewing = False  # by the thread that holds that
        self._reading = threading.RLock()  # held while the subtree is being read again
        self._holders: dict[object, int | None] = {self._using: None, self._reading: None}  # the thread that has each
        self._error: errors.Error | None = None  # that ended it
        try:
            _threads.start(self._follow, "bastion mirror")
        except RuntimeError as e:
            raise errors.LimitExceeded(f"a mirror needs a thread: {e}") from e

    @contextlib.contextmanager
    def view(self, timeout: float | None = None) -> Iterator[Tree]:
        """Give a with block the subtree as it was at some moment after the statement began, so it is never out of date.

        That takes one small call to the cell, however much the block reads. The mirror, and other
        threads' views, wait for the block. It must not keep the tree, or take another view of this mirror.
        """
        deadline = _clock.deadline(timeout)
        while True:
            if self._error:
                raise copy.copy(self._error)
            is_current = self._advance(False, deadline)
            with self._holding(self._using, deadline):
                if is_current and self._tree.is_whole:
                    try:
                        self._viewing = True
                        yield Tree(self._tree)
                        return
                    finally:
                        self._viewing = False

    def close(self) -> None:
        """End the mirror. A view then raises Closed."""
        self._error = self._error or errors.Closed("the mirror is closed")

    def _follow(self) -> None:
        try:
            is_current = True
            while not self._error:
                is_current = self._advance(is_current, NEVER)  # one that is behind catches up by net changes
        except errors.Error as e:
            self._error = self._error or e

    def _advance(self, wait: bool, deadline: int) -> bool:
        """Take one reply's changes, and report whether the master had no more."""
        tree = self._tree
        feed = messages.Feed(tree.path, tree.revision, wait=wait, stat_only=tree.stat_only, net=not wait)
        try:
            advance = take(_ask(self._driver, feed, deadline), feed.since)
        except errors.Missed:
            self._replace(tree, deadline)
            return False
        with self._changing(deadline):
            self._tree.advance(advance)
        return not advance.is_behind

    def _replace(self, old: TreeRead, deadline: int) -> None:
        """Read the subtree again, unless another thread has done so since a tree was the mirror's."""
        with self._holding(self._reading, deadline):
            if self._tree is not old:
                return
            tree = _read_tree(self._driver, old.path, old.stat_only, deadline)
            with self._changing(deadline):
                if tree.revision >= old.revision:  # a late reply may have taken the old one further
                    self._tree = tree

    @contextlib.contextmanager
    def _changing(self, deadline: int) -> Iterator[None]:
        with self._holding(self._using, deadline):
            if self._viewing:
                raise errors.Invalid("a mirror cannot be viewed from within a view of it")
            yield

    @contextlib.contextmanager
    def _holding(self, mutex: "threading.RLock", deadline: int) -> Iterator[None]:
        holder = threading.get_ident()
        was_held = self._holders[mutex] == holder
        try:
            while not was_held and not mutex.acquire(timeout=min(max(deadline - _clock.now(), 0) / SECOND, MAX_WAIT)):
                if _clock.now() >= deadline:
                    raise errors.Unavailable("the mirror was being viewed, or read again, for all of the timeout")
            self._holders[mutex] = holder
            yield
        finally:
            # An interrupt may have come just as acquire returned, so only the mutex knows whether it is ours.
            # Another could come at any call, so there is none before the release.
            if not was_held:
                if self._holders[mutex] == holder:
                    self._holders[mutex] = None
                try:
                    mutex.release()
                except RuntimeError:
                    pass

    def __enter__(self) -> "Mirror":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
