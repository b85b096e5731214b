"""The errors and timeouts of the calls of the driver for tooz."""

import contextlib
import threading
from collections.abc import Iterator

import tooz
from tooz import coordination

from . import errors
from ._clock import remaining


@contextlib.contextmanager
def tooz_errors() -> Iterator[None]:
    try:
        yield
    except (errors.Jeopardy, errors.Expired, errors.Closed) as e:
        raise coordination.ToozConnectionError(str(e)) from e
    except errors.PermissionDenied as e:  # even if its outcome is unknown too, it is no timeout, and a retry would not help
        raise tooz.ToozError(str(e)) from e
    except (errors.Unavailable, errors.UnknownOutcome, errors.Overloaded) as e:
        raise coordination.OperationTimedOut(str(e)) from e
    except errors.Error as e:
        raise tooz.ToozError(str(e)) from e


def wait_for(deadline: int) -> float:
    """Return the time until a deadline, as a timeout that the threading module accepts."""
    left = remaining(deadline)
    return threading.TIMEOUT_MAX if left is None else min(left, threading.TIMEOUT_MAX)
