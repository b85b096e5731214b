"""Large changes and answers over a slow link, to a proxy that answers everything at once."""

import random
import unittest
from collections import deque

from bastion import State
from bastion._core import codec
from bastion._core import messages as m
from bastion._core.protocol import MILLISECOND, SECOND
from bastion._core.session import Session

TICK = 50 * MILLISECOND


class FragmentsTest(unittest.TestCase):
    def commit(self, lease, bytes_per_second, changes, files, takes_fragments=True):
        """Make changes at once, each to so many files of 250 kB. Return how many reconnections and fragments that took."""
        now, self.leases = SECOND, m.Leases(session=lease * SECOND, cache=2 * SECOND, grace=45 * SECOND)
        session = self.session = Session(now, random.Random(1), lambda: None, cache_bytes=0)
        session.connected(takes_fragments)
        session.flush(lambda *_: None)
        session.receive(m.ServerFrame(replies=[m.Reply(id=1, opened=m.Opened(secret=9, id=1, leases=self.leases))]))
        results, on_the_way, passed, reconnects = [], deque(), 0, 0
        self.assembled, self.fragments = b"", 0
        for _ in range(changes):
            session.commit(m.Txn([m.Op(kind=1, path=f"/{i}", contents=bytes(250_000)) for i in range(files)]), results.append)
        while len(results) < changes:
            now += TICK
            session.advance(now)
            self.assertIs(session.leases.state, State.SAFE)
            self.assertLess(now, 120 * SECOND)
            if session.tick():
                on_the_way, passed, self.assembled, reconnects = deque(), 0, b"", reconnects + 1
                session.connected(takes_fragments)
            session.flush(lambda frame, _: on_the_way.append(codec.encode(frame)))
            passed += bytes_per_second * TICK // SECOND
            while on_the_way and len(on_the_way[0]) <= passed:
                passed -= len(on_the_way[0])
                self.serve(codec.decode(m.ClientFrame, on_the_way.popleft()))
            if on_the_way:
                session.receive(m.ServerFrame(receiving=True))
            else:
                passed = 0
        self.assertTrue(all(isinstance(result, m.Reply) for result in results), results)
        return reconnects, self.fragments

    def serve(self, frame):
        answer = m.ServerFrame(pong=frame.ping, fragment_taken=bool(frame.fragment))
        self.assembled += frame.fragment
        self.fragments += bool(frame.fragment)
        if frame.last_fragment:
            frame, self.assembled = codec.decode(m.ClientFrame, self.assembled), b""
        if frame.keep_alive:
            answer.renewal = m.Renewal(frame.keep_alive, self.leases)
        answer.replies = [m.Reply(id=request.id) for request in frame.requests]
        self.session.receive(answer)

    def test_changes_that_outlast_a_short_lease_cross_a_slow_link(self):
        self.assertEqual(self.commit(3, 375_000, changes=1, files=4)[0], 0)
        self.assertEqual(self.commit(3, 125_000, changes=8, files=1)[0], 0)

    def test_changes_that_outlast_the_usual_lease_cross_at_the_second_try(self):
        self.assertEqual(self.commit(12, 50_000, changes=2, files=4)[0], 1)

    def test_fragments_are_sent_only_where_they_are_needed_and_understood(self):
        self.assertEqual(self.commit(12, 100 << 20, changes=2, files=4), (0, 0))
        self.assertEqual(self.commit(3, 100 << 20, changes=2, files=4, takes_fragments=False), (0, 0))


class RepliesTest(unittest.TestCase):
    def read(self, lease, bytes_per_second, takes_fragments=True):
        """Read a file of 256 KiB. Return how many reconnections and allowances that took."""
        now, self.leases = SECOND, m.Leases(session=lease * SECOND, cache=2 * SECOND, grace=45 * SECOND)
        session = Session(now, random.Random(1), lambda: None, cache_bytes=0)
        session.connected(takes_fragments)
        session.flush(lambda *_: None)
        session.receive(m.ServerFrame(replies=[m.Reply(id=1, opened=m.Opened(secret=9, id=1, leases=self.leases))]))
        results, passed, reconnects = [], 0, 0
        self.on_the_way, self.held, self.allowance, self.allowances = deque(), b"", 0, 0
        session.reader.read("/f", False, results.append)
        while not results:
            now += TICK
            session.advance(now)
            self.assertIs(session.leases.state, State.SAFE)
            self.assertLess(now, 120 * SECOND)
            if session.tick():
                self.on_the_way, self.held, self.allowance, passed, reconnects = deque(), b"", 0, 0, reconnects + 1
                session.connected(takes_fragments)
            session.flush(lambda frame, _: self.serve(frame))
            passed += bytes_per_second * TICK // SECOND
            while self.on_the_way and len(self.on_the_way[0]) <= passed:
                passed -= len(self.on_the_way[0])
                session.receive(codec.decode(m.ServerFrame, self.on_the_way.popleft()))
            if self.on_the_way:
                session.receive(m.ServerFrame(receiving=True))
            else:
                passed = 0
        self.assertNotIsInstance(results[0], Exception)
        return reconnects, self.allowances

    def serve(self, frame):
        renewal = m.Renewal(frame.keep_alive, self.leases) if frame.keep_alive else None
        self.on_the_way.append(codec.encode(m.ServerFrame(pong=frame.ping, renewal=renewal)))
        self.allowance = frame.reply_allowance or self.allowance
        self.allowances += bool(frame.reply_allowance)
        for request in frame.requests:
            self.held = codec.encode(m.ServerFrame(replies=[m.Reply(id=request.id, answer=m.Answer(version=1, contents=bytes(256 << 10)))]))
        if self.held and not self.allowance:
            self.on_the_way.append(self.held)
            self.held = b""
        elif self.held and (frame.requests or frame.reply_allowance):
            fragment, self.held = self.held[: self.allowance], self.held[self.allowance :]
            self.on_the_way.append(codec.encode(m.ServerFrame(fragment=fragment, last_fragment=not self.held)))

    def test_an_answer_that_outlasts_the_lease_crosses_a_slow_link(self):
        self.assertEqual(self.read(3, 50_000)[0], 0)
        self.assertEqual(self.read(12, 12_000)[0], 1)

    def test_replies_are_limited_only_where_that_is_needed_and_understood(self):
        self.assertEqual(self.read(12, 100 << 20), (0, 0))
        self.assertEqual(self.read(3, 100 << 20, takes_fragments=False), (0, 0))
