"""Whether the process can afford a second connection. The rule is that of Go's wire.HasSpareDescriptor."""

import os
import socket


def has_spare_descriptor() -> bool:
    """Return whether one is free, besides a reserve. The kernel gives out the lowest, so its number says how many are in use."""
    try:
        with socket.socket() as probe:
            lowest = probe.fileno()
    except OSError:
        return False
    limit = os.sysconf("SC_OPEN_MAX") if hasattr(os, "sysconf") else -1
    return limit < 0 or lowest < limit - min(limit // 4, 1000)
