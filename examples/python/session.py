"""A session and its locks, by plain calls. See "Sessions and locks" in docs/protocol.md."""

import threading

from cell import SECOND, Error, now

CLOSE_WITHIN = 5 * SECOND  # after that the cell is left to expire the session


class Session:
    """A session that a thread keeps alive. It makes one change at a time, and so needs one lane."""

    def __init__(self, cell):
        self._cell = cell
        self._number = 0
        self._changing = threading.Lock()
        self._safe_until = self._give_up_at = 0
        self.ended = threading.Event()
        asked, opened = cell.timed_call("Open")
        self._secret = opened.secret
        self._renewed(asked, opened.lease)
        threading.Thread(target=self._keep_alive, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.ended.set()  # we let go before we say so
        deadline = min(now() + CLOSE_WITHIN, self._give_up_at)
        try:
            self._cell.call("Close", timeout=2, give_up=lambda: now() >= deadline, session=self._secret)
        except Error:
            pass  # the session has expired, or will

    def safe(self):
        """Reports whether the session's locks are sure to be its own at this moment."""
        return not self.ended.is_set() and now() < self._safe_until

    def change(self, method, **fields):
        """Calls Write, Delete, Commit, Acquire or Release, with effect at most once."""
        with self._changing:
            self._number += 1
            return self._cell.call(method, give_up=self.ended.is_set, ticket={"session": self._secret, "number": self._number}, **fields)

    def _renewed(self, asked, lease):
        # Count from before the call: we cannot know how long its answer travelled.
        # A time daemon may make our clock run slow, by more than the cell allows for. So take a tenth off.
        self._safe_until = max(self._safe_until, asked + lease.safe.ToNanoseconds() * 9 // 10)
        self._give_up_at = max(self._give_up_at, asked + lease.give_up.ToNanoseconds())
        self._renew_every = lease.renew.ToNanoseconds() / SECOND

    def _is_lost(self):
        return self.ended.is_set() or now() >= self._give_up_at

    def _keep_alive(self):
        asked = now()
        while not self.ended.wait(max(0, self._renew_every - (now() - asked) / SECOND)):
            try:
                asked, lease = self._cell.timed_call("KeepAlive", self._renew_every, self._is_lost, session=self._secret)
                self._renewed(asked, lease)
            except Error:
                self.ended.set()
