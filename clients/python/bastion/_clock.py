"""The clock that leases are counted on, in nanoseconds. It must count the time that the machine slept (L2)."""

import sys
import time
from collections.abc import Callable

from ._core.protocol import NEVER, SECOND

if sys.platform == "linux":
    # CLOCK_BOOTTIME counts a suspension, but a time daemon may slew it by 8%. CLOCK_MONOTONIC_RAW is never
    # slewed, but stops in a suspension. So the time spent suspended is added to the raw clock.
    _TOLERANCE = SECOND // 1000
    # In a time namespace the difference need not begin at zero, and may be negative.
    _slept = _slept_at_start = time.clock_gettime_ns(time.CLOCK_BOOTTIME) - time.clock_gettime_ns(time.CLOCK_MONOTONIC)

    def now() -> int:
        global _slept
        while True:
            # A thread may be held between any two readings, so those around them show how exact the others are.
            known = _slept
            before = time.clock_gettime_ns(time.CLOCK_MONOTONIC)
            boot = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
            if boot - before - known <= 2 * _TOLERANCE:
                return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + known - _slept_at_start
            # This is never too much. If another thread stores a lesser value, the next turn of some loop mends that.
            _slept = max(known, boot - time.clock_gettime_ns(time.CLOCK_MONOTONIC))

elif sys.platform == "darwin":

    def now() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)  # here this goes on during sleep, and is not slewed

elif sys.platform == "win32":

    def now() -> int:
        return time.monotonic_ns()  # on Windows this goes on during sleep

else:
    raise ImportError(f"bastion knows of no clock on {sys.platform} that counts the time that the machine slept")


MIN_STEP = SECOND // 10  # the least that counts, which is well above a tick of Windows


def _unstepped() -> int:
    """Read a clock that is slewed like the wall clock, and goes on in a suspension."""
    if sys.platform == "linux":
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC)
    return time.monotonic_ns()


class StepMeter:
    """Adds up the forward steps of the wall clock. Each may make up for a time in which all of a virtual machine's clocks stood still."""

    def __init__(self, wall: Callable[[], int], unstepped: Callable[[], int]) -> None:
        self._wall, self._unstepped = wall, unstepped
        # Wall less unstepped after the last step either way, and the sum. It is replaced whole, since a signal's handler can take no lock.
        self._known = self._read_offset(), 0

    def _read_offset(self) -> int:
        while True:
            before, wall, after = self._unstepped(), self._wall(), self._unstepped()
            if after - before <= MIN_STEP // 10:  # or else the thread was held among them
                return wall - after

    def total(self) -> int:
        while True:
            offset, total = known = self._known
            if abs(-self._unstepped() + self._wall() - offset) <= MIN_STEP:  # in this order a thread that is held hides no step forward
                return total
            step = self._read_offset() - offset
            if abs(step) <= MIN_STEP:
                return total
            latest = offset + step, total + max(step, 0)
            if self._known is known:
                self._known = latest


stepped = StepMeter(time.time_ns, _unstepped).total


def deadline(timeout: float | None) -> int:
    """Return the reading at which a timeout, in seconds, will have passed."""
    return NEVER if timeout is None else int(min(now() + timeout * SECOND, NEVER))


def remaining(deadline: int) -> float | None:
    """Return the timeout that ends at a deadline."""
    return None if deadline == NEVER else max(deadline - now(), 0) / SECOND
