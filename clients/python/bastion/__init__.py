"""A client for Bastion, a lock service: locks, elections, small files, and a cache that is never out of date.

    import bastion

    with bastion.connect("localhost:7400") as client:
        with client.lock("/jobs/report", create=True) as lock:
            client.write("/jobs/report", "done", if_held=lock.sequencer)

A cell is one group of Bastion's servers. A client has one session with it, which it keeps alive on a
thread of its own, through the failure of any server. Its locks last as long as the session's lease.
"""

from . import coord, election, follow, op
from ._core.addresses import Placement
from ._core.lease import State
from ._core.protocol import MAX_FILE as MAX_FILE_SIZE
from .client import Client, connect
from .errors import (
    Busy,
    Closed,
    Conflict,
    Damaged,
    Error,
    Exists,
    Expired,
    Forked,
    Gone,
    Invalid,
    IsDir,
    Jeopardy,
    LimitExceeded,
    Missed,
    NotDir,
    NotEmpty,
    NotFound,
    Overloaded,
    PermissionDenied,
    Released,
    Stale,
    TooLarge,
    Unavailable,
    UnknownOutcome,
)
from .feed import Change, ChangeKind, Commit, Feed, Tree
from .lock import Guard, Lock
from .mirror import Mirror
from .values import ACL, Claimant, Entry, File, Lease, Listing, LockInfo, Results, Sequencer, Stat, Stats
from .watch import Event, Watcher

__all__ = [
    "connect", "coord", "election", "follow", "op", "MAX_FILE_SIZE", "Client", "Guard", "Lock", "Placement", "State", "Watcher",
    "ACL", "Claimant", "Entry", "Event", "File", "Lease", "Listing", "LockInfo", "Results", "Sequencer", "Stat", "Stats",
    "Change", "ChangeKind", "Commit", "Feed", "Mirror", "Missed", "Tree",
    "Busy", "Closed", "Conflict", "Damaged", "Error", "Exists", "Expired", "Forked", "Gone", "Invalid", "IsDir", "Jeopardy",
    "LimitExceeded", "NotDir", "NotEmpty", "NotFound", "Overloaded", "PermissionDenied", "Released", "Stale",
    "TooLarge", "Unavailable", "UnknownOutcome",
]  # fmt: skip
