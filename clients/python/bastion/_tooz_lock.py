"""The locks of the driver for tooz.

The lock object is the holder, as a threading.Lock is. Tooz's release does not say which grant it means, so the object has
at most one. A grant that was lost stays in it until it is released, or that release would free the next one.
"""

import contextlib
import os
import threading
from dataclasses import dataclass
from typing import Any, Protocol

import tooz
from tooz import locking, utils

from . import _clock, errors
from ._clock import remaining
from ._tooz_calls import tooz_errors, wait_for
from .client import Client
from .lock import Lock
from .values import Sequencer


class Coordinator(Protocol):
    timeout: float

    def client(self) -> Client:
        ...


@dataclass(eq=False)
class _Hold:
    """One acquire, until it has been released and any with block that made it has ended."""

    thread: int
    in_block: bool
    released: bool = False
    entering: bool = False  # its block has yet to begin


class _Slot:
    """A lock object's grant, and the holds on it. Only a shared grant has more than one that is not released."""

    def __init__(self) -> None:
        self.changed = threading.Condition(threading.RLock())  # guards all this. It is reentrant, since a signal handler may release.
        self.grant: tuple[Client, Lock] | None = None
        self.holds: list[_Hold] = []  # oldest first

    def is_lost(self) -> bool:
        return self.grant is not None and self.grant[0].state.final

    def unreleased(self) -> list[_Hold]:
        return [hold for hold in self.holds if not hold.released]

    def blocks(self) -> list[_Hold]:
        return [hold for hold in self.holds if hold.in_block and not hold.entering]

    def add(self, client: Client, lock: Lock) -> bool:
        """Add a hold, unless the slot has a grant of another session. One of the two has then been lost."""
        if self.grant:
            lock._start_release()  # it has had its turn in the cell's queue, and one grant covers all shared holds
            if self.grant[0] is not client:
                return False
        self.grant = self.grant or (client, lock)
        own_blocks = _on_this_thread([hold for hold in self.holds if hold.in_block])
        if own_blocks and own_blocks[-1].released:
            own_blocks[-1].released = False  # the block takes its lock, or takes it again
        else:
            self.holds.append(_Hold(threading.get_ident(), in_block=False))
        return True

    def remove(self, hold: _Hold) -> bool:
        """Release a hold, and report whether that gave up the grant."""
        hold.released = True
        if not hold.in_block:
            self.holds = [other for other in self.holds if other is not hold]
        grant = self.grant
        if grant is None or self.unreleased():
            return False
        grant[1]._start_release()  # the session delivers this, however long that takes
        self.grant = None
        self.changed.notify_all()
        return True


def _on_this_thread(holds: list[_Hold]) -> list[_Hold]:
    return [hold for hold in holds if hold.thread == threading.get_ident()]


class BastionLock(locking.Lock):
    """A tooz lock. It is not reentrant. Threads may share it, and any of them may release it."""

    def __init__(self, name: bytes | str, path: str, coordinator: Coordinator) -> None:
        super().__init__(name)
        self._path = path
        self._coordinator = coordinator
        self._slots: dict[int, _Slot] = {}

    @property
    def _slot(self) -> _Slot:
        """A forked worker has its own, and none of its parent's holds."""
        return self._slots.setdefault(os.getpid(), _Slot())

    def acquire(self, blocking: bool | float = True, shared: bool = False, timeout: float | None = None) -> bool:
        """Raise ToozError if this thread has yet to release a grant that was lost. On another thread, wait for that release."""
        wait, limit = utils.convert_blocking(blocking)
        limit = timeout if limit is None else limit
        wait = wait and limit != 0
        deadline = _clock.deadline(limit if wait else self._coordinator.timeout)
        while self._await_release_if_lost(deadline if wait else 0):
            with tooz_errors():
                client = self._coordinator.client()  # which has the driver's timeout, since a short limit might never be enough
                try:
                    lock = client.lock(self._path, shared=shared, create=True, wait=wait, timeout=remaining(deadline))
                except (errors.Busy, errors.Unavailable) as e:
                    if wait or isinstance(e, errors.Busy):
                        return False
                    raise
            with self._slot.changed:
                if self._slot.add(client, lock):
                    return True
        return False

    def __enter__(self, *args: Any, **kwargs: Any) -> "BastionLock":
        slot = self._slot
        block = _Hold(threading.get_ident(), in_block=True, released=True, entering=True)
        try:
            with slot.changed:
                slot.holds.append(block)
            super().__enter__(*args, **kwargs)
            block.entering = False
        except BaseException:
            with slot.changed:
                block.in_block = False
                slot.remove(block)
            raise
        return self

    def _await_release_if_lost(self, deadline: int) -> bool:
        slot = self._slot
        with slot.changed:
            if slot.is_lost() and _on_this_thread(slot.unreleased()):
                raise tooz.ToozError(f"the lock {self.name!r} was lost with its session; release it before acquiring it again")
            return slot.changed.wait_for(lambda: not slot.is_lost(), wait_for(deadline))

    def release(self) -> bool:
        """Return false if the lock was not held, or may have been lost with its session. This never fails, so never repeat it."""
        return self._release(ends_block=False)

    def __exit__(self, *raised: object) -> None:
        self._release(ends_block=True)

    def _release(self, ends_block: bool) -> bool:
        slot = self._slot
        with slot.changed:
            if ends_block and (blocks := slot.blocks()):  # under ExitStack.push there is none
                own = _on_this_thread(blocks)
                hold = own[-1] if own else blocks[0]
                hold.in_block = False
            elif own := _on_this_thread(slot.unreleased()):
                hold = own[-1]
            elif (holds := slot.unreleased()) and not _on_this_thread(slot.blocks()):  # a block releases only what it took
                # Among shared holds, another thread's block comes last: its end would release nothing, and ours a second time.
                hold = ([hold for hold in holds if not hold.in_block] or holds)[-1]
            else:
                return False
            grant = slot.grant
            lost = slot.is_lost()
            was_sure = self.is_still_owner()
            gave_up = slot.remove(hold)
        if grant is None or lost:
            return False
        if gave_up:
            return self._await_release(*grant, was_sure)
        return was_sure or self._outlasts_jeopardy(grant[1])

    def _outlasts_jeopardy(self, lock: Lock) -> bool:
        try:
            lock.wait(self._coordinator.timeout)
        except errors.Error:
            return False
        return True

    def _await_release(self, client: Client, lock: Lock, was_sure: bool) -> bool:
        """Wait a while for the cell, so that others find the lock free. Report whether it was surely held until its release."""
        deadline = _clock.deadline(self._coordinator.timeout)
        try:
            lock.release(remaining(deadline))
        except errors.Error as e:
            return was_sure and not isinstance(e, errors.Expired)
        # Services make a lock for each object that they manage, and the files would pile
        # up. A lock goes by its path, so one that another has taken outlasts its file.
        with contextlib.suppress(errors.Error):
            client.delete(self._path, timeout=remaining(deadline))
        return True

    def is_still_owner(self) -> bool:
        grant = self._slot.grant
        return grant is not None and grant[1].held

    @property
    def acquired(self) -> bool:
        return self.is_still_owner()

    @property
    def sequencer(self) -> Sequencer | None:
        """The proof of the grant, for fencing. Tooz's interface has nothing like it."""
        grant = self._slot.grant
        return grant[1].sequencer if grant else None
