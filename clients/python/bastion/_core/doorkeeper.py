"""Which names get an entry in the cache when they are read. This is only policy: no answer's freshness rests on it.

An interest costs the cell an entry in its log, and memory, which is wasted on a name that is read once. So a name is
admitted if it was missed lately. Any other is admitted on credit, which a session earns by reading names again.
One that scans runs out, and then gives back the entries that had no hit. The Go client's doorkeeper.go has the same numbers.
"""

import random
from collections import deque

from .protocol import NEVER, SECOND

INITIAL_CREDIT = 16  # names
CREDIT_PER_REUSE = 4  # so all are admitted while one in four is read again
SAMPLE_RATES = (1, 32, 1024)  # each sample has one in so many misses; the sparse ones notice a loop that is too long for the first
SAMPLE_LENGTH = 64
MAX_CREDIT = CREDIT_PER_REUSE * SAMPLE_RATES[-1]
PROBATION = 60 * SECOND  # a session that has no credit keeps an entry for at least this long without a hit


class Doorkeeper:
    def __init__(self, rand: random.Random) -> None:
        self._rand = rand
        self._credit = INITIAL_CREDIT
        self._misses = 0
        self._samples: dict[int, deque[int]] = {rate: deque(maxlen=SAMPLE_LENGTH) for rate in SAMPLE_RATES}
        self._give_back_at = NEVER  # unless a name has been refused since the last time

    def admit(self, now: int, name: str, stat_only: bool) -> bool:
        """Note a read of a name that has no entry, and report whether it is to have one."""
        fingerprint = hash((name, stat_only))  # a scan that asks for each name's metadata and then its contents is still a scan
        reuses = next((rate for rate, sample in self._samples.items() if fingerprint in sample), 0)
        self._sample(fingerprint)
        if reuses:
            self.earn(reuses)
            return True
        if self._credit:
            self._credit -= 1
            return True
        if self._give_back_at == NEVER:  # a fleet that started together should not do it together
            self._give_back_at = now + self._rand.randint(PROBATION, 2 * PROBATION)
        return False

    def _sample(self, fingerprint: int) -> None:
        self._misses += 1
        draw = self._misses * 0x9E3779B9 % 2**32  # multiples of the golden ratio are evenly spread, and fall in step with no loop
        for rate, sample in self._samples.items():
            if draw < 2**32 // rate:
                sample.append(fingerprint)

    def earn(self, reuses: int) -> None:
        self._credit = min(self._credit + CREDIT_PER_REUSE * reuses, MAX_CREDIT)

    def take_give_back(self, now: int) -> bool:
        """Report, once, that it is time to drop the entries that have failed their probation."""
        if now < self._give_back_at:
            return False
        self._give_back_at = NEVER
        return self._credit == 0  # or else the session has found a use for its cache since the refusal
