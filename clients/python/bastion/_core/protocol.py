"""What both ends of a connection agree on: the protocol's limits, its errors, and the form of a path."""

import enum
import re
from collections.abc import Callable

from .. import errors
from . import messages

VERSION = 2  # and no older, so that the program on a former member's image refuses this client (P13)

MAX_FILE = 256 << 10  # bytes in a file
MAX_REQUEST = (1 << 20) - 64  # bytes in an encoded request, less room for its id, lane and timeout
MAX_FRAME = 2 << 20  # bytes in a frame
MAX_FRAME_REQUESTS = 4096
MAX_SUFFIX = 32  # bytes that the cell appends to a sequential name
MAX_OPS = 128  # steps in a commit
MAX_LANES = 1024
MAX_REVALIDATE = 256
MAX_FORGETS = 512

# Times are in nanoseconds. Every reading of the clock is above zero, so zero means "not set".
MILLISECOND = 1_000_000
SECOND = 1000 * MILLISECOND
NEVER = 1 << 63

MAX_SESSION_LEASE = 120 * SECOND  # no cell grants more, and an earlier release's renewals have no checksum
MAX_CACHE_LEASE = 8 * SECOND


class OpKind(enum.IntEnum):
    CHECK = 0
    WRITE = 1
    CREATE = 2
    MKDIR = 3
    DELETE = 4
    SET_ACL = 5
    ADD = 6


class FeedChangeKind(enum.IntEnum):
    CREATED = 0
    WRITTEN = 1
    ACL_SET = 2
    DELETED = 3


class Code(enum.IntEnum):
    NOT_FOUND = 1
    EXISTS = 2
    NOT_DIR = 3
    IS_DIR = 4
    NOT_EMPTY = 5
    CONFLICT = 6
    GONE = 7
    BUSY = 8
    STALE = 9
    INVALID = 10
    TOO_LARGE = 11
    PERMISSION = 12
    LIMIT = 13
    OVERLOADED = 14
    UNKNOWN_OUTCOME = 15
    EXPIRED = 16
    MISSED = 21
    DAMAGED = 30


_ERRORS: dict[int, Callable[[str], errors.Error]] = {
    Code.NOT_FOUND: errors.NotFound,
    Code.EXISTS: errors.Exists,
    Code.NOT_DIR: errors.NotDir,
    Code.IS_DIR: errors.IsDir,
    Code.NOT_EMPTY: errors.NotEmpty,
    Code.CONFLICT: errors.Conflict,
    Code.GONE: errors.Gone,
    Code.BUSY: errors.Busy,
    Code.STALE: errors.Stale,
    Code.INVALID: errors.Invalid,
    Code.TOO_LARGE: errors.TooLarge,
    Code.PERMISSION: errors.PermissionDenied,
    Code.LIMIT: errors.LimitExceeded,
    Code.OVERLOADED: errors.Overloaded,
    Code.UNKNOWN_OUTCOME: errors.UnknownOutcome,
    Code.EXPIRED: errors.Expired,
    Code.MISSED: errors.Missed,
    Code.DAMAGED: errors.Damaged,
}


def to_error(error: messages.Error, *, of_change: bool = False) -> errors.Error:
    """Convert an error from the cell. One of an unknown kind does not say that a change had no effect (P8)."""
    return _ERRORS.get(error.code, errors.UnknownOutcome if of_change else errors.Error)(error.message)


def renewal_interval(leases: messages.Leases, round_trip: int) -> int:
    """Return how often to renew, given how long the last renewal took.

    That is shortly before the cache lease ends, but no more than twice in each. It is also
    six times in each session lease, so that there is time to find another proxy.
    """
    margin = max(300 * MILLISECOND, 2 * round_trip)
    return min(max(leases.cache - margin, leases.cache // 2), leases.session // 6)


# Surrogates are here because they have no encoding in UTF-8.
_FORBIDDEN = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff]")


def check_path(path: str) -> None:
    """Raise Invalid unless the cell would accept the path."""
    if not isinstance(path, str):
        raise TypeError(f"a path is a str, not {type(path).__name__}")
    if path == "/":
        return
    parts = path.split("/")[1:]
    if not path.startswith("/"):
        wrong = "must begin with a slash"
    elif _FORBIDDEN.search(path):
        wrong = "must be UTF-8, with no control characters"
    elif "" in parts:
        wrong = "must not end with a slash or hold two in a row"
    elif "." in parts or ".." in parts:
        wrong = 'must not hold "." or ".."'
    elif len(parts) > 32 or len(path.encode()) > 1024 or any(len(part.encode()) > 255 for part in parts):
        wrong = "may have at most 32 levels of 255 bytes each, and 1024 bytes in all"
    else:
        return
    raise errors.Invalid(f"path {path[:60]!r} {wrong}")


def listing_name(path: str) -> str:
    """Return the name under which a directory's listing is read and cached. A node's own name is its path."""
    return path + "/"
