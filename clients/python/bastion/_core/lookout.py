"""Goes on greeting the addresses of a client that has its session, since its cell's restoration may yet answer at one.

It follows lookout.go in internal/core/dial.
"""

import random

from . import messages
from .address import canonical
from .addresses import AddressBook
from .calls import jitter
from .census import MAX_TARGETS
from .dial_params import FIRST_LOOKOUT_PAUSE, LONGEST_LOOKOUT_PAUSE


class Lookout:
    """Its driver waits for pause, greets the targets, reports each answer, and begins again."""

    def __init__(self, book: AddressBook, silent: list[str], rand: random.Random) -> None:
        self._book = book
        self._silent = silent  # the one that has waited longest is first
        self._rand = rand
        self._pause = FIRST_LOOKOUT_PAUSE
        self._next = rand.getrandbits(32)  # counts through the given addresses

    def pause(self) -> int:
        """Return how long to wait before the next targets."""
        if not self._silent:
            self._pause = LONGEST_LOOKOUT_PAUSE
        return jitter(self._rand, self._pause)

    def targets(self) -> list[str]:
        """Return those that were silent and, once the pauses are at their longest, one other. Of the servers behind a name, any one will do."""
        targets = self._silent[:MAX_TARGETS]
        self._silent = self._silent[MAX_TARGETS:] + targets
        if self._pause == LONGEST_LOOKOUT_PAUSE:
            given = self._book.cell.addresses
            self._next += 1
            targets = list(dict.fromkeys([*targets, canonical(given[self._next % len(given)])]))
        self._pause = min(self._pause * 3 // 2, LONGEST_LOOKOUT_PAUSE)
        return targets

    def hello(self) -> messages.Hello:
        return self._book.hello(may_be_any_cell=False)

    def any_of(self, servers: list[str]) -> str:
        return self._rand.choice(servers)

    def answered(self, address: str, welcome: messages.Welcome) -> None:
        """Take an answer, which may be a refusal. A restoration with no master may yet be given up, so it is asked again soon."""
        self._book.note_restoration(address, welcome)
        if self._book.is_restoration(welcome):
            if address not in self._silent:
                self._silent.append(address)
                self._pause = FIRST_LOOKOUT_PAUSE
        elif welcome.cell_id and address in self._silent:
            self._silent.remove(address)
