"""The rules of the session's core, each with the events in the one order that would break it."""

import random
import unittest

from bastion import State, errors
from bastion._core import checksums, codec
from bastion._core import messages as m
from bastion._core.calls import Call
from bastion._core.lease import less_drift
from bastion._core.protocol import MILLISECOND, SECOND, Code
from bastion._core.session import Session

LEASES = m.Leases(session=12 * SECOND, cache=4 * SECOND, grace=45 * SECOND)
TXN = m.Txn([m.Op(kind=1, path="/f")])


class SessionTest(unittest.TestCase):
    """Plays the cell and the clock. The session asks to open at START, and is answered at once."""

    START = SECOND

    def setUp(self, cache_bytes=1 << 20, open_takes=0):
        self.now, self.frames, self.results = self.START, [], []
        self.session = Session(self.now, random.Random(1), lambda: None, cache_bytes=cache_bytes)
        self.step(self.session.connected)
        self.now += open_takes
        self.reply(self.sent(), opened=m.Opened(secret=9, id=1, leases=LEASES))

    def step(self, action=lambda: None, *args):
        self.session.advance(self.now)
        result = action(*args)
        self.session.flush(lambda frame, urgent: self.frames.append(codec.decode(m.ClientFrame, codec.encode(frame))))
        return result

    def wait(self, seconds):
        self.now += int(seconds * SECOND)
        self.step()

    def requests(self):
        """Return the requests that have been sent since the last call."""
        frames, self.frames = self.frames, []
        return [request for frame in frames for request in frame.requests]

    def sent(self):
        requests = self.requests()
        self.assertEqual(len(requests), 1, requests)
        return requests[0]

    def receive(self, **fields):
        self.step(self.session.receive, m.ServerFrame(**fields))

    def reply(self, request, **fields):
        self.receive(replies=[m.Reply(id=request.id, **fields)])

    def answer(self, request, version, cacheable=True, **fields):
        self.reply(request, answer=m.Answer(version=version, cacheable=cacheable, **fields))

    def renew(self, delay=0, unacknowledged=(), epoch=0, horizon=None):
        """Have a KeepAlive sent now, on a new connection, and answer it after a delay."""
        self.step(self.session.connected)
        sent_at = self.now
        self.now += int(delay * SECOND)
        self.receive(renewal=m.Renewal(sent_at, LEASES, list(unacknowledged), epoch, horizon=horizon))

    def invalidate(self, name):
        self.receive(invalidations=[m.Invalidation(epoch=3, id=7, name=name)])

    def read(self, name, stat_only=False):
        return self.step(self.session.reader.read, name, stat_only, self.results.append)

    def fill(self, name, version):
        self.read(name)
        self.answer(self.sent(), version)
        self.assertEqual(self.cached(name), version)
        self.results.clear()

    def cached(self, name, stat_only=False):
        answer = self.session.reader.cached(self.now, name, stat_only)
        return answer and answer.version

    def watch(self, name):
        seen = []
        self.step(self.session.reader.watch, name, lambda result: seen.append(getattr(result, "version", type(result))))
        return seen

    def assertState(self, state):
        self.assertIs(self.session.leases.state, state)

    def assertResults(self, *want):
        """Each is a version, or the type of an error or a reply."""
        self.assertEqual([getattr(result, "version", type(result)) for result in self.results], list(want))


class WaitingFeeds(SessionTest):
    def ask(self, path: str = "/", since: int = 5, *, stat_only: bool = False) -> Call:
        return self.step(self.session.poll, m.Request(feed=m.Feed(path, since, wait=True, stat_only=stat_only)), self.results.append)

    def give_page(self, request: m.Request) -> None:
        page = m.FeedPage(5, 6)
        page.checksum = checksums.of_page(request.feed, page)
        self.reply(request, feed=m.FeedPages([page]))

    def test_those_at_one_place_share_a_call_that_outlasts_the_first(self) -> None:
        first, _, _ = self.ask(), self.ask(), self.ask()
        self.step(self.session.cancel, first, errors.Unavailable("given up"))
        self.give_page(self.sent())
        self.assertResults(errors.Unavailable, m.Reply, m.Reply)

    def test_a_call_ends_with_its_last_feed_or_its_session(self) -> None:
        self.step(self.session.cancel, self.ask(), errors.Unavailable("given up"))
        self.sent()
        self.step(self.session.connected)
        self.assertEqual(self.requests(), [])
        self.ask()
        self.ask()
        self.step(self.session.abandon)
        self.ask()
        self.assertResults(errors.Unavailable, errors.Closed, errors.Closed, errors.Closed)

    def test_those_at_different_places_share_nothing(self) -> None:
        calls = [self.ask(), self.ask("/d"), self.ask(since=6), self.ask(stat_only=True)]
        self.assertEqual(len(self.requests()), len(calls))

    def test_none_is_given_anothers_refusal(self) -> None:
        self.ask()
        self.ask()
        self.reply(self.sent(), error=m.Error(Code.PERMISSION, "not just now"))
        self.give_page(self.sent())
        self.assertResults(errors.PermissionDenied, m.Reply)


class Leases(SessionTest):
    def test_no_tree_is_read_in_jeopardy(self) -> None:
        feed, page = m.Feed("/", scan="/"), m.FeedPage(5, 5)
        page.checksum = checksums.of_page(feed, page)
        self.step(self.session.poll, m.Request(feed=feed), self.results.append)
        request = self.sent()
        self.wait(13)
        self.reply(request, feed=m.FeedPages([page]))
        self.assertResults()
        self.renew()
        self.reply(self.sent(), feed=m.FeedPages([page]))
        self.assertResults(m.Reply)

    def test_the_first_lease_counts_from_the_first_connection(self):
        self.frames = []
        self.session = Session(self.now, random.Random(1), lambda: None, cache_bytes=0)
        self.wait(9)
        self.step(self.session.connected)
        self.sent()
        self.wait(1)
        self.step(self.session.connected)
        self.reply(self.sent(), opened=m.Opened(secret=9, id=1, leases=LEASES))
        self.wait(10)
        self.assertIs(self.session.leases.state, State.SAFE)
        self.wait(1)
        self.assertIs(self.session.leases.state, State.JEOPARDY)

    def test_a_new_session_is_not_safe_only_to_lapse(self):
        self.setUp(open_takes=9 * SECOND)
        self.assertIs(self.session.leases.state, State.JEOPARDY)
        self.renew(delay=6)
        self.assertIs(self.session.leases.state, State.SAFE)

    def test_acknowledgements_fit_in_the_frames_that_a_proxy_accepts(self):
        self.frames = []
        self.receive(invalidations=[m.Invalidation(epoch=3, id=i, all=True) for i in range(32769)])
        self.assertEqual(sum(len(frame.acks) for frame in self.frames), 32769)
        self.assertLess(max(len(frame.acks) for frame in self.frames), 32768)

    def test_leases_run_from_the_send_less_drift(self):
        self.wait(1)
        self.renew(delay=2)
        self.fill("/f", 1)
        self.wait(1.919)
        self.assertEqual(self.cached("/f"), 1)
        self.now += 2 * MILLISECOND  # with no step: a hit must look at the clock itself
        self.assertIsNone(self.cached("/f"))
        self.wait(7.838)
        self.assertState(State.SAFE)
        self.wait(0.002)
        self.assertState(State.JEOPARDY)

    def test_it_renews_shortly_before_the_cache_lease_ends_and_sooner_if_renewals_are_slow(self):
        for round_trip, interval in (0, 2000), (400, 1500), (900, 1150):
            self.step(self.session.connected)
            sent_at = self.now
            self.now += round_trip * MILLISECOND
            self.receive(renewal=m.Renewal(sent_at, m.Leases(60 * SECOND, 2300 * MILLISECOND, SECOND)))
            self.assertEqual(self.session.leases.renew_at - sent_at, interval * MILLISECOND)

    def test_a_slow_open_begins_in_jeopardy(self):
        self.setUp(open_takes=13 * SECOND)
        self.assertState(State.JEOPARDY)
        self.renew()
        self.assertState(State.SAFE)

    def test_a_renewal_of_no_keep_alive_of_ours_is_ignored(self):
        self.receive(renewal=m.Renewal(self.now + 100 * SECOND, LEASES))
        self.wait(12)
        self.assertState(State.JEOPARDY)

    def test_in_jeopardy_reads_fail_and_changes_wait(self):
        self.read("/f")
        self.read("/f")
        self.wait(12)
        self.read("/g")
        self.assertResults(errors.Jeopardy, errors.Jeopardy, errors.Jeopardy)
        self.requests()
        self.step(self.session.commit, TXN, self.results.append)
        self.assertEqual(self.sent().change.txn, TXN)
        self.wait(45)
        self.assertState(State.EXPIRED)
        self.assertIsInstance(self.results[-1], errors.UnknownOutcome)

    def test_a_late_renewal_does_not_end_jeopardy(self):
        self.renew(delay=12)
        self.assertState(State.JEOPARDY)

    def test_close_lets_go_before_it_says_so(self):
        self.fill("/f", 1)
        self.step(self.session.close)
        close = self.sent()
        self.assertTrue(close.change.close)
        self.assertIsNone(self.cached("/f"))
        self.renew()
        self.assertState(State.CLOSED)
        self.assertTrue(self.session.left_open)
        self.reply(close)
        self.assertTrue(self.session.finished and not self.session.left_open)

    def test_the_cell_ends_a_session(self):
        for end in lambda read: self.receive(ended=True), lambda read: self.reply(read, error=m.Error(Code.EXPIRED)):
            self.setUp()
            self.fill("/f", 1)
            seen = self.watch("/f")
            self.read("/g")
            end(self.sent())
            self.assertState(State.EXPIRED)
            self.assertEqual((self.cached("/f"), seen), (None, [1, errors.Expired]))


class Cache(SessionTest):
    def test_an_invalidation_is_applied_and_acknowledged_in_its_epoch(self):
        self.fill("/f", 1)
        self.invalidate("/f")
        self.assertIsNone(self.cached("/f"))
        self.assertEqual(self.frames[0].acks, [m.Ack(epoch=3, id=7)])

    def test_it_offers_receipts_with_an_acknowledgement_and_gives_one_when_asked(self) -> None:
        self.invalidate("/f")
        self.assertTrue(self.frames[0].receipt)
        self.session.receive(m.ServerFrame(wants_receipt=True))
        frames: list[m.ClientFrame] = []
        self.session.flush(lambda frame, _: frames.append(frame))
        self.assertEqual(frames, [m.ClientFrame(receipt=True)])

    def test_it_keeps_its_bound_beside_many_watches(self) -> None:
        for i in range(500):
            self.fill(f"/watched{i}", 1)
            self.watch(f"/watched{i}")
        for i in range(100):
            self.read(f"/f{i}")
            self.answer(next(r for r in self.requests() if r.read), 1, contents=bytes(100 << 10))
        self.assertIn(sum(bool(self.cached(f"/f{i}")) for i in range(100)), range(1, 11))
        self.assertTrue(all(self.cached(f"/watched{i}") for i in range(500)))

    def test_a_revocation_voids_every_name(self):
        self.fill("/f", 1)
        self.receive(invalidations=[m.Invalidation(all=True)])
        self.assertIsNone(self.cached("/f"))

    def test_an_answer_that_is_not_cacheable_is_not_kept(self):
        self.read("/f")
        self.answer(self.sent(), 1, cacheable=False)
        self.assertResults(1)
        self.assertIsNone(self.cached("/f"))

    def test_an_answer_that_an_invalidation_overtook_is_not_kept(self):
        self.read("/f")
        read = self.sent()
        self.invalidate("/f")
        self.answer(read, 1)
        self.assertResults(1)
        self.assertIsNone(self.cached("/f"))

    def test_a_later_read_shares_an_answer_only_as_a_hit(self):
        self.read("/f")
        first = self.sent()
        self.read("/f")
        self.assertEqual(self.requests(), [])
        self.answer(first, 1, cacheable=False)
        self.answer(self.sent(), 2)
        self.assertResults(1, 2)

    def test_a_late_answer_that_may_not_be_cached_does_not_replace_one_that_may(self):
        self.read("/f")
        self.watch("/f")
        read, poll = self.requests()
        self.answer(poll, 2)
        self.answer(read, 1, cacheable=False)
        self.assertEqual(self.cached("/f"), 2)

    def test_metadata_is_not_taken_for_the_whole(self):
        self.read("/f", stat_only=True)
        self.answer(self.sent(), 1)
        self.assertEqual((self.cached("/f", stat_only=True), self.cached("/f")), (1, None))
        self.read("/f")
        self.assertEqual(self.sent().read.known, 0)

    def test_a_renewal_carries_invalidations(self):
        self.fill("/f", 1)
        self.fill("/g", 1)
        self.renew(unacknowledged=[m.Invalidation(name="/f")])
        self.assertEqual((self.cached("/f"), self.cached("/g")), (None, 1))

    def test_a_renewal_after_a_lapse_voids_the_cache(self):
        self.fill("/f", 1)
        self.read("/g")
        read = self.sent()
        self.wait(3)
        self.renew(delay=1)  # sent in time, and answered too late
        self.answer(read, 1)
        self.assertEqual((self.cached("/f"), self.cached("/g")), (None, None))

    def test_only_the_same_master_can_say_what_a_lapse_missed(self):
        self.renew(epoch=3)
        self.fill("/same", 1)
        self.fill("/changed", 1)
        self.wait(5)
        self.renew(epoch=3, unacknowledged=[m.Invalidation(epoch=3, id=7, name="/changed")])
        self.assertIsNotNone(self.cached("/same"))
        self.assertIsNone(self.cached("/changed"))
        self.wait(5)
        self.renew(epoch=4)
        self.assertIsNone(self.cached("/same"))

    def renew_with_horizon(self, epoch: int, horizon: m.Horizon, delay: float = 0) -> None:
        horizon.checksum ^= checksums.of_horizon(epoch, horizon)
        self.renew(delay=delay, epoch=epoch, horizon=horizon)

    def test_a_lapsed_cache_outlives_a_failover_only_within_its_horizon(self) -> None:
        end = 1000 + less_drift(LEASES.cache)
        for case, delay, epoch, horizon, is_kept in [
            ("the last change was just within it", 0, 7, m.Horizon(1, [5], end - 1), True),
            ("the last change was at it", 0, 7, m.Horizon(1, [5], end), False),
            ("a master between made no change", 0, 7, m.Horizon(1, [6, 5], end - 1), True),
            ("a master between made one", 0, 7, m.Horizon(1, [6], 1), False),
            ("only an earlier master made one", 0, 7, m.Horizon(1, [5, 4], 2 * end), True),
            ("the new renewal has no epoch", 0, 0, m.Horizon(1, [5], 1), False),
            ("its horizon is altered", 0, 7, m.Horizon(1, [5], 1, checksum=1), False),
            ("the last renewal came too late", 4, 7, m.Horizon(1, [5, 4], 0), False),
        ]:
            with self.subTest(case):
                self.setUp()
                self.renew_with_horizon(5, m.Horizon(1000))
                self.fill("/f", 1)
                self.wait(1)
                self.renew_with_horizon(5, m.Horizon(1000), delay)
                self.wait(5)
                self.renew_with_horizon(epoch, horizon)
                self.assertEqual(self.cached("/f") is not None, is_kept)

    def test_a_cache_outlives_a_failover_though_its_last_connection_salted_the_epoch(self) -> None:
        self.renew_with_horizon(12345, m.Horizon(1000, true_epoch=5))
        self.fill("/f", 1)
        self.wait(5)
        self.renew_with_horizon(7, m.Horizon(1, [5], 1))
        self.assertIsNotNone(self.cached("/f"))

    def test_reads_wait_for_a_renewal_while_there_is_no_master(self) -> None:
        self.renew_with_horizon(5, m.Horizon(1000))
        self.fill("/f", 1)
        self.wait(4)
        self.read("/f")
        for _ in range(4):
            self.receive(pong=True, no_master=True, outage=True)
            self.wait(1)
        self.renew_with_horizon(7, m.Horizon(1, [5], 1))
        self.assertEqual(self.requests(), [])
        self.assertIsNotNone(self.cached("/f"))

    def test_reads_wait_only_so_long_for_a_renewal(self) -> None:
        self.fill("/f", 1)
        self.wait(4)
        self.read("/f")
        self.wait(3)
        self.assertIsNotNone(self.sent().revalidate)

    def lapse(self, *names):
        """Cache the names, void them all, and return the request that a read of the first then makes."""
        for name in names:
            self.fill(name, 1)
        self.wait(5)
        self.renew()
        self.read(names[0])
        return self.sent()

    def test_revalidation_restores_only_what_is_good(self):
        request = self.lapse("/f", "/g", "/h")
        self.reply(request, revalidated=m.Revalidated([entry.name != "/g" for entry in request.revalidate.entries]))
        self.assertResults(1)
        self.assertEqual([self.cached(name) for name in ("/f", "/g", "/h")], [1, None, 1])

    def test_a_revalidation_that_an_invalidation_overtook_is_not_kept(self):
        request = self.lapse("/f")
        self.invalidate("/f")
        self.read("/f")
        later = self.sent()
        self.reply(request, revalidated=m.Revalidated([True]))
        self.assertIsNone(self.cached("/f"))
        self.answer(later, 2)
        self.assertResults(1, 2)

    def test_a_failed_revalidation_leads_to_a_read(self):
        self.reply(self.lapse("/f"), error=m.Error(Code.INVALID))
        self.assertResults()
        self.answer(self.sent(), 2)
        self.assertResults(2)

    def test_the_end_of_a_session_revives_no_answer(self):
        for end, error in (lambda: self.step(self.session.close), errors.Closed), (lambda: self.receive(ended=True), errors.Expired):
            self.setUp()
            self.lapse("/f")  # the read waits for a revalidation
            end()
            self.assertResults(error)

            self.setUp()
            self.wait(5)
            self.renew()
            self.fill("/f", 1)
            self.invalidate("/f")
            self.read("/f")
            self.read("/f")  # which waits for the first
            end()
            self.assertResults(error, error)

    def test_a_dropped_entry_is_forgotten_but_not_its_successor(self):
        self.setUp(cache_bytes=0)
        self.read("/f")
        first = self.sent()
        self.answer(first, 1)
        self.assertIsNone(self.cached("/f"))
        self.session.reader.forgets.clear()
        forget = self.sent().forgets[0]
        self.step(self.session.disconnected)
        self.invalidate("/f")  # with no entry, and no connection on which to say so
        self.read("/f")
        self.step(self.session.connected)
        second = next(request.read for request in self.requests() if request.read)
        for interest in forget.interest, self.session.reader.forgets[0].interest:
            self.assertTrue(first.read.interest <= interest < second.interest)

    def packed(self, version, since, children, changes=b"", page="", **fields):
        request = self.sent()
        self.assertTrue(request.read.packed)
        self.answer(request, version, listing=m.PackedListing(since, changes, b"".join(b"\1\1%c" % ord(c) for c in page), children), **fields)
        return request.read

    def names(self):
        return "".join(entry.name for entry in self.results.pop().children.entries)

    def test_a_listing_is_brought_up_to_date_between_its_pages_and_after(self):
        self.read("/d/")
        self.packed(1, 0, 4, page="bc", more=True)
        read = self.packed(2, 1, 4, changes=b"\1\1a\0\1b\0\1e\1\1f", page="df", cacheable=False)
        self.assertEqual((read.after, read.at_version, self.names(), self.cached("/d/")), ("c", 1, "acdf", None))
        self.read("/d/")
        self.assertEqual(self.packed(3, 2, 3, changes=b"\0\1c").known, 2)
        self.assertEqual((self.names(), self.cached("/d/")), ("adf", 3))

    def test_reads_of_a_busy_listing_share_one_that_is_sent_after_they_began(self):
        for _ in range(50):
            self.read("/d/")
        self.packed(1, 0, 1, page="a", cacheable=False)
        self.assertResults(1)
        self.read("/d/")  # too late for the second
        self.packed(2, 1, 2, changes=b"\1\1b", cacheable=False)
        self.assertResults(1, *[2] * 49)
        self.assertEqual(self.names(), "ab")
        self.packed(3, 2, 3, changes=b"\1\1c", cacheable=False)
        self.assertEqual((self.names(), self.requests(), self.cached("/d/")), ("abc", [], None))

    def test_reads_that_shared_one_do_not_cache_what_it_could_not(self):
        self.read("/d/")
        self.answer(self.sent(), 1, not_dir=True)
        self.invalidate("/d/")
        for _ in range(3):
            self.read("/d/")
        for _ in range(2):
            self.answer(self.sent(), 1, cacheable=False, unchanged=True, not_dir=True)
        self.assertResults(1, 1, 1, 1)
        self.assertIsNone(self.cached("/d/"))

    def test_changes_that_do_not_fit_have_the_listing_read_afresh(self):
        self.read("/d/")
        self.packed(1, 0, 2, page="ab")
        for since, children, changes in (2, 2, b""), (1, 3, b""), (1, 2, b"\1"):
            self.results.clear()
            self.invalidate("/d/")
            self.read("/d/")
            self.packed(3, since, children, changes)
            self.assertEqual((self.results, self.packed(1, 0, 2, page="ab").known, self.names()), ([], 0, "ab"))

    def test_a_listing_that_was_altered_in_the_cache_is_read_afresh(self):
        self.read("/d/")
        self.packed(1, 0, 2, page="ac")
        children = self.results.pop().children
        object.__setattr__(children, "entries", (children.entries[0], children.entries[1]._replace(name="b")))
        self.invalidate("/d/")
        self.read("/d/")
        self.packed(2, 1, 3, changes=b"\1\1d")
        self.assertEqual(self.results, [])
        self.assertEqual((self.packed(2, 0, 3, page="acd").known, self.names()), (0, "acd"))

    def test_a_watch_reads_one_page_which_is_no_hit(self):
        self.step(self.session.reader.watch, "/d/", lambda answer: None)
        self.packed(1, 0, 3, page="ab", more=True)
        self.assertEqual((self.requests(), self.cached("/d/")), ([], None))
        self.read("/d/")
        self.answer(self.sent(), 1, unchanged=True)
        self.packed(1, 1, 3, page="c", cacheable=False)
        self.assertEqual((self.names(), self.cached("/d/")), ("abc", 1))
        self.invalidate("/d/")
        self.packed(2, 1, 4, changes=b"\1\1d")
        self.read("/d/")
        self.assertEqual(self.names(), "abcd")

    def test_a_cancelled_read_keeps_its_place_until_it_is_answered(self):
        calls = [self.read(f"/{i}") for i in range(129)]
        first = self.requests()[0]
        self.step(self.session.cancel, calls[0], errors.Unavailable())
        self.assertEqual(self.requests(), [])
        self.answer(first, 1)
        self.assertEqual(self.sent().read.name, "/128")


class Watches(SessionTest):
    def test_a_watch_is_never_left_void(self):
        seen = self.watch("/f")
        self.answer(self.sent(), 1, cacheable=False)
        poll = self.sent()
        self.assertEqual((poll.read.wait, poll.read.known), (True, 1))
        self.answer(poll, 1, unchanged=True)
        self.assertEqual(self.requests(), [])
        self.invalidate("/f")
        self.answer(self.sent(), 2)
        self.assertEqual(seen, [1, 2])

    def test_a_watch_outlasts_a_lapse_and_jeopardy(self):
        self.fill("/f", 1)
        seen = self.watch("/f")
        self.wait(20)
        self.renew()
        self.reply(self.sent(), revalidated=m.Revalidated([False]))
        self.answer(self.sent(), 2)
        self.assertEqual(seen, [1, 2])

    def test_a_watch_is_not_given_an_answer_from_before_it_began(self):
        early = self.watch("/f")
        poll = self.sent()
        late = self.watch("/f")
        self.answer(poll, 1, cacheable=False)
        self.answer(self.sent(), 2)
        self.assertEqual((early, late), ([1, 2], [2]))

    def test_held_polls_do_not_starve_other_watches(self):
        for i in range(65):
            self.fill(f"/{i}", 1)
            self.watch(f"/{i}")
        for i in range(65):
            self.invalidate(f"/{i}")
        self.assertEqual(len(self.requests()), 64)
        self.wait(0.1)
        self.assertEqual(self.session.deadline(), self.now)
        self.step(self.session.tick)
        read = self.sent().read
        self.assertEqual((read.name, read.wait), ("/64", False))

    def test_a_watch_of_an_absent_name_that_finds_no_room_asks_once_a_second(self):
        for i in range(65):
            self.watch(f"/{i}")
            self.answer(self.requests()[-1], 0, cacheable=False)
        self.requests()
        asked = 0
        for _ in range(30):
            self.wait(0.1)
            self.step(self.session.tick)
            for request in self.requests():
                asked += 1
                self.answer(request, 0, cacheable=False)
        self.assertEqual(asked, 3)


class Changes(SessionTest):
    def commit(self, **options):
        return self.step(lambda: self.session.commit(TXN, self.results.append, **options))

    def test_a_change_is_sent_again_exactly_as_it_was(self):
        self.commit()
        self.commit()
        sent = self.requests()
        self.assertEqual([request.change.lane for request in sent], [0, 1])
        self.step(self.session.connected)
        self.assertEqual(self.requests(), sent)
        self.reply(sent[0], error=m.Error(Code.OVERLOADED))
        self.wait(1)
        self.step(self.session.tick)
        self.assertEqual(self.sent(), sent[0])
        self.assertResults()

    def test_a_change_says_on_a_new_connection_how_long_it_has_waited(self):
        self.commit()
        first = self.sent()
        self.wait(0.25)
        self.step(self.session.connected)
        moved = self.sent()
        self.reply(moved, error=m.Error(Code.OVERLOADED))
        self.wait(1)
        self.step(self.session.tick)
        self.assertEqual([first.waited_millis, moved.waited_millis, self.sent().waited_millis], [0, 250, 0])

    def test_refused_changes_follow_one_another_without_a_backoff(self):
        for _ in range(5):
            self.commit()
        for request in self.requests():
            self.reply(request, error=m.Error(Code.OVERLOADED))
        self.wait(0.1)
        self.step(self.session.tick)
        taken, *refused = self.requests()
        self.assertEqual(len(refused), 4)
        for request in refused:
            self.reply(request, error=m.Error(Code.OVERLOADED))
        for request in refused:
            self.reply(taken)
            taken = self.sent()
            self.assertEqual(taken, request)

    def test_only_a_change_that_was_sent_has_an_unknown_outcome(self):
        sent = self.commit()
        self.step(self.session.disconnected)
        for call in sent, self.commit():
            self.step(self.session.cancel, call, errors.Unavailable())
        self.assertResults(errors.UnknownOutcome, errors.Unavailable)

    def test_a_shed_change_has_no_effect_only_if_it_was_sent_once(self):
        shed = m.Error(Code.OVERLOADED, shed=True)
        self.commit(deadline=self.now + SECOND)
        self.reply(self.sent(), error=shed)
        self.commit(deadline=self.now + SECOND)
        self.step(self.session.connected)
        self.reply(self.requests()[0], error=shed)
        self.assertResults(errors.Overloaded)

    def test_a_shed_change_says_when_to_try_again(self):
        self.commit(deadline=self.now + SECOND)
        self.receive(replies=[m.Reply(id=self.sent().id, error=m.Error(Code.OVERLOADED, shed=True))], retry_after_millis=250)
        self.assertEqual(self.results[-1].retry_after, 0.25)

    def test_a_change_that_only_proxies_have_refused_has_had_no_effect(self):
        no_room, shed = m.Error(Code.OVERLOADED), m.Error(Code.OVERLOADED, shed=True)
        for refusals in [no_room, shed], [no_room] * 3, [m.Error(Code.OVERLOADED), no_room, shed]:
            call = self.commit(deadline=self.now + SECOND)
            for refusal in refusals:
                self.receive(replies=[m.Reply(id=self.sent().id, error=refusal)], no_room=refusal is no_room)
                self.now += SECOND * 33 // 100
                self.step(self.session.tick)
            self.step(self.session.cancel, call, errors.Unavailable())
        self.assertResults(errors.Overloaded, errors.Overloaded, errors.UnknownOutcome)

    def test_an_unknown_error_is_an_unknown_outcome(self):
        self.commit()
        self.reply(self.sent(), error=m.Error(99))
        self.assertResults(errors.UnknownOutcome)

    def test_a_waiter_that_is_turned_away_may_have_created_its_file(self):
        for create in False, True:
            self.step(self.session.acquire, m.Acquire("/l", wait=True, create=create), self.results.append)
            self.reply(self.sent())
            self.reply(self.sent(), error=m.Error(Code.STALE))
        self.assertResults(errors.PermissionDenied, errors.PermissionDeniedInDoubt)

    def test_a_release_follows_an_unanswered_acquire_in_its_lane(self):
        self.commit()
        other = self.sent()
        claim = self.step(self.session.acquire, m.Acquire("/l", wait=True), self.results.append)
        acquire = self.sent()
        self.reply(other)  # which frees a lower lane
        self.step(self.session.release, claim, self.results.append)
        self.assertEqual(self.sent().change, m.Change(lane=acquire.change.lane, release=acquire.id))
        self.reply(acquire, grant=m.Sequencer("/l"))
        self.assertResults(m.Reply, errors.Released)


class VouchTest(SessionTest):
    def test_errors_say_that_the_cell_awaits_a_vouch_until_it_serves(self):
        self.wait(13)
        self.receive(pong=True, no_master=True, awaits_vouch=True)
        self.assertIn("bastion vouch", self.session.leases.note)
        self.renew()
        self.assertEqual(self.session.leases.note, "")


class WallClockTest(SessionTest):
    def test_a_renewal_from_before_a_step_confirms_nothing(self):
        self.wait(1)
        self.step(self.session.connected)
        before = self.now
        self.wait(0.1)
        self.step(self.session.wall_clock_stepped, 3600 * SECOND)
        self.receive(renewal=m.Renewal(before, LEASES))
        self.wait(1)
        self.assertIs(self.session.leases.state, State.JEOPARDY)
        self.renew()
        self.assertIs(self.session.leases.state, State.SAFE)


class ShedTest(SessionTest):
    def write(self, timeout=SECOND):
        return self.step(self.session.commit, TXN, self.results.append, self.now + timeout)

    def test_after_many_late_answers_hasty_changes_are_turned_away_unsent(self):
        late = [self.write() for _ in range(8)]
        self.wait(1)
        for call in late:
            self.step(self.session.cancel, call, errors.Unavailable("late"))
            self.write()
        self.reply(self.requests()[0])
        self.write()
        self.assertEqual((type(self.results[-1]), self.requests()), (errors.Overloaded, []))
        self.write(60 * SECOND)
        self.sent()
        self.wait(1)
        self.write()
        self.sent()

    def offer(self, per_step: int, cost: int, trip: int) -> list[object]:
        """Write every 20 ms to a cell that makes changes in order, and return the results of the last four seconds of eight."""
        replies: list[tuple[int, m.Request]] = []
        calls: list[tuple[int, Call]] = []
        free_at = 0
        for step in range(400):
            if step == 200:
                self.results.clear()
            calls += [(self.now + SECOND, self.write()) for _ in range(per_step)]
            for request in self.requests():
                free_at = max(free_at, self.now) + cost
                replies.append((free_at + trip, request))
            self.wait(0.02)
            while replies and replies[0][0] <= self.now:
                self.reply(replies.pop(0)[1])
            while calls and calls[0][0] <= self.now:
                self.step(self.session.cancel, calls.pop(0)[1], errors.Unavailable("late"))
        return list(self.results)

    def assert_only_the_excess_fails(self, results: list[object], possible: int) -> None:
        self.assertGreater(sum(isinstance(result, m.Reply) for result in results), possible * 4 // 5)
        self.assertFalse([result for result in results if isinstance(result, errors.UnknownOutcome)][:1])
        self.assertGreaterEqual(min(result.retry_after for result in results if isinstance(result, errors.Overloaded)), 0.01)

    def test_only_the_excess_fails_when_the_lanes_are_full(self) -> None:
        self.session._calls.changes.limit = 50
        self.assert_only_the_excess_fails(self.offer(7, 0, SECOND // 5), 4 * 250)

    def test_only_the_excess_fails_on_a_narrow_link(self) -> None:
        self.assert_only_the_excess_fails(self.offer(2, SECOND // 50, 0), 4 * 50)


class WaitsOnTest(SessionTest):
    """L6. A lease and a grace period are 57 s."""

    def assert_expires_after(self, seconds: int) -> None:
        self.now = self.START + seconds * SECOND - 1
        self.step()
        self.assertIs(self.session.leases.state, State.JEOPARDY)
        self.assertEqual(self.session.leases.deadline(), self.now + 1)
        self.now += 1
        self.step()
        self.assertIs(self.session.leases.state, State.EXPIRED)

    def test_a_sign_of_life_gives_a_lease_and_a_grace_period(self) -> None:
        self.wait(20)
        self.receive(pong=True)
        self.assert_expires_after(20 + 57)

    def test_signs_do_not_keep_it_for_ever(self) -> None:
        for _ in range(5):
            self.wait(20)
            self.receive(pong=True)
        self.assert_expires_after(2 * 57)

    def test_a_proxy_with_no_master_is_no_sign_and_nor_is_one_before_jeopardy(self) -> None:
        self.wait(11)
        self.receive(pong=True)
        self.wait(30)
        self.session.leases.note_sign_of_life(self.START + 11 * SECOND)
        self.receive(pong=True, no_master=True)
        self.assert_expires_after(57)
