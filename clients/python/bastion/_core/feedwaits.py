"""Feeds that would send the same waiting request share one call. internal/core/session/feedwait.go says why."""

from collections.abc import Callable

from .. import errors
from . import messages
from .calls import Call, CallTable, Phase, Result

Place = tuple[str, int, bool]


class _Wait:
    """A shared call. It is cancelled when no feed waits for it."""

    def __init__(self, sent: Call, first: Call) -> None:
        self.sent = sent
        self.first = first  # for which it was sent
        self.waiters: dict[Call, Callable[[Result], None]] = {}


class FeedWaits:
    def __init__(self, calls: CallTable) -> None:
        self._calls = calls
        self._by_place: dict[Place, _Wait] = {}

    def join(self, feed: messages.Feed, done: Callable[[Result], None]) -> Call:
        """Call done once, with a result that it must not change."""

        def cancelled(cause: Result) -> None:
            del wait.waiters[call]
            if not wait.waiters:
                self._calls.finish(wait.sent, cause)
            done(cause)

        place = feed.path, feed.since, feed.stat_only
        call = Call(messages.Request(feed=feed), cancelled, may_block=True, phase=Phase.JOINED)
        if place not in self._by_place:
            sent = Call(messages.Request(feed=feed), lambda result: self._finish(place, result), may_block=True)
            self._by_place[place] = _Wait(sent, call)
        wait = self._by_place[place]
        wait.waiters[call] = done
        if wait.first is call:
            self._calls.submit(wait.sent)
        return call

    def _finish(self, place: Place, result: Result) -> None:
        wait = self._by_place.pop(place)
        for call, done in wait.waiters.items():
            call.done = done
            if isinstance(result, errors.Error) and call is not wait.first:  # a refusal may be from before it asked
                self._calls.submit(call)  # which fails it if the session has ended
            else:
                self._calls.finish(call, result)
