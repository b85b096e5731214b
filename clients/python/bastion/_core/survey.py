"""Times the rounds in which a new client greets its addresses for a census. They are greeted side by side, so a hung one delays no other (P10)."""

import random
from collections import deque

from .calls import jitter
from .census import Census
from .protocol import MILLISECOND, SECOND

SHORTEST_ROUND = 50 * MILLISECOND  # doubled after each, up to the longest
LONGEST_ROUND = SECOND


class Survey:
    def __init__(self, census: Census, rand: random.Random) -> None:
        self._census = census
        self._rand = rand
        self._targets: list[str] = []  # of the round that is under way, if any
        self._undialled: deque[str] = deque()
        self._unanswered: set[str] = set()
        self._ends_at = 0
        self._next_at = 0
        self._least = SHORTEST_ROUND

    def deadline(self) -> int:
        """Return when next_address is next due."""
        if not self._targets:
            return self._next_at
        return self._ends_at if self._unanswered and not self._undialled else 0

    def next_address(self, now: int) -> str | None:
        """Return a server to greet now, or else end a round or begin one if that is due."""
        if now < self.deadline():
            return None
        if self._undialled:
            return self._undialled.popleft()
        if self._targets:
            self._census.end_round(self._targets)
            self._targets = []
            return None
        self._targets = self._census.begin_round()
        self._undialled = deque(self._targets)
        self._unanswered = set(self._targets)
        self._ends_at = now + LONGEST_ROUND
        self._next_at = now + jitter(self._rand, self._least)
        self._least = min(2 * self._least, LONGEST_ROUND)
        return None

    def ended(self, address: str) -> None:
        self._unanswered.discard(address)
