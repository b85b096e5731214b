"""The answers that a session has read, and which of them have been invalidated."""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from .. import errors
from . import messages
from .calls import Call, Result
from .listing import Children, Progress
from .protocol import SECOND

MAX_ENTRIES = 50_000  # well within the cell's limit on interest
ENTRY_OVERHEAD = 1024  # bytes, roughly, of the objects that make up an entry
# An entry that is out of date and unread for this long is dropped, so that writers stop waiting for this client.
STALE_FOR = 10 * SECOND
SWEEP_ENTRIES = 64  # are looked at with each KeepAlive, at least


@dataclass(frozen=True, slots=True)
class Answer:
    """What was read under a name. That the name is absent is an answer too, of version 0."""

    message: messages.Answer  # it never changes
    stat_only: bool
    children: Children | None = None  # if the name is the listing of a directory

    @property
    def version(self) -> int:
        return self.message.version

    @property
    def partial(self) -> bool:
        """Whether it is only the beginning of a listing."""
        return bool(self.children and self.children.through)

    def size(self) -> int:
        return len(self.message.contents) + (self.children.size if self.children else 0)


def is_whole_listing(answer: Answer | None) -> bool:
    return bool(answer and answer.children and not answer.partial)


def interpret(read: messages.Read, known: Answer | None, result: Result, progress: Progress | None) -> Answer | errors.Error:
    """Return what a read found. It said that it had the known answer, unless that is None."""
    if isinstance(result, errors.Error):
        return result
    message = result.answer
    if message and progress and progress.children:
        return Answer(message, False, progress.children)
    if message and not message.unchanged:
        return Answer(message, read.stat_only and message.version != 0)
    if message and known and message.unchanged:
        return known
    return errors.Invalid(f"{read.name}: the cell's reply makes no sense")


@dataclass(eq=False, slots=True)
class Watch:
    """Follows one name: see reader.py."""

    entry: "Entry"
    notify: Callable[[Answer | errors.Error], None]
    last: Answer | None = None  # delivered
    # The entry's poll was made after this watch began. Only then may it be given the poll's answer (P4).
    polled: bool = False

    def deliver(self, answer: Answer) -> None:
        if self.last is None or self.last.version != answer.version:
            self.last = answer
            self.notify(answer)


@dataclass(eq=False, slots=True)
class Entry:
    """The session's interest in one name, and the last answer for it."""

    name: str
    interest: int
    index: int  # in Cache.entries
    unwatched_index: int = 0  # in Cache._unwatched, if it is there
    size: int = 0
    last_used: int = 0

    answer: Answer | None = None  # kept when out of date, so that the next read can give its version
    # The entry's generation is its own count of invalidations plus the cache's. The answer
    # is valid while that is still answer_generation, as it was when the read was sent (C4).
    invalidations: int = 0
    answer_generation: int = 0
    maybe_changed: bool = False  # there is word that the answer may be out of date, beyond a lapse of the lease
    on_probation: bool = False  # a read made the entry, and it has had no hit: see doorkeeper.py

    # The rest belongs to the reader. The cache only asks whether the entry is idle.
    interest_sent: bool = False
    pending_reads: int = 0  # calls and revalidations that have not finished
    shared_read: Call | None = None  # the application's read that later ones wait for
    waiters: list[Call] = field(default_factory=list)  # those later ones
    watches: list[Watch] = field(default_factory=list)
    poll: Call | None = None  # the read that is under way for the watches

    @property
    def idle(self) -> bool:
        return self.pending_reads == 0 and not self.watches

    def last_answer(self, stat_only: bool) -> Answer | None:
        """Return the answer, valid or not, if it holds all that is asked for."""
        answer = self.answer
        return None if answer is None or (answer.stat_only and not stat_only) else answer

    def can_revalidate(self, stat_only: bool) -> bool:
        """Report whether there is an answer that is likely to be still right."""
        return not self.maybe_changed and self.last_answer(stat_only) is not None


class Cache:
    """Holds entries within a bound on their bytes. It knows nothing of the lease, which a hit also needs."""

    def __init__(self, max_bytes: int, rand: random.Random, forget: Callable[[str], None]) -> None:
        """The cache calls forget with the name of each entry that it has dropped."""
        self.by_name: dict[str, Entry] = {}
        self.entries: list[Entry] = []
        self._unwatched: list[Entry] = []  # of those, the ones that _evict chooses among
        self._rand, self._forget = rand, forget
        self._free_bytes = max_bytes  # negative until _evict has made room
        self._invalidations = 1  # of every entry at once; from 1, so that a new entry is not valid
        self._swept = 0  # the index of the last entry that sweep looked at
        self._unscanned = 0  # so many entries may still need revalidating since invalidate_all

    def generation(self, entry: Entry) -> int:
        return self._invalidations + entry.invalidations

    def valid(self, entry: Entry) -> bool:
        return entry.answer_generation == self._invalidations + entry.invalidations

    def add(self, name: str, interest: int) -> Entry:
        entry = self.by_name[name] = Entry(name, interest, len(self.entries))
        self.entries.append(entry)
        self.add_unwatched(entry)
        self._resize(entry, 0)
        return entry

    def add_unwatched(self, entry: Entry) -> None:
        entry.unwatched_index = len(self._unwatched)
        self._unwatched.append(entry)

    def remove_unwatched(self, entry: Entry) -> None:
        last = self._unwatched.pop()
        if last is not entry:
            self._unwatched[entry.unwatched_index] = last
            last.unwatched_index = entry.unwatched_index

    def keep(self, entry: Entry, answer: Answer, generation: int) -> None:
        """Store an answer that may be cached, given the entry's generation from before it was asked for."""
        if generation != self.generation(entry):
            return  # an invalidation may have overtaken it (C4)
        if answer.stat_only and self.valid(entry):
            return  # what we have says as much or more
        entry.answer_generation, entry.maybe_changed = generation, False
        self._store(entry, answer)

    def remember(self, entry: Entry, answer: Answer) -> None:
        """Store an answer that may not be cached, and leave the entry invalid. The next read can give its version."""
        if not self.valid(entry):
            entry.maybe_changed = True
            self._store(entry, answer)

    def _store(self, entry: Entry, answer: Answer) -> None:
        if entry.answer is not answer:
            entry.answer = answer
            self._resize(entry, answer.size())
        self._evict()

    def _resize(self, entry: Entry, answer_size: int) -> None:
        self._free_bytes += entry.size
        entry.size = ENTRY_OVERHEAD + len(entry.name) + answer_size
        self._free_bytes -= entry.size

    def invalidate(self, entry: Entry) -> None:
        """Void an entry's answer, and every one on its way to it."""
        entry.invalidations += 1
        entry.maybe_changed = True

    def invalidate_all(self) -> None:
        """Do so for every entry, in constant time. They can still be revalidated."""
        self._invalidations += 1
        self._unscanned = len(self.entries)

    def clear(self) -> None:
        """Void and drop every entry, and forget none. Reads may still wait on one, so its generation must not go back (C4)."""
        for entry in self.entries:
            self.invalidate(entry)
            self._free_bytes += entry.size
        self.by_name, self.entries = {}, []
        self._unwatched = []

    def voided(self, used_since: int) -> Iterator[Entry]:
        """Yield the idle entries that invalidate_all voided, and that were used lately. Each is looked at once."""
        self._unscanned = min(self._unscanned, len(self.entries))
        while self._unscanned > 0:
            self._unscanned -= 1
            entry = self.entries[self._unscanned]
            if entry.can_revalidate(True) and entry.idle and not self.valid(entry) and entry.last_used > used_since:
                yield entry

    def sweep(self, now: int) -> None:
        """Drop some of the entries that are of no more use."""
        for _ in range(min(len(self.entries), max(SWEEP_ENTRIES, len(self.entries) // 8))):
            self._swept = (self._swept + 1) % len(self.entries)
            entry = self.entries[self._swept]
            if entry.idle and not self.valid(entry) and now - entry.last_used > STALE_FOR:
                self._drop(entry)
        self._evict()

    def drop_on_probation(self, unused_since: int) -> None:
        """Drop the entries that have had no hit, and have not been asked for since then."""
        for entry in self._unwatched.copy():
            if entry.on_probation and entry.idle and entry.last_used <= unused_since:
                self._drop(entry)

    def _evict(self) -> None:
        """Make room, each time dropping the least recently used of a few entries."""
        while self._unwatched and (self._free_bytes < 0 or len(self.entries) > MAX_ENTRIES):
            idle = [entry for entry in self._rand.choices(self._unwatched, k=5) if entry.idle]
            if not idle:
                return
            self._drop(min(idle, key=lambda entry: entry.last_used))

    def _drop(self, entry: Entry) -> None:
        """Remove an entry, and only then its interest (L4)."""
        last = self.entries.pop()
        if last is not entry:
            self.entries[entry.index], last.index = last, entry.index
        self.remove_unwatched(entry)
        del self.by_name[entry.name]
        self._free_bytes += entry.size
        self._forget(entry.name)
