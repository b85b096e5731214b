"""The errors that the client raises. All are subclasses of Error."""


class Error(Exception):
    """Something that a cell refused, or could not be asked."""


# Definite answers: the cell has looked, and nothing has changed.


class NotFound(Error):
    """There is no such file or directory."""


class Exists(Error):
    """The name is taken."""


class NotDir(Error):
    """A directory was needed, and the node is a file."""


class IsDir(Error):
    """A file was needed, and the node is a directory."""


class NotEmpty(Error):
    """The directory has children."""


class Conflict(Error):
    """The node's generation is not the one that the guard named."""


class Gone(Error):
    """The instance of the node that the guard named has been deleted."""


class Busy(Error):
    """The lock is held, and the caller would not wait."""


class Stale(Error):
    """The grant that the sequencer stands for is no longer in force."""


class Missed(Error):
    """A feed cannot give the next change: it is too far behind, or the caller's rights have changed. Read the subtree again."""


class Damaged(Error):
    """The file is there, but the only disk of a cell of one cannot read its contents. The cell keeps trying."""


class PermissionDenied(Error):
    """An ACL forbids the call, or one end does not trust the other's certificate."""


class LimitExceeded(Error):
    """The call would go over a quota, one of the cell's limits, or this process's limit on threads."""


# Bad input, which changes nothing.


class Invalid(Error):
    """An argument is wrong."""


class TooLarge(Error):
    """A file or a commit is larger than the cell allows."""


# No answer.


class Unavailable(Error):
    """The timeout passed. The call had no effect, unless the error is an UnknownOutcome too."""


class Overloaded(Error):
    """The cell is too far behind to make the change within its timeout, and has not made it."""

    retry_after: float = 0.0
    """How many seconds to leave before it is made again."""


class UnknownOutcome(Error):
    """A change was sent, and the timeout passed or the session ended before its answer came.

    It may have taken effect, or may yet, but not twice.
    """


class ClaimInDoubt(Unavailable, UnknownOutcome):
    """The timeout passed during the wait for a lock. If the session expires before the cell hears that the
    claim is withdrawn, it may have been granted, and others then wait for its lock-delay.

    A recipe raises it too, if its timeout passes when it has made a change, or may yet, and has only begun to undo that.
    """


class PermissionDeniedInDoubt(PermissionDenied, UnknownOutcome):
    """The right to write was lost during the wait for a lock, and the claim may have created its file."""


# The state of a session, or of a lock, forbids the call.


class Jeopardy(Error):
    """The session's lease has run out unconfirmed. It may recover, with all that it held."""


class Expired(Error):
    """The session has been lost for good, and its locks with it."""


class Closed(Error):
    """The client, or the watcher, has been closed."""


class ExpiredInDoubt(Expired, UnknownOutcome):
    """The session expired after a claim or a release was sent. Whether others wait for the lock-delay depends on whether it arrived."""


class ClosedInDoubt(Closed, UnknownOutcome):
    """The client was closed after a claim or a release was sent. If the cell does not hear of the close, that is the same as ExpiredInDoubt."""


class Forked(Closed):
    """The client belongs to the process that this one was forked from."""


class Released(Error):
    """The lock has been released."""


def _in_doubt(error: Error, why: str) -> UnknownOutcome:
    """Return an error that also says that the call may have had an effect."""
    kinds = {Unavailable: ClaimInDoubt, PermissionDenied: PermissionDeniedInDoubt, Expired: ExpiredInDoubt, Closed: ClosedInDoubt}
    kind = next((both for plain, both in kinds.items() if isinstance(error, plain)), UnknownOutcome)
    return kind(f"{error}; {why}")
