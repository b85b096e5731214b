"""The clock that leases are counted on, in nanoseconds. It must count the time that the machine slept (L2)."""

import sys
import time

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


def deadline(timeout: float | None) -> int:
    """Return the reading at which a timeout, in seconds, will have passed."""
    return NEVER if timeout is None else int(min(now() + timeout * SECOND, NEVER))


def remaining(deadline: int) -> float | None:
    """Return the timeout that ends at a deadline."""
    return None if deadline == NEVER else max(deadline - now(), 0) / SECOND
