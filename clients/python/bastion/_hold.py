"""An ephemeral file that is never left behind."""

import contextlib
from typing import TypeVar

from . import _clock, errors, op
from ._core import messages
from ._core.lease import State
from ._core.protocol import NEVER
from ._driver import Outcome
from .client import Client
from .lock import EXIT_TIMEOUT

H = TypeVar("H", bound="Hold")


class Hold:
    """A permit of a semaphore, or the claim on an item of a queue. It lasts until it is released or the session ends.

    Leaving a with block releases it, and raises Expired, Closed or Jeopardy if it may have been lost during the block.
    """

    _keeps_others_out = True  # so an exit treats it as a lock

    def __init__(self, client: Client) -> None:
        self._client = client
        self._driver = client._driver
        self._prefix = ""  # of its file's path, or all of that
        self._made: Outcome[messages.Reply] = Outcome()
        self._deleted: Outcome[messages.Reply] = Outcome()
        self._released = False
        self._deleting = False  # it belongs to the driver's thread

    def _make(self, deadline: int, *steps: op.Op) -> None:
        """Commit steps, of which the last makes the file. If the wait ends first, the file is deleted once it is known to be there."""
        driver = self._driver
        self._prefix = steps[-1]._message.path

        def made(result: messages.Reply | errors.Error) -> None:
            if isinstance(result, messages.Reply) and self._keeps_others_out:
                driver.session.holds.add(self)
            self._made.set(result)
            if self._released:
                driver.post(self._delete)

        def start() -> None:
            driver.session.commit(messages.Txn([step._message for step in steps]), made, NEVER)

        try:
            driver.post(start)
            driver.result(self._made, deadline)
            # The answer may have been long on its way, and the lease have run out since.
            if not driver.wait(driver.changed, lambda: driver.state() is not State.JEOPARDY, deadline):
                raise driver.no_answer()
            if driver.state().final and (error := driver.error()):
                raise error
        except BaseException as e:
            self._start_release()
            if isinstance(e, errors.Unavailable):
                raise errors._in_doubt(e, "its file may be there until the cell hears that it is given up") from None
            raise

    def _file(self) -> tuple[str, int]:
        """Return the path and the generation."""
        reply = self._made.result
        assert isinstance(reply, messages.Reply)
        return self._prefix + "".join(reply.results), reply.revision

    @property
    def held(self) -> bool:
        """Whether it is sure to be ours at this moment. In jeopardy it is not, though it may be again."""
        return not self._released and self._driver.error() is None

    def op_check(self) -> op.Op:
        """Return a step that makes a commit raise Conflict unless the hold still stands."""
        path, generation = self._file()
        return op.check(path, if_generation=generation)

    def release(self, timeout: float | None = None) -> None:
        """End the hold. If the timeout passes it raises UnknownOutcome, and the release goes on. It may be called more than once."""
        self._start_release()
        try:
            with contextlib.suppress(errors.Conflict):  # it had gone already
                self._driver.result(self._deleted, _clock.deadline(timeout))
        except errors.Unavailable:
            raise errors.UnknownOutcome("the cell has yet to confirm the release, which goes on") from None

    def _start_release(self) -> None:
        self._released = True
        self._driver.post(self._delete)

    def _delete(self) -> None:
        self._driver.session.holds.discard(self)
        if isinstance(self._made.result, messages.Reply) and not self._deleting:
            self._deleting = True
            path, generation = self._file()
            self._driver.session.commit(messages.Txn([op.delete(path, if_generation=generation)._message]), self._deleted.set, NEVER)

    def __enter__(self: H) -> H:
        return self

    def __exit__(self, kind: type[BaseException] | None, *exception: object) -> None:
        doubt = None if self._released else self._driver.error()
        try:
            self.release(EXIT_TIMEOUT)
        except errors.Error:
            if kind is None and doubt and not self._driver.forked:
                raise doubt from None
