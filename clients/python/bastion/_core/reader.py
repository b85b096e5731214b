"""Reads and watches: the calls that fill the cache.

Reads. Those of one name wait for the first. Its answer may be from before they began, so they
can have it only as a cache hit, and otherwise ask for themselves. Those of a listing ask together,
since each answer costs this thread time in proportion to the whole directory, and renewals wait meanwhile.

Watches. The cell keeps nothing for a watch but interest. At every moment a watched entry is valid,
so that the cell must invalidate it before a change; or it has a read under way, its poll; or it waits
for a revalidation, which leaves it with one of the two. So no change can pass it by (F4). A long
poll is one that the master may hold until it has news, or can let the entry be cached.

Revalidation. After an outage every cache has been voided (C6), though little has changed. An entry
that is not known to have changed therefore joins a queue, and one call at a time asks after a batch
of them (C8). "Good" from the master is the answer "unchanged and cacheable" to a read, and is used by
the same rules. Whatever else becomes of the call, those who waited fall back on reads of their own.
"""

import itertools
import random
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from .. import errors
from . import messages
from .cache import Answer, Cache, Entry, Watch, interpret, is_whole_listing
from .calls import Call, CallTable, Phase, Result, Window
from .doorkeeper import PROBATION, Doorkeeper
from .lease import Leases, State
from .listing import Progress
from .protocol import MAX_REVALIDATE, MILLISECOND, NEVER, SECOND

MAX_POLL_DELAY = 100 * MILLISECOND  # the longest that a long poll waits for room in its window
MAX_ABSENT_POLL_DELAY = 1000 * MILLISECOND  # the same for an absent name, which a session may never be allowed to cache (A1)
REVALIDATE_USED = 60 * SECOND  # room in a batch goes to entries that nobody waits for, if they were used this lately

OnAnswer = Callable[[Answer | errors.Error], None]


class _Revalidation(NamedTuple):
    """One entry of a batch, as it was when the batch was sent."""

    entry: Entry
    answer: Answer
    generation: int
    reads: list[Call]  # all began before then


class Reader:
    def __init__(self, leases: Leases, calls: CallTable, cache_bytes: int, rand: random.Random) -> None:
        self._leases, self._calls = leases, calls
        self._cache = Cache(cache_bytes, rand, self._forget)
        self._doorkeeper = Doorkeeper(rand)
        self._to_revalidate: OrderedDict[Entry, list[Call]] = OrderedDict()  # each with the reads that wait for it
        self._revalidating = False  # a batch is in flight
        self.forgets: list[messages.Forget] = []  # removals of interest that are yet to be sent
        self.shorten_at = NEVER  # when the long polls that wait for room have waited long enough
        self._shorten_absent_at = 0  # those for absent names wait until then at least
        self.hits = self.misses = self.invalidations = 0

    def cached(self, now: int, name: str, stat_only: bool) -> Answer | None:
        """Return the answer under a name if that is a hit. This changes nothing that safety depends on."""
        entry = self._cache.by_name.get(name)
        if entry is None or (answer := self._current(now, entry, stat_only)) is None or answer.partial:
            return None
        entry.last_used = now
        self.hits += 1
        if entry.on_probation:
            entry.on_probation = False
            self._doorkeeper.earn(1)
        return answer

    def _current(self, now: int, entry: Entry, stat_only: bool) -> Answer | None:
        """Return an entry's answer if it is sure to be current (P5)."""
        if self._leases.covers_cache(now) and self._cache.valid(entry):
            return entry.last_answer(stat_only)
        return None

    def _entry(self, name: str) -> Entry:
        entry = self._cache.by_name.get(name) or self._cache.add(name, self._calls.next_id())
        entry.last_used = self._leases.now
        return entry

    def _forget(self, name: str) -> None:
        # A later entry has a higher number, and so is safe from this removal (C1).
        self.forgets.append(messages.Forget(name, self._calls.last_id))

    def all_forgets(self) -> list[messages.Forget]:
        """Return the removals of all the session's interests. They may be sent only after stop."""
        return self.forgets + [messages.Forget(entry.name, self._calls.last_id) for entry in self._cache.entries]

    def invalidate(self, invalidation: messages.Invalidation) -> None:
        """Apply an invalidation from the master, after which it may be acknowledged."""
        self.invalidations += 1
        if invalidation.all:
            self.invalidate_all()
        elif (entry := self._cache.by_name.get(invalidation.name)) is not None:
            self._cache.invalidate(entry)
            self._poll_if_needed(entry)
        else:
            self._forget(invalidation.name)

    def invalidate_all(self) -> None:
        """Void the cache, and every answer on its way to it."""
        self._cache.invalidate_all()
        for entry in self._cache.entries:
            if entry.watches and entry.answer:
                self._queue_revalidation(entry)

    def sweep(self) -> None:
        if self._doorkeeper.take_give_back(self._leases.now):
            self._cache.drop_on_probation(self._leases.now - PROBATION)
        self._cache.sweep(self._leases.now)

    def stop(self, cause: errors.Error) -> None:
        """End every watch, and empty the cache. The session has ended."""
        for entry in self._cache.entries:
            for watch in entry.watches.copy():
                self.end_watch(watch, cause)
        self._cache.clear()

    # Reads.

    def read(self, name: str, stat_only: bool, done: OnAnswer) -> Call | None:
        """Answer from the cache, or else return the call that will."""
        if (answer := self.cached(self._leases.now, name, stat_only)) is not None:
            done(answer)
            return None
        self.misses += 1
        is_new = name not in self._cache.by_name
        if is_new and not self._doorkeeper.admit(self._leases.now, name, stat_only):
            return self._read_uncached(name, stat_only, done)
        entry = self._entry(name)
        entry.on_probation |= is_new
        if entry.can_revalidate(stat_only) and not (entry.answer and entry.answer.partial):
            return self._join(entry, self._queue_revalidation(entry), stat_only, done)
        if entry.shared_read:
            return self._join(entry, entry.waiters, stat_only, done)
        return self._share_read(entry, stat_only, done)

    def _share_read(self, entry: Entry, stat_only: bool, done: OnAnswer) -> Call:
        """Send the read for which later ones of that name will wait."""

        def shared_done(result: Answer | errors.Error) -> None:
            waiters, entry.waiters, entry.shared_read = entry.waiters, [], None
            done(result)
            self._resume(entry, waiters)

        read = messages.Read(stat_only=stat_only)
        entry.shared_read = self._new_read(entry, read, entry.last_answer(stat_only), self._calls.reads, shared_done)
        return self._calls.submit(entry.shared_read)

    def _read_uncached(self, name: str, stat_only: bool, done: OnAnswer) -> Call:
        """Send a read with no interest, whose answer is not kept."""
        read = messages.Read(name=name, stat_only=stat_only, packed=_is_listing(name))
        call = Call(messages.Request(read=read), lambda result: done(interpret(read, None, result, call.progress)), self._calls.reads)
        if read.packed:
            call.progress = Progress(None, one_page=False)
        return self._calls.submit(call)

    def _new_read(self, entry: Entry, read: messages.Read, known: Answer | None, window: Window, done: OnAnswer) -> Call:
        """Make, but do not submit, a call that fills an entry."""
        read.name, read.interest, read.first = entry.name, entry.interest, not entry.interest_sent
        if known:
            read.known = known.version
        entry.interest_sent = True
        entry.pending_reads += 1

        def answered(result: Result) -> None:
            entry.pending_reads -= 1
            answer = interpret(read, known, result, call.progress)
            if isinstance(answer, Answer):
                cacheable = bool(isinstance(result, messages.Reply) and result.answer and result.answer.cacheable)
                if answer.children:
                    self._store_listing(entry, known, answer, cacheable and call.generation == self._cache.generation(entry))
                elif cacheable:
                    self._cache.keep(entry, answer, call.generation)
                else:
                    self._cache.remember(entry, answer)
            done(answer)

        call = Call(messages.Request(read=read), answered, window, may_block=read.wait)
        call.generation = self._cache.generation(entry)
        if _is_listing(entry.name):
            read.packed = True
            call.progress = Progress(known.children if known else None, one_page=window is not self._calls.reads)
        return call

    def _store_listing(self, entry: Entry, known: Answer | None, answer: Answer, may_keep: bool) -> None:
        """Keep or remember a listing, and see that a whole one is not lost, so that the next read can be given just the changes."""
        if answer.partial and is_whole_listing(entry.answer) and not is_whole_listing(known):
            return  # the next poll starts from the whole one
        if may_keep:
            self._cache.keep(entry, answer, self._cache.generation(entry))
        elif entry.answer and entry.answer.partial and not answer.partial:
            self._cache.invalidate(entry)
            self._cache.remember(entry, answer)
            self._poll_if_needed(entry)
        else:
            self._cache.remember(entry, answer)

    def _finish_from_cache(self, call: Call, answer: Answer) -> None:
        if call.progress:
            call.progress.children = answer.children
        self._calls.finish(call, messages.Reply(answer=answer.message))

    def _join(self, entry: Entry, others: list[Call], stat_only: bool, done: OnAnswer) -> Call:
        """Make a read that is not sent, but waits among others."""
        call = self._new_read(entry, messages.Read(stat_only=stat_only), entry.last_answer(stat_only), self._calls.reads, done)
        call.phase = Phase.JOINED
        others.append(call)
        return call

    def _resume(self, entry: Entry, reads: list[Call]) -> None:
        """Go on with reads that waited for another call."""
        unanswered = []
        for call in reads:
            if call.phase is not Phase.JOINED:
                continue  # cancelled, or answered
            if (answer := self._current(self._leases.now, entry, _read_of(call).stat_only)) is not None and not answer.partial:
                self._finish_from_cache(call, answer)
            else:
                unanswered.append(call)
        if len(unanswered) < 2 or not _is_listing(entry.name):
            self._send_each(entry, unanswered)
        elif entry.shared_read:
            entry.waiters += unanswered
        else:
            self._share_read(entry, False, lambda result: self._answer_all(entry, unanswered, result))

    def _answer_all(self, entry: Entry, reads: list[Call], result: Answer | errors.Error) -> None:
        """Give some reads the result of one that was sent after they had all begun (P4)."""
        if isinstance(result, errors.Error):
            self._send_each(entry, reads)
            return
        # The read itself has kept what may be kept. If nothing had changed, its result is an older reply, with that one's leave to cache.
        result = replace(result, message=replace(result.message, cacheable=False))
        for call in reads:
            self._finish_from_cache(call, result)

    def _send_each(self, entry: Entry, reads: list[Call]) -> None:
        for call in reads:
            if call.phase is not Phase.JOINED:
                continue
            if call.progress and entry.answer and entry.answer.children:  # which the other call may have read meanwhile
                _read_of(call).known, call.progress.children = entry.answer.version, entry.answer.children
            call.generation = self._cache.generation(entry)
            self._calls.submit(call)

    # Watches.

    def watch(self, name: str, notify: OnAnswer) -> Watch:
        """Tell of the present answer under a name, then of each later one seen, and last of the error that ends the watch."""
        entry = self._entry(name)
        watch = Watch(entry, notify)
        if not entry.watches:
            self._cache.remove_unwatched(entry)
        entry.watches.append(watch)
        if (answer := self._current(self._leases.now, entry, False)) is not None:
            watch.deliver(answer)
        elif entry.poll is None or _read_of(entry.poll).wait:  # the master may hold that for as long as a change takes
            self._abandon_poll(entry)
            self._poll(entry)
        return watch

    def end_watch(self, watch: Watch, cause: errors.Error) -> None:
        entry = watch.entry
        if watch not in entry.watches:
            return
        entry.watches.remove(watch)
        if not entry.watches:
            self._cache.add_unwatched(entry)
            self._abandon_poll(entry)
        watch.notify(cause)

    def _poll_if_needed(self, entry: Entry) -> None:
        """Start a poll if there is none, and a watch could miss a change without one (F4)."""
        valid = entry.answer if self._cache.valid(entry) else None
        if entry.poll is None and any(not (valid and w.last and w.last.version == valid.version) for w in entry.watches):
            self._poll(entry)

    def _poll(self, entry: Entry) -> None:
        """Ask for a newer answer, or else for permission to cache again, for all of an entry's watches."""
        known = entry.watches[0].last
        if is_whole_listing(entry.answer) and not is_whole_listing(known):
            known = entry.answer  # so that it stays whole
        long = all(known and watch.last and watch.last.version == known.version for watch in entry.watches)
        for watch in entry.watches:
            watch.polled = True

        def answered(result: Answer | errors.Error) -> None:
            if entry.poll is not call:
                return  # it was abandoned
            entry.poll = None
            self._notify_watches(entry, result)
            self._poll_if_needed(entry)

        window = self._calls.long_polls if long else self._calls.polls
        call = entry.poll = self._new_read(entry, messages.Read(wait=long), known, window, answered)
        self._calls.submit(call)
        if long and call.phase is Phase.QUEUED:
            self.shorten_at = min(self.shorten_at, self._leases.now + MAX_POLL_DELAY)

    def shorten_queued_polls(self) -> None:
        """Turn the long polls that wait for room into polls that the master answers at once, if that is due.

        It may hold those that fill the window for as long as their names are busy. Other watches must not go untold meanwhile (P9).
        """
        if self._leases.now < self.shorten_at:
            return
        self.shorten_at = NEVER
        absent_due = self._leases.now >= self._shorten_absent_at
        if absent_due:
            self._shorten_absent_at = self._leases.now + MAX_ABSENT_POLL_DELAY
        for call in list(self._calls.long_polls.queue):
            if not _read_of(call).known and not absent_due:
                self.shorten_at = self._shorten_absent_at
                continue
            del self._calls.long_polls.queue[call]
            _read_of(call).wait, call.may_block, call.window = False, False, self._calls.polls
            self._calls.enqueue(call)

    def _abandon_poll(self, entry: Entry) -> None:
        """Part an entry from its poll.

        One that is in flight stays so, because the cell will still answer it. It keeps its place in
        the window, and keeps the entry from being dropped while its interest could yet be committed.
        """
        call, entry.poll = entry.poll, None
        if call and call.phase is Phase.QUEUED:
            self._calls.cancel(call, errors.Closed())  # no watch is told of the cause

    def _notify_watches(self, entry: Entry, result: Answer | errors.Error) -> None:
        cached = self._current(self._leases.now, entry, False)
        for watch in entry.watches.copy():
            if not watch.polled:
                if cached:
                    watch.deliver(cached)
            elif isinstance(result, errors.Error):
                self.end_watch(watch, result)
            else:
                watch.deliver(result)

    # Revalidation.

    def _queue_revalidation(self, entry: Entry) -> list[Call]:
        """Queue an entry, unless it is queued, and return the reads that wait for it there."""
        if entry not in self._to_revalidate:
            entry.pending_reads += 1
            self._to_revalidate[entry] = []
        return self._to_revalidate[entry]

    def revalidate_at(self) -> int:
        """Return when the next batch is due. During a lapse it waits for the renewal, which may make it needless."""
        return self._leases.cache_awaited_until() if self._to_revalidate and not self._revalidating else NEVER

    def revalidate(self) -> None:
        """Send the next batch, unless one is in flight. This ends every step."""
        while self.revalidate_at() <= self._leases.now:
            batch = self._take_queued(MAX_REVALIDATE)
            if batch and self._leases.covers_cache(self._leases.now):
                room = MAX_REVALIDATE - len(batch)
                for entry in itertools.islice(self._cache.voided(self._leases.now - REVALIDATE_USED), room):
                    self._queue_revalidation(entry)
                batch += self._take_queued(room)
            if batch:
                self._send_batch(batch)

    def _take_queued(self, most: int) -> list[_Revalidation]:
        """Take entries from the queue, and let go of those that need no revalidation by now."""
        batch: list[_Revalidation] = []
        while self._to_revalidate and len(batch) < most:
            entry, reads = self._to_revalidate.popitem(last=False)  # later reads must wait for another batch (P4)
            if entry.answer is None or entry.maybe_changed or self._current(self._leases.now, entry, True):
                self._end_revalidation(entry, reads)
            else:
                batch.append(_Revalidation(entry, entry.answer, self._cache.generation(entry), reads))
        return batch

    def _send_batch(self, batch: list[_Revalidation]) -> None:
        def answered(result: Result) -> None:
            self._revalidating = False
            good = result.revalidated.good if isinstance(result, messages.Reply) and result.revalidated else []
            for i, revalidation in enumerate(batch):
                self._revalidated(revalidation, i < len(good) and good[i])
                self._end_revalidation(revalidation.entry, revalidation.reads)

        self._revalidating = True
        entries = [messages.RevalidateEntry(r.entry.name, r.answer.version, r.entry.interest) for r in batch]
        self._calls.submit(Call(messages.Request(revalidate=messages.Revalidate(entries)), answered, self._calls.reads))

    def _revalidated(self, revalidation: _Revalidation, good: bool) -> None:
        entry, answer, generation, reads = revalidation
        if not good:
            entry.maybe_changed |= self._leases.state is State.SAFE  # jeopardy says nothing of the entry
            return
        self._cache.keep(entry, answer, generation)
        for call in reads:
            if (_read_of(call).stat_only or not answer.stat_only) and not answer.partial:
                self._finish_from_cache(call, answer)

    def _end_revalidation(self, entry: Entry, reads: list[Call]) -> None:
        """Have the reads and watches that still need an entry take it from the cache, or ask for themselves."""
        entry.pending_reads -= 1
        self._resume(entry, reads)
        if entry not in self._to_revalidate:
            self._poll_if_needed(entry)


def _is_listing(name: str) -> bool:
    return name.endswith("/") and name != "/"


def _read_of(call: Call) -> messages.Read:
    assert call.request.read
    return call.request.read
