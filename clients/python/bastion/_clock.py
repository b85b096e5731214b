"""The clock that leases are counted on, in nanoseconds. It must count the time that the machine slept (L2)."""

import sys
import time

from ._core.protocol import NEVER, SECOND

if sys.platform == "linux":

    def now() -> int:
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME)  # time.monotonic stops during a suspension

elif sys.platform == "darwin":

    def now() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC)  # unlike time.monotonic, this goes on during sleep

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
