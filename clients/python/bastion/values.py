"""What the client returns. All of these are immutable."""

import re
import urllib.parse
import zlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from . import errors
from ._core import messages
from ._core.cache import Answer
from ._core.lease import State
from ._core.listing import Entry as Entry
from ._core.listing import differences
from ._core.protocol import OpKind, check_path


class ACL(NamedTuple):
    """Who may use a node. Each field is the name of a list in /acl, "*" for everyone, or "" for administrators alone."""

    read: str = ""
    write: str = ""
    change: str = ""


class Stat(NamedTuple):
    """A node's metadata. Its numbers are revisions of the whole cell: they rise by more than one, and never repeat."""

    is_dir: bool
    ephemeral: bool
    instance: int
    """When the node was created."""
    generation: int
    """When its contents were last written."""
    acl_generation: int
    checksum: int
    """The XXH64 of a file's contents."""
    size: int
    acl: ACL
    created: float | None = None
    """In seconds since 1970, by the master's clock. Each of these three is None for what was done before cell version 5."""
    modified: float | None = None
    writer: str | None = None
    """The principal that last wrote its contents."""


class Results(NamedTuple):
    """What the cell worked out for a transaction."""

    revision: int
    paths: tuple[str, ...]
    """One for each op.create_sequential, in order."""
    sums: tuple[int, ...]
    """One for each op.add, in order."""


class File(NamedTuple):
    """A file's contents and metadata at one moment."""

    data: bytes
    stat: Stat

    @property
    def text(self) -> str:
        return self.data.decode()


class Listing(NamedTuple):
    """A directory's children at one moment, in order of name."""

    version: int
    """The revision at which a child last came or went, or the ACL was set."""
    entries: tuple[Entry, ...]

    @property
    def names(self) -> list[str]:
        return [entry.name for entry in self.entries]

    def changes_since(self, earlier: "Listing") -> Iterator[tuple[Entry, bool]]:
        """Yield, in order of name, each child that is not the same in an earlier listing, and whether it is present now."""
        return differences(earlier.entries, self.entries)


@dataclass(frozen=True)
class Sequencer:
    """The proof of one grant of a lock. Pass it on as str(sequencer), which programs in any language can parse."""

    path: str
    shared: bool
    number: int
    """It is above that of every earlier grant in the cell. A server that refuses any number below the
    highest that it has seen for an exclusive lock is safe from old holders without asking the cell."""
    _tag: int = field(repr=False)

    def __str__(self) -> str:
        """Return ASCII whatever the path, so that it can be an HTTP header."""
        return self._unescaped() if self.path.isascii() else urllib.parse.quote_plus(self._unescaped())

    def _unescaped(self) -> str:
        text = f"{self.path}:{'shared' if self.shared else 'exclusive'}:{self.number}:{self._tag:016x}"
        return f"{text}{zlib.crc32(text.encode()):08x}"

    @classmethod
    def parse(cls, text: str) -> "Sequencer":
        """Read what str gave. Raise Invalid if that has been altered. Whether the grant stands is for Client.check to say."""
        unescaped = urllib.parse.unquote_plus(text) if text.startswith("%") else text
        match = re.fullmatch(r"(.+):(shared|exclusive):([0-9]{1,20}):([0-9a-f]{16})[0-9a-f]{8}", unescaped)
        if match:
            check_path(match[1])
            sequencer = cls(match[1], match[2] == "shared", int(match[3]), int(match[4], 16))
            if text in (str(sequencer), sequencer._unescaped()) and sequencer.number < 1 << 64:
                return sequencer
        raise errors.Invalid(f"{text[:100]!r} is not a sequencer, or has been altered; pass it on exactly as it was given")

    def _message(self) -> messages.Sequencer:
        return messages.Sequencer(self.path, self.shared, self.number, self._tag)


class Claimant(NamedTuple):
    """One holder of a lock, or one that waits for it."""

    session: int
    shared: bool
    number: int
    """That of its sequencer; 0 for a waiter."""
    delayed: bool
    """Its session has expired, and its lock-delay is running."""


class LockInfo(NamedTuple):
    """A lock at one moment. Holders and waiters are in order of arrival, and list only the first 10,000 each."""

    generation: int
    """It rises each time that the lock goes from free to held."""
    holders: tuple[Claimant, ...]
    waiters: tuple[Claimant, ...]
    holder_count: int
    """How many hold it, whether they are listed or not."""
    waiter_count: int


class Lease(NamedTuple):
    """A session's lease at one moment."""

    state: State
    remaining: float
    """For how many seconds the session is sure to stay SAFE."""
    granted: float
    """The whole length of the lease, in seconds."""
    serial: int
    """It rises with each renewal and each change of state."""


class Stats(NamedTuple):
    """What a client has done since it connected."""

    hits: int
    misses: int
    invalidations: int
    reconnects: int


def _results(ops: list[messages.Op], reply: messages.Reply) -> Results:
    steps = [step for step in ops if step.sequential or step.kind == OpKind.ADD]
    try:
        pairs = list(zip(steps, reply.results, strict=True))
        sums = tuple(int(result) for step, result in pairs if not step.sequential)
    except ValueError:
        raise errors.UnknownOutcome("the change took effect, but its results were altered on their way") from None
    return Results(reply.revision, tuple(step.path + result for step, result in pairs if step.sequential), sums)


def _node(answer: Answer) -> File:
    return _file_of(answer.message)


def _file_of(message: messages.Answer | messages.FeedChange) -> File:
    stat = message.stat or messages.Stat()
    acl = ACL(stat.acl.read, stat.acl.write, stat.acl.change) if stat.acl else ACL()
    stamps = stat.created / 1000 or None, stat.modified / 1000 or None, stat.writer if stat.modified else None
    return File(
        message.contents,
        Stat(stat.dir, stat.ephemeral, stat.instance, stat.generation, stat.acl_generation, stat.checksum, stat.size, acl, *stamps),
    )
