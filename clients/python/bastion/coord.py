"""A counter, a queue, a semaphore and a barrier. They need cell version 5.

They outlast failovers of the cell, and work together with those of the Go package coord, which describes their files.
Give each a path of its own. Any number of threads may use one. What one holds is lost with its
session: after Expired, make another with the client that Client.recover returns.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from . import _barrier, _clock, errors, op
from ._core import messages
from ._core.protocol import check_path
from ._driver import Outcome
from ._hold import Hold
from ._recipe import await_children, children, out_of_jeopardy, retry_over_quota
from .client import Client, _txn
from .lock import Lock
from .values import Entry

__all__ = ["Barrier", "Counter", "Hold", "Item", "Queue", "Semaphore"]

_ITEM = "item-"
_TAKEN = "+taken"
_TURN = "turn-"
_PERMIT = "permit-of-"
_TICKET = "+"
_MAX_COUNTER_BYTES = 256
_POLL_TIMEOUT = 10.0  # seconds for which a take that waits for no item waits for the cell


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
            data = self.client.fetch(self.path, timeout=timeout).data
        except errors.NotFound:
            return 0
        digits = data.removeprefix("\ufeff".encode()).strip(b" \t\r\n") or b"0"
        is_decimal = len(data) <= _MAX_COUNTER_BYTES and re.fullmatch(rb"[-+]?[0-9]+", digits)
        if not is_decimal or not -(2**63) <= int(digits) < 2**63:
            raise errors.Invalid(f"{self.path} is not a counter")
        return int(digits)


class _Removal:
    """One attempt to remove an item. It goes on after its caller has given up."""

    def __init__(self) -> None:
        self.answered: Outcome[messages.Reply] = Outcome()
        self.checked: Outcome[messages.Reply] = Outcome()  # after a conflict: NotFound if the item is unchanged


class Item(Hold):
    """What Queue.take returns. Call done to remove it, or release to put it back in its place.

    Leaving a with block removes it, unless the block raised, released it, or called done with steps that failed: then it is put back.
    """

    def __init__(self, client: Client, path: str, data: bytes, generation: int) -> None:
        super().__init__(client)
        self.path = path
        self.data = data
        self._generation = generation  # of data
        self._removals: set[_Removal] = set()  # those that may have taken effect, or may yet
        self._in_doubt: dict[bytes, _Removal] = {}  # by their changes, those whose outcomes no caller has been told
        self._needs_steps = False

    @property
    def held(self) -> bool:
        """Whether it is sure to be ours at this moment. That is false in jeopardy, and once done may have taken effect."""
        return not self._removals and super().held

    def done(self, *steps: op.Op, timeout: float | None = None) -> None:
        """Remove the item, in one change with any further steps. Of all who ever take an item, only one's steps take effect.

        An item that has been rewritten since it was taken is put back instead, and this raises Conflict.
        After UnknownOutcome the change goes on, and the item may still be taken. Call this again with the same steps,
        which gives the outcome of that change, or release.
        """
        driver, deadline = self._driver, _clock.deadline(timeout)
        self._needs_steps |= bool(steps)
        deletions = op.delete(self._file()[0]), op.delete(self.path, if_generation=self._generation)
        txn = _txn((self.op_check(), *deletions, *steps))
        removal = self._in_doubt.pop(txn.encoded, None) or self._start_removal(txn)
        is_known = False
        try:
            if not driver.wait(removal.answered.signal, removal.answered.is_set, deadline):
                is_over = driver.stopped or driver.forked
                raise driver.no_answer() if is_over else errors.UnknownOutcome("the cell has yet to confirm the removal, which goes on")
            is_known = not isinstance(removal.answered.result, errors.UnknownOutcome)
            removal.answered.get()
        except errors.Conflict:
            driver.wait(removal.checked.signal, removal.checked.is_set, deadline)
            if not isinstance(removal.checked.result, errors.NotFound):
                driver.wait(self._deleted.signal, self._deleted.is_set, deadline)
            raise
        finally:
            if not is_known:
                self._in_doubt[txn.encoded] = removal

    def _start_removal(self, txn: messages.Txn) -> _Removal:
        driver, removal = self._driver, _Removal()

        def answered(result: messages.Reply | errors.Error) -> None:
            if isinstance(result, messages.Reply):
                self._released = True
                driver.session.holds.discard(self)
            elif not isinstance(result, errors.UnknownOutcome):
                self._removals.discard(removal)
            if isinstance(result, errors.Conflict):
                # A quota could refuse a mere check. Two deletions always fail, and with NotFound if the guard holds.
                check = _txn((op.delete(self.path, if_generation=self._generation), op.delete(self.path)))
                driver.post(lambda: commit(check, checked))
            removal.answered.set(result)

        def checked(result: messages.Reply | errors.Error) -> None:
            if not isinstance(result, errors.NotFound):  # the consumer may try other steps only if the item is known to be unchanged
                self._start_release()
            removal.checked.set(result)

        def commit(change: messages.Txn, then: Callable[[messages.Reply | errors.Error], None]) -> None:
            driver.session.commit(change, then)

        self._removals.add(removal)
        driver.post(lambda: commit(txn, answered))
        return removal

    def __exit__(self, kind: type[BaseException] | None, *exception: object) -> None:
        try:
            is_untouched = not (self._released or self._removals or self._needs_steps)
            if kind is None and is_untouched and not self._driver.forked:
                self.done()
        finally:
            if not self._released:
                self._start_release()


class _Turn(Hold):
    """A place among a queue's consumers that contend: the nth claims the nth free item."""

    _keeps_others_out = False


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
        """Wait for the oldest item that nobody has or has a turn for, or raise Unavailable after the timeout. If this raises, it leaves none taken.

        With a timeout of 0 it takes an item only if one is free now, and waits up to 10 s for the cell's answers.
        A backlog that fills its principal's quota of files can still be taken. If a quota does refuse it, it tries again for up to 30 s.
        """
        deadline = _clock.deadline(_POLL_TIMEOUT if timeout == 0 else timeout)

        def attempt() -> Item:
            if timeout == 0:
                return self._poll(deadline)
            return await_children(self.client, self.path, deadline, lambda entries: self._claim_any(entries, deadline))

        return retry_over_quota(attempt, deadline)

    def _poll(self, deadline: int) -> Item:
        def attempt() -> Item | None:
            entries = children(self.client, self.path, deadline)
            if not any(_free_items(entries)):
                raise errors.Unavailable(f"no item of {self.path} is free")
            return self._claim_any(entries, deadline)

        while True:
            if item := out_of_jeopardy(self.client, deadline, attempt):
                return item

    def _claim_any(self, entries: tuple[Entry, ...], deadline: int) -> Item | None:
        """Return None once no item is free. A turn only spares collisions, so do without one that a quota refuses."""
        turn: _Turn | None = None
        has_lost = has_asked = False
        try:
            while True:
                turns = [f"{self.path}/{entry.name}" for entry in entries if entry.ephemeral and entry.name.startswith(_TURN)]
                own = turn._file()[0] if turn and turn._file()[0] in turns else None
                ahead = turns.index(own) if own else len(turns)
                free = list(itertools.islice(_free_items(entries), ahead + 2))
                if not free:
                    return None
                if not has_asked and (has_lost or ahead) and len(free) > max(ahead, 1):
                    turn, has_asked = self._join_turns(deadline), True
                elif item := self._claim(free[ahead if own and ahead < len(free) else 0], own, deadline):  # the first turn's consumer may be dead
                    turn = None
                    return item
                else:
                    has_lost = True
                entries = children(self.client, self.path, deadline)
        finally:
            if turn:
                turn._start_release()

    def _join_turns(self, deadline: int) -> _Turn | None:
        turn = _Turn(self.client)
        try:
            turn._make(deadline, op.create_sequential(f"{self.path}/{_TURN}", ephemeral=True))
        except errors.LimitExceeded:
            return None
        return turn

    def _claim(self, name: str, turn: str | None, deadline: int) -> Item | None:
        """Use up the turn at that path, if there is one."""
        path, ending = f"{self.path}/{name}", [op.delete(turn)] if turn else []
        try:
            file = self.client.fetch(path, timeout=_clock.remaining(deadline))
            item = Item(self.client, path, file.data, file.stat.generation)
            item._make(deadline, *ending, op.check(path, if_generation=file.stat.generation), op.create(path + _TAKEN, ephemeral=True))
        except errors.Conflict:
            return self._claim(name, turn, deadline)  # it may only have been rewritten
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
    """Holds the callers of a round until so many wait in it at once."""

    client: Client
    path: str
    parties: int
    """All must give the same."""

    def __post_init__(self) -> None:
        check_path(self.path)
        _check_count("a barrier's number of parties", self.parties)

    def wait(self, party: str, round: int, *, timeout: float | None = None) -> None:
        """Return once the round, or a later one, has passed.

        A round passes when enough differently named parties have confirmed that they wait in it at once. Each party gives
        a name of its own, such as its host's, and all give the same rising numbers to their rounds. The barrier
        remembers its highest round for good, so work that counts from the start again needs another path.

        After any error it is safe to call again with the same round, on any client. A call that raises was not counted,
        unless the error is an UnknownOutcome too. One that calls again within 250 ms, on the same client, counts
        as having waited throughout. A write that a quota refuses is tried again for 30 s.
        """
        if not isinstance(party, str) or not party or "/" in party:
            raise errors.Invalid(f"a party's name must be text that is not empty and has no slash, not {party!r}")
        if not isinstance(round, int) or isinstance(round, bool) or not 0 <= round < _barrier.ROUND_LIMIT:
            raise errors.Invalid(f"a round must be a whole number from 0 to 2**64 - 1, not {round!r}")
        _barrier.wait(_barrier.Arrival(self.client, self.path, self.parties, party, int(round)), _clock.deadline(timeout))


def _check_count(what: str, count: int) -> None:
    if not isinstance(count, int) or count < 1:
        raise errors.Invalid(f"{what} must be a whole number of at least 1, not {count!r}")
