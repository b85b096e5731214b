"""The pages of a feed, and the subtree that they add up to. internal/core/master/feed/README.md has the design.

Nothing here touches the session, so pages are decoded on the thread that asked for them and not on the driver's.
"""

from typing import NamedTuple

from .. import errors
from . import codec, messages
from .protocol import FeedChangeKind


class Advance(NamedTuple):
    """All the changes from one revision to another."""

    changes: list[messages.FeedChange]
    through: int
    is_behind: bool  # the master had gone further when it made the last page
    unreadable: list[messages.FeedChange]  # the changes to TreeRead.unreadable


def _decode(encoded: bytes) -> messages.FeedChanges:
    try:
        return codec.decode(messages.FeedChanges, encoded)
    except codec.Malformed as e:
        raise errors.Invalid(f"the cell's reply makes no sense: {e}") from None


def _after(reached: int, changes: list[messages.FeedChange]) -> list[messages.FeedChange]:
    return [change for change in changes if change.revision > reached]


def take(reply: messages.Reply, reached: int) -> Advance:
    """Return what a reply has after a revision (P14). Zero stands for the revision at which it begins."""
    if not reply.feed or not reply.feed.pages:
        raise errors.Invalid("the proxy is of a release that cannot follow a subtree; upgrade it")
    changes = []
    unreadable = []
    for page in reply.feed.pages:
        if reached and page.since > reached:
            raise errors.Invalid(f"the cell's reply makes no sense: it lacks the changes after revision {reached}")
        decoded = _decode(page.changes)
        changes += _after(reached, decoded.changes)
        unreadable += _after(reached, decoded.unreadable)
        reached = max(reached, page.through)
    return Advance(changes, reached, reply.feed.pages[-1].more, unreadable)


def _place(path: str) -> tuple[str, str]:
    """Return a key in the order of a scan, which gives the children of each directory in the order of those directories' paths."""
    directory, _, base = path.rpartition("/")
    return directory or "/", base


class _Unseen(NamedTuple):
    """A part of a subtree that a reading has yet to scan."""

    scan: str
    before_directory: str | None = None


class TreeRead:
    """Gathers a subtree. Each page of nodes comes with the changes since the page before, so all that it has is of one revision.

    A subtree of more than one page is begun again, in pages that a proxy may share among all who read it at about the same time.
    Those can be from before the reading began, so it goes on at least to the revision of its own first page (P4).
    """

    def __init__(self, path: str, stat_only: bool, *, shared: bool = True) -> None:
        self._shared = shared  # pages that are not can delete subtrees, and add them
        self.path = path
        self.stat_only = stat_only
        self.revision = 0
        self.nodes: dict[str, messages.FeedChange] = {}
        self.unreadable: dict[str, int] = {}  # the nodes that may not be read, in directories that may, and a revision at which each was so
        self.lacking: set[str] = set()  # the files whose contents have yet to come
        self._unseen = [_Unseen(path)]  # in the order of a scan; empty once every node has been seen
        self._at_least = 0  # the highest revision of which it has seen any part
        self._may_lag = False

    @property
    def is_whole(self) -> bool:
        """Whether nodes is the subtree as of the revision. After an advance that was interrupted it is not, until the next."""
        return not self._unseen and not self.lacking and self.revision >= self._at_least

    def next_page(self) -> messages.Feed:
        scan = self._unseen[0].scan if self._unseen else ""
        may_lag = self._may_lag and bool(scan)
        return messages.Feed(self.path, self.revision, scan, stat_only=self.stat_only, may_lag=may_lag, net=True, rescans=not self._shared)

    def take_page(self, reply: messages.Reply) -> None:
        taken = take(reply, self.revision)
        self.advance(taken)
        assert reply.feed
        page = reply.feed.pages[-1]
        if page.next and self._shared and not self._may_lag:
            self._may_lag = True
            self.revision = 0
            return
        scanned = _decode(page.nodes)
        for node in scanned.changes:
            self._apply(node)
        self.unreadable.update((node.path, self.revision) for node in scanned.unreadable)
        self._scan_from(page.next, taken.changes)

    def _scan_from(self, reached: str, changes: list[messages.FeedChange]) -> None:
        """Leave out what a page has covered, and add what is below each node that has come into view."""
        unseen = []
        for scan, before in self._unseen:
            if reached and (before is None or _place(reached)[0] < before):
                unseen.append(_Unseen(max(scan, reached, key=_place), before))
        for change in changes:
            if change.with_subtree and change.kind == FeedChangeKind.CREATED:
                unseen.append(_Unseen(change.path + "/ ", change.path + "0"))  # no name sorts before a space, and "0" follows "/"
        self._unseen = sorted(unseen, key=lambda part: _place(part.scan))

    def advance(self, by: Advance) -> None:
        """Go on to a revision, unless the tree is there already. The changes may begin before its own."""
        self._at_least = max(self._at_least, by.through)
        for change in by.changes:
            if change.revision > self.revision:
                self._apply(change)
        for change in by.unreadable:
            if change.revision <= self.revision:
                continue
            if change.kind == FeedChangeKind.DELETED:
                self.unreadable.pop(change.path, None)
            else:
                self.unreadable[change.path] = change.revision
        subtrees = [change for change in _after(self.revision, by.changes) if change.with_subtree]
        if deleted_at := {change.path: change.revision for change in subtrees if change.kind == FeedChangeKind.DELETED}:
            self._delete_subtrees(deleted_at)
        self.revision = max(self.revision, by.through)

    def _delete_subtrees(self, deleted_at: dict[str, int]) -> None:
        """Complete some changes that have been applied, in one pass. What came after a deletion stays."""

        def has_gone(path: str, came_at: int) -> bool:
            while path != "/":
                path = path.rpartition("/")[0] or "/"
                if came_at < deleted_at.get(path, 0):
                    return True
            return False

        self.unreadable = {path: at for path, at in self.unreadable.items() if not has_gone(path, at)}
        self.nodes = {path: node for path, node in self.nodes.items() if node.stat and not has_gone(path, node.stat.instance)}
        self.lacking &= self.nodes.keys()

    def _apply(self, change: messages.FeedChange) -> None:
        if change.kind == FeedChangeKind.ACL_SET:
            if old := self.nodes.get(change.path):  # or else the scan has yet to reach it
                old.stat = change.stat
            return
        self.lacking.discard(change.path)
        if change.kind == FeedChangeKind.DELETED:
            self.nodes.pop(change.path, None)
            return
        self.nodes[change.path] = change
        if not self.stat_only and change.stat and len(change.contents) < change.stat.size:
            self.lacking.add(change.path)

    def fill(self, path: str, answer: messages.Answer | None) -> None:
        """Take the answer to a read of a file that lacks its contents. If the file has changed since, a later page says how."""
        node = self.nodes[path]
        assert node.stat
        if answer and answer.stat and answer.stat.generation == node.stat.generation:
            node.contents = answer.contents
            self.lacking.discard(path)
