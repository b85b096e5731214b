"""A counter, a queue, a semaphore and a barrier. They need cell version 5.

They outlast failovers of the cell, and work together with those of the Go package coord, which describes their files.
Give each a path of its own. Any number of threads may use one. What one holds is lost with its
session: after Expired, make another with the client that Client.recover returns.
"""

import contextlib
import re
from collections.abc import Iterator
from dataclasses import dataclass

from . import _barrier, _clock, errors, op
from ._core.protocol import check_path
from ._hold import Hold
from ._recipe import await_children
from .client import Client
from .lock import Lock
from .values import Entry

__all__ = ["Barrier", "Counter", "Hold", "Item", "Queue", "Semaphore"]

_ITEM = "item-"
_TAKEN = "+taken"
_PERMIT = "permit-of-"
_TICKET = "+"


@dataclass(frozen=True)
class Counter:
    """A decimal number in a file. It begins at 0."""

    client: Client
    path: str

    def add(self, delta: int = 1, *, timeout: float | None = None) -> int:
        """Return the sum. Of callers that add 1, no two get the same."""
        return self.client.add(self.path, delta, parents=True, timeout=timeout)

    def value(self, *, timeout: float | None = None) -> int:
        """Read past the cache, so that no add waits for this client."""
        try:
            digits = self.client.fetch(self.path, timeout=timeout).data.removeprefix("\ufeff".encode()).strip() or b"0"
        except errors.NotFound:
            return 0
        if not re.fullmatch(rb"[-+]?[0-9]{1,256}", digits):
            raise errors.Invalid(f"{self.path} is not a counter")
        return int(digits)


class Item(Hold):
    """What Queue.take returns. Call done to remove it, or release to put it back in its place.

    Leaving a with block removes it, unless the block raised or released it.
    """

    def __init__(self, client: Client, path: str, data: bytes, generation: int) -> None:
        super().__init__(client)
        self.path = path
        self.data = data
        self._generation = generation  # of data
        self._removals: set[object] = set()  # calls of done that may have taken effect, or may yet

    @property
    def held(self) -> bool:
        """Whether it is sure to be ours at this moment. That is false in jeopardy, and once done may have taken effect."""
        return not self._removals and super().held

    def done(self, *steps: op.Op, timeout: float | None = None) -> None:
        """Remove the item, in one change with any further steps. Of all who ever take an item, only one's steps take effect.

        An item that has been rewritten since it was taken is put back instead, and this raises Conflict.
        After UnknownOutcome the item may still be taken, so call this again, or release.
        """
        deadline, removal = _clock.deadline(timeout), object()
        deletions = op.delete(self._file()[0]), op.delete(self.path, if_generation=self._generation)
        self._removals.add(removal)
        try:
            self._client.commit(self.op_check(), *deletions, *steps, timeout=timeout)
        except errors.Error as e:
            if not isinstance(e, errors.UnknownOutcome):
                self._removals.discard(removal)
            if isinstance(e, errors.Conflict) and not self._released:
                self._release_if_changed(deadline)
            raise
        self._released = True
        self._driver.post(lambda: self._driver.session.holds.discard(self))

    def _release_if_changed(self, deadline: int) -> None:
        """Release an item that can never be done. After any other conflict its consumer may try other steps."""
        with contextlib.suppress(errors.Error):  # the conflict is what the caller must hear
            try:
                self._client.commit(op.check(self.path, if_generation=self._generation), timeout=_clock.remaining(deadline))
            except errors.Conflict:
                self.release(_clock.remaining(deadline))

    def __exit__(self, kind: type[BaseException] | None, *exception: object) -> None:
        try:
            # After a done whose outcome is unknown, another could remove the item without the first one's steps.
            is_untouched = not self._released and not self._removals
            if kind is None and is_untouched and not self._driver.forked:
                self.done()
        finally:
            if not self._released:
                self._start_release()


@dataclass(frozen=True)
class Queue:
    """Gives each item to one consumer at a time, oldest first. If that one's session ends before it is done, another gets it."""

    client: Client
    path: str

    def __post_init__(self) -> None:
        check_path(self.path)

    def put(self, data: bytes | str, *, timeout: float | None = None) -> str:
        """Add an item, and return its path."""
        return self.client.create_sequential(f"{self.path}/{_ITEM}", data, parents=True, timeout=timeout)

    def take(self, *, timeout: float | None = None) -> Item:
        """Wait for the oldest item that nobody has, or raise Unavailable after the timeout. If this raises, it leaves none taken."""
        deadline = _clock.deadline(timeout)
        return await_children(self.client, self.path, deadline, lambda entries: self._claim_first(entries, deadline))

    def _claim_first(self, entries: tuple[Entry, ...], deadline: int) -> Item | None:
        name = next(_free_items(entries), None)
        if name is None:
            return None
        path = f"{self.path}/{name}"
        try:
            file = self.client.fetch(path, timeout=_clock.remaining(deadline))
            item = Item(self.client, path, file.data, file.stat.generation)
            item._make(deadline, op.check(path, if_generation=file.stat.generation), op.create(path + _TAKEN, ephemeral=True))
        except errors.Conflict:
            return self._claim_first(entries, deadline)  # it may only have been rewritten
        except (errors.NotFound, errors.Exists):
            return None  # another was quicker, so the listing has changed
        return item


def _free_items(entries: tuple[Entry, ...]) -> Iterator[str]:
    for i, (name, is_dir, ephemeral) in enumerate(entries):
        is_taken = i + 1 < len(entries) and entries[i + 1].name == name + _TAKEN
        if name.startswith(_ITEM) and not (is_dir or ephemeral or is_taken):
            yield name


@dataclass(frozen=True)
class Semaphore:
    """Has at most so many holders at once. It serves waiters in order of arrival."""

    client: Client
    path: str
    limit: int

    def __post_init__(self) -> None:
        _check_count("a semaphore's limit", self.limit)

    def acquire(self, *, timeout: float | None = None) -> Hold:
        """Wait for a permit, or raise Unavailable after the timeout. Raise Invalid while there is a holder that gave another limit."""
        deadline = _clock.deadline(timeout)
        prefix = f"{_PERMIT}{self.limit:d}-"
        turn = self._await_turn(deadline)
        try:
            await_children(self.client, self.path, deadline, lambda entries: self._has_room(entries, prefix))
            permit = Hold(self.client)
            permit._make(deadline, op.create_sequential(f"{self.path}/{prefix}", ephemeral=True, if_held=turn.sequencer))
            return permit
        finally:
            turn._start_release()

    def _await_turn(self, deadline: int) -> Lock:
        while True:
            with contextlib.suppress(errors.NotFound):
                return self.client.lock(self.path, timeout=_clock.remaining(deadline))
            self.client.mkdir(self.path, parents=True, timeout=_clock.remaining(deadline))

    def _has_room(self, entries: tuple[Entry, ...], prefix: str) -> bool:
        held = [entry.name for entry in entries if entry.name.startswith(_PERMIT)]
        for name in held:
            if not name.startswith(prefix):
                raise errors.Invalid(f"{self.path}/{name} is held under a limit other than {self.limit}")
        return len(held) < self.limit


@dataclass(frozen=True)
class Barrier:
    """Holds its callers until so many wait at once, and then lets those go. Later ones make up the next round."""

    client: Client
    path: str
    parties: int
    """All must give the same."""

    def __post_init__(self) -> None:
        check_path(self.path)
        _check_count("a barrier's number of parties", self.parties)

    def wait(self, party: str, *, timeout: float | None = None) -> None:
        """Return once the caller's round is full, and each of its parties has confirmed that it still waits.

        A call that raises was not counted, unless the error is an UnknownOutcome too. Each party gives a name of its own,
        such as its host's, so that it counts once if it tries again, or is restarted, before its session has ended:
        if the round has passed with it meanwhile, the new call returns at once.

        A write that a quota refuses is tried again for 30 s. If the timeout passes just as the caller does, this may take 5 s more.
        """
        if not isinstance(party, str) or not party or "/" in party:
            raise errors.Invalid(f"a party's name must be text that is not empty and has no slash, not {party!r}")
        _barrier.Waiter(self.client, self.path, self.parties, party).wait(_clock.deadline(timeout))


def _check_count(what: str, count: int) -> None:
    if not isinstance(count, int) or count < 1:
        raise errors.Invalid(f"{what} must be a whole number of at least 1, not {count!r}")
