"""Subtrees: reading one at a revision, and following its changes. Client.read_tree and Client.follow_tree make these."""

import enum
import itertools
from collections import deque
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from . import _clock, errors
from ._core import messages
from ._core.feed import Advance, TreeRead, take
from ._core.protocol import FeedChangeKind
from ._driver import Driver, Outcome
from .values import File, _file_of

FILLERS = 32  # how many files one reading asks for at once, if their contents are not in the master's memory


class Tree(Mapping[str, File]):
    """A subtree as of one revision: the nodes that the caller may read, and can reach through directories that it may read.

    It is empty if its root is absent. Each iteration sorts the paths, so a directory comes before what is in it.
    """

    def __init__(self, read: TreeRead) -> None:
        self.revision = read.revision
        self.unreadable: int = len(read.unreadable)
        """How many nodes it lacks because the caller may not read them, not counting what is below those."""
        self._nodes = read.nodes

    def __getitem__(self, path: str) -> File:
        return _file_of(self._nodes[path])

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self._nodes))

    def __len__(self) -> int:
        return len(self._nodes)


class ChangeKind(enum.Enum):
    CREATED = FeedChangeKind.CREATED.value
    """A new node, perhaps in place of another, or a file that has become readable."""
    WRITTEN = FeedChangeKind.WRITTEN.value
    """A file with new contents, and perhaps a new ACL."""
    ACL_SET = FeedChangeKind.ACL_SET.value
    """A node with a new ACL. Its contents are as they were, and are left out."""
    DELETED = FeedChangeKind.DELETED.value
    """A node that has gone, or a file that is no longer readable."""


class Change(NamedTuple):
    """What became of one path."""

    kind: ChangeKind
    path: str
    file: File | None
    """None if it was deleted."""


class Commit(NamedTuple):
    """All that one transaction did to a subtree: a change for each path, in order of path."""

    revision: int
    changes: tuple[Change, ...]


class Feed:
    """Every change to a subtree, once and in order, through new connections and new masters. Iterate over it, on one thread at a time.

    It holds nothing in the cell, so it delays no writer and need not be closed. Iteration stops when the client is closed.
    It raises Missed if the cell cannot give the next change. Then read the tree again, and follow from its revision.
    """

    def __init__(self, driver: Driver, path: str, after: int, stat_only: bool) -> None:
        self._driver = driver
        self._path = path
        self._stat_only = stat_only
        # The commits that have yet to be returned, and the revision that follows them. An interruption cannot part the two.
        self._place: tuple[deque[Commit], int] = deque(), after
        self._asked: Outcome[messages.Reply] | None = None  # it outlasts a timeout, so that short ones get an answer in the end
        self._has_begun = False

    @property
    def revision(self) -> int:
        """One from which follow_tree would go on where this feed is, in any session. It also rises while get waits."""
        pending, reached = self._place
        return pending[0].revision - 1 if pending else reached

    def get(self, timeout: float | None = None) -> Commit | None:
        """Return the next transaction that changes the subtree, or None if there is none within the timeout. That loses nothing."""
        deadline = _clock.deadline(timeout)
        while not self._place[0]:
            try:
                self._take_reply(deadline)
            except errors.Unavailable:
                return None
        return self._place[0].popleft()

    def _take_reply(self, deadline: int) -> None:
        # A call that does not wait is never answered by a proxy, so a feed begins with the rights of the present.
        feed = messages.Feed(self._path, self.revision, wait=self._has_begun, stat_only=self._stat_only)
        asked = self._asked = self._asked or _send(self._driver, messages.Request(feed=feed))
        try:
            advance = take(self._driver.result(asked, deadline), feed.since)
        finally:
            if asked.result is not None:
                self._asked = None
        self._place = deque(_commits(advance)), advance.through
        self._has_begun = True

    def __iter__(self) -> "Feed":
        return self

    def __next__(self) -> Commit:
        try:
            commit = self.get()
        except errors.Forked:
            raise
        except errors.Closed:
            raise StopIteration from None
        assert commit
        return commit


def _commits(advance: Advance) -> Iterator[Commit]:
    for revision, changes in itertools.groupby(advance.changes, lambda change: change.revision):
        yield Commit(revision, tuple(map(_change, sorted(changes, key=lambda change: change.path))))


def _change(change: messages.FeedChange) -> Change:
    kind = ChangeKind(change.kind)
    return Change(kind, change.path, None if kind is ChangeKind.DELETED else _file_of(change))


def _send(driver: Driver, request: messages.Request) -> Outcome[messages.Reply]:
    outcome: Outcome[messages.Reply] = Outcome()

    def send() -> None:
        driver.session.poll(request, outcome.set)

    driver.post(send)
    return outcome


def _ask(driver: Driver, feed: messages.Feed, deadline: int) -> messages.Reply:
    outcome: Outcome[messages.Reply] = Outcome()
    return driver.call(outcome, lambda: driver.session.poll(messages.Request(feed=feed), outcome.set), deadline)


def _read_tree(driver: Driver, path: str, stat_only: bool, deadline: int) -> TreeRead:
    read = TreeRead(path, stat_only)
    while not read.is_whole:
        try:
            read.take_page(_ask(driver, read.next_page(), deadline))
        except errors.Missed:
            read = TreeRead(path, stat_only, shared=False)
        lacking = list(read.lacking)
        for first in range(0, len(lacking), FILLERS):
            _fill(driver, read, lacking[first : first + FILLERS], deadline)
    return read


def _fill(driver: Driver, read: TreeRead, paths: list[str], deadline: int) -> None:
    asked = {path: _send(driver, messages.Request(read=messages.Read(path))) for path in paths}
    for path, outcome in asked.items():
        try:
            read.fill(path, driver.result(outcome, deadline).answer)
        except errors.PermissionDenied:
            pass  # a later page says what became of it
