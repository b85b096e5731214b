"""The rules that lie outside the core: threads, the clock and forks. The test plays the cell, on a real socket."""

import asyncio
import contextlib
import ctypes
import importlib.util
import io
import logging
import os
import queue
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from concurrent import futures
from unittest import mock

import bastion
from bastion import _clock, _connection, _hosts, _threads, aio, election, op
from bastion._connection import Connection, _framed, _size
from bastion._core import codec, pace
from bastion._core import messages as m
from bastion._core.addresses import AddressBook
from bastion._core.endpoints import Table
from bastion._core.protocol import SECOND, OpKind
from bastion._driver import Driver, Outcome
from bastion._link import Transport

from .cell import PATIENCE, eventually

LEASES = m.Leases(session=1200 * SECOND, cache=400 * SECOND, grace=4500 * SECOND)


def read_exactly(sock, size):
    data = sock.recv(size, socket.MSG_WAITALL) if size else b""
    if len(data) < size:
        raise ConnectionError("the client closed the connection")
    return data


class Listener:
    """Gives each connection to a function, on one thread.

    Only that thread closes the socket. Otherwise a later listener could get its descriptor, and this thread take its callers.
    """

    def __init__(self, take):
        self._sock, self._stopped = socket.create_server(("127.0.0.1", 0)), False
        self.address = self._sock.getsockname()
        threading.Thread(target=self._accept, args=[take], daemon=True).start()

    def _accept(self, take):
        with self._sock, contextlib.suppress(OSError):
            while True:
                take(self._sock.accept()[0])

    def stop(self):
        if not self._stopped:
            self._stopped = True
            with contextlib.suppress(OSError):  # not every system allows it
                self._sock.shutdown(socket.SHUT_RDWR)


class FakeCell:
    """Opens a session, answers every read with version 1, and grants every lock but /busy. It renews nothing."""

    def __init__(self):
        self.hellos, self.keep_alives, self.changes, self.acks = queue.Queue(), queue.Queue(), queue.Queue(), queue.Queue()
        self.requests = []
        self.listener = Listener(self.take)

    def take(self, sock):
        threading.Thread(target=self.serve, args=[sock], daemon=True).start()

    def serve(self, sock):
        def receive(kind):
            return codec.decode(kind, read_exactly(sock, _size(read_exactly(sock, 4))))

        try:
            hello = receive(m.Hello)
            if hello.session or not hello.cell_id or not self.requests:  # otherwise it only looks out for a restoration
                self.sock = sock
                self.hellos.put(hello)
            sock.sendall(_framed(m.Welcome(cell="fake", cell_id=5)))
            while frame := receive(m.ClientFrame):
                if frame.keep_alive:
                    self.keep_alives.put(frame.keep_alive)
                for ack in frame.acks:
                    self.acks.put(ack)
                replies = [reply for request in frame.requests if (reply := self.reply(request))]
                sock.sendall(_framed(m.ServerFrame(replies, pong=frame.ping)))
        except OSError:
            sock.close()

    def reply(self, request):
        self.requests.append(request)
        if request.open:
            return m.Reply(request.id, opened=m.Opened(9, 1, LEASES))
        if request.read:
            return m.Reply(request.id, answer=m.Answer(1, cacheable=True))
        if request.change:
            self.changes.put(request.change)
        if request.change and request.change.acquire and request.change.acquire.path != "/busy":
            return m.Reply(request.id, grant=m.Sequencer("/lock", number=3))
        return None

    def send(self, **fields):
        self.sock.sendall(_framed(m.ServerFrame(**fields)))


class DriverTest(unittest.TestCase):
    def setUp(self):
        self.slept, real_now = 0, _clock.now  # the test adds to it, as a suspension would
        self.patch(_clock, "now", lambda: real_now() + self.slept * SECOND)
        self.patch(bastion._core.lease, "MAX_SESSION_LEASE", LEASES.session)  # ours are longer than any real cell's
        self.patch(bastion._core.lease, "MAX_CACHE_LEASE", LEASES.cache)
        self.cell = FakeCell()
        self.addCleanup(self.cell.listener.stop)
        self.client = bastion.connect("127.0.0.1:%d" % self.cell.listener.address[1])
        self.addCleanup(self.client._driver.abandon)
        self.client.read("/f")
        self.lock = self.client.lock("/lock")
        self.cell.changes.get()

    def patch(self, *args):
        patcher = mock.patch.object(*args)
        patcher.start()
        self.addCleanup(patcher.stop)

    def hit(self):
        return self.client._driver.cached("/f", False) is not None

    def sync(self):
        """Wait for a step that begins after now."""
        stepped = threading.Event()
        self.client._driver.post(stepped.set)
        self.assertTrue(stepped.wait(PATIENCE))

    def freeze_driver(self):
        """Stop the driver's thread between steps, before it next reads its socket. Return an Event that lets it go on."""
        frozen, thaw, read = threading.Event(), threading.Event(), Connection.read
        self.addCleanup(thaw.set)
        self.patch(Connection, "read", lambda connection: (frozen.set(), thaw.wait(), read(connection))[-1])
        self.client._driver.post(lambda: None)
        self.assertTrue(frozen.wait(PATIENCE))
        return thaw

    def refuse_threads(self, spares, reserved=0):
        """Start no more threads for the package, as Python 3.12 starts none while a program exits."""
        self.patch(_threads, "_idle", {})
        self.patch(_threads, "SPARES", spares)
        self.patch(_threads, "RESERVED", reserved)
        _threads.start(lambda: None, "first")
        start = threading.Thread.start

        def refuse(thread):
            if thread.name.startswith("bastion"):
                raise RuntimeError("can't create new thread at interpreter shutdown")
            start(thread)

        self.patch(threading.Thread, "start", refuse)

    def reconnect(self, client):
        link, before = client._driver.link, client.stats.reconnects
        client._driver.post(lambda: link.hang_up("for the test"))
        eventually(lambda: link.reconnects > before)

    def connect(self, address, **options):
        client = bastion.connect(address, timeout=PATIENCE, **options)
        self.addCleanup(client._driver.abandon)
        return client

    def test_a_client_connects_again_when_no_thread_can_be_started(self):
        by_name = self.connect("localhost:%d" % self.cell.listener.address[1])
        self.refuse_threads(spares=0)
        self.reconnect(self.client)
        self.reconnect(by_name)

    def test_a_hung_server_keeps_no_thread_from_the_dial_of_a_sound_one(self):
        self.patch(pace, "HANDSHAKE_TIMEOUT", 10 * PATIENCE * SECOND)
        self.patch(_connection, "HANDSHAKE_TIMEOUT", 10 * PATIENCE * SECOND)
        self.patch(pace, "TURN", SECOND // 100)
        with socket.create_server(("127.0.0.1", 0)) as hung:
            addresses = ["127.0.0.1:%d" % address[1] for address in (hung.getsockname(), self.cell.listener.address)]
            self.patch(Table, "preference", lambda _, p: addresses.index(p.address))
            for dialer in None, socket.create_connection:
                self.refuse_threads(spares=1, reserved=1)  # for the session, and for the dialer
                self.connect("fake@" + ",".join(addresses), dialer=dialer)

    def test_calls_that_wait_leave_a_thread_for_a_dialer_and_a_look_up(self):
        client = self.connect("127.0.0.1:%d" % self.cell.listener.address[1], dialer=socket.create_connection)
        self.refuse_threads(spares=2, reserved=2)
        answered = threading.Event()
        self.addCleanup(answered.set)
        for _ in range(2):
            election._in_background(answered.wait)
        self.assertRaises(bastion.LimitExceeded, election._in_background, answered.wait)
        self.assertTrue(_hosts._Lookup.of(self.cell.listener.address).done.wait(PATIENCE))
        for _ in range(3):  # so a spare is used twice
            self.reconnect(client)

    def test_a_leader_resigns_when_no_thread_can_be_started(self):
        self.refuse_threads(spares=0)
        before, answered, reply = self.client._session._calls.last_id, set(), self.cell.reply
        # On a slow machine the client may connect again, and repeat a change.
        self.patch(self.cell, "reply", lambda request: m.Reply(request.id) if request.id in answered else reply(request))

        def unanswered():
            return {r.id: r.change for r in self.cell.requests if r.change and r.id > before and r.id not in answered}

        def answer_the_only_change():
            eventually(unanswered)
            self.client.fetch("/f")  # so the cell has read all that was sent before
            self.assertEqual(len(unanswered()), 1)
            number, change = unanswered().popitem()
            answered.add(number)
            with contextlib.suppress(OSError):
                self.cell.send(replies=[m.Reply(number)])
            return change

        term = election.Term(self.client, "/lock", self.lock)
        self.assertRaises(bastion.UnknownOutcome, term.publish, "a:80", timeout=0)
        eventually(unanswered)
        self.assertRaises(bastion.UnknownOutcome, term.resign, timeout=0)
        self.assertEqual(answer_the_only_change().txn.ops[0].contents, b"a:80")
        self.assertEqual(answer_the_only_change().txn.ops[0].kind, OpKind.DELETE)
        self.assertTrue(answer_the_only_change().release)

    def test_a_resignation_takes_any_timeout(self):
        self.patch(self.cell, "reply", lambda request: m.Reply(request.id))
        election.Term(self.client, "/lock", self.lock).resign(timeout=float("inf"))

    def test_a_call_that_can_get_no_thread_raises_an_error_of_ours(self):
        self.refuse_threads(spares=0)
        self.assertRaises(bastion.LimitExceeded, bastion.connect, "127.0.0.1:1")

    def test_a_first_client_connects_when_no_thread_can_be_started(self):
        """Under 3.12 the refusal is the interpreter's own. Other releases imitate it."""
        program = """if True:
            import atexit, sys, threading

            def refuse(thread):
                raise RuntimeError("can't create new thread at interpreter shutdown")

            @atexit.register
            def connect():
                import bastion
                if sys.version_info[:2] != (3, 12):
                    bastion._threads.SPARES, bastion._threads.RESERVED, threading.Thread.start = 8, 4, refuse
                print(bastion.connect(sys.argv[1], timeout=float(sys.argv[2])).state.name)
        """
        argv = [sys.executable, "-c", program, "127.0.0.1:%d" % self.cell.listener.address[1], str(PATIENCE)]
        ended = subprocess.run(argv, cwd=os.path.dirname(bastion.__path__[0]), capture_output=True, text=True)
        self.assertEqual((ended.returncode, ended.stdout), (0, "SAFE\n"), ended.stderr)

    def test_work_waits_for_the_spares_that_another_thread_is_starting(self):
        self.refuse_threads(spares=0)
        idle, ran = _threads._spares(), threading.Event()
        self.patch(idle.started, "wait", lambda: idle.shared.append(_threads._Spare(idle.shared)))  # as that thread does meanwhile
        _threads.start(ran.set, "bastion")
        self.assertTrue(ran.wait(PATIENCE))

    def test_a_holder_that_wakes_knows_before_the_driver_has_run(self):
        guard = self.lock.guard()
        self.freeze_driver()
        self.assertTrue(self.hit() and self.lock.held and guard.held)
        self.slept = 1200
        self.assertFalse(self.hit() or self.lock.held or guard.sleep(PATIENCE))
        self.assertRaises(bastion.Jeopardy, self.lock.check)

    def step_wall_clock(self):
        total = _clock.stepped() + 3600 * SECOND
        self.patch(_clock, "stepped", lambda: total)

    def test_no_lease_is_trusted_that_a_step_of_the_wall_clock_has_passed(self):
        self.freeze_driver()
        self.step_wall_clock()
        self.assertFalse(self.hit() or self.lock.held)

    def test_a_step_of_the_wall_clock_ends_no_guard_if_the_cell_answers(self):
        self.patch(bastion._driver, "CONFIRM_WITHIN", PATIENCE * SECOND)
        self.patch(bastion._core.lease, "CONFIRM_WITHIN", PATIENCE * SECOND)
        guard = self.lock.guard()
        cell = threading.Thread(target=lambda: self.cell.send(renewal=m.Renewal(self.cell.keep_alives.get(timeout=PATIENCE), LEASES)))
        cell.start()
        self.step_wall_clock()
        self.assertTrue(guard.held)
        self.assertFalse(self.hit())
        cell.join()

    def test_a_guard_stays_ended_when_jeopardy_passes_unseen(self):
        guard = self.lock.guard()
        self.slept = 1200
        self.sync()
        self.cell.send(renewal=m.Renewal(self.cell.keep_alives.get(timeout=PATIENCE), LEASES))
        self.lock.wait(PATIENCE)
        self.assertFalse(guard.held)
        self.assertTrue(self.lock.guard().held)

    def test_a_pause_before_a_renewal_is_read_counts_as_a_lapse(self):
        self.slept = 390  # past the time for a KeepAlive, and short of the end of the cache lease
        self.sync()
        sent_at = self.cell.keep_alives.get(timeout=PATIENCE)
        thaw, before = self.freeze_driver(), self.client.lease()
        self.slept = 410
        renewal, sock = m.Renewal(sent_at, LEASES), self.client._driver.link._connection.sock
        self.cell.send(renewal=renewal)
        eventually(lambda: select.select([sock], [], [])[0] and codec.encode(renewal) in sock.recv(4096, socket.MSG_PEEK))
        thaw.set()
        self.client.lease(after=before, timeout=PATIENCE)
        self.freeze_driver()
        self.assertFalse(self.hit())

    def test_what_is_posted_during_a_step_runs_without_a_waking(self):
        driver, ran = self.client._driver, threading.Event()
        wake, waits, select = mock.Mock(), [], driver._selector.select

        def post_another():
            with mock.patch.object(driver._waker, "wake", wake):
                driver.post(ran.set)
            self.patch(driver._selector, "select", lambda timeout: (waits.append(timeout), select(timeout))[-1])

        driver.post(post_another)
        self.assertTrue(ran.wait(PATIENCE))
        self.assertEqual((wake.call_count, waits[0]), (0, 0))

    def test_a_hit_that_a_step_overlaps_does_not_count(self):
        during = queue.Queue()
        self.client._driver.post(lambda: during.put(self.hit()))
        self.assertFalse(during.get(timeout=PATIENCE))

        thaw, reader = self.freeze_driver(), self.client._session.reader
        cached = reader.cached
        self.patch(reader, "cached", lambda *args: (cached(*args), thaw.set(), self.sync())[0])
        self.assertFalse(self.hit())

    def test_a_lock_is_let_go_before_the_cell_is_told(self):
        self.freeze_driver()
        self.assertRaises(bastion.UnknownOutcome, self.lock.release, timeout=0)
        self.assertFalse(self.lock.held)

    def test_a_grant_that_comes_in_jeopardy_is_not_returned(self):
        self.slept = 1200
        claim = self.client.claim("/lock")
        self.client._driver.result(claim._grant, _clock.deadline(PATIENCE))
        self.assertRaises(bastion.Unavailable, claim.wait, timeout=0)

    def test_a_task_is_given_no_grant_in_jeopardy_and_lets_go_when_cancelled(self):
        async def cancel_acquire():
            task = asyncio.create_task(lock.acquire())
            await asyncio.sleep(0)
            self.client._driver.result(lock._lock._grant, _clock.deadline(PATIENCE))
            await asyncio.wait([task], timeout=0.2)
            self.assertTrue(task.cancel())
            await asyncio.wait([task])

        self.slept = 1200
        lock = aio.Client(self.client).lock("/lock")
        asyncio.run(cancel_acquire())
        self.assertIsInstance(lock._lock._error(), bastion.Released)

    def test_a_block_reports_that_its_lock_was_lost(self):
        with self.assertRaises(bastion.Expired), self.lock:
            self.cell.send(ended=True)
            self.client._driver.join(_clock.deadline(PATIENCE))

    def test_a_block_reports_that_its_client_was_closed(self):
        with self.assertRaises(bastion.Closed), self.lock:
            self.client._driver.abandon()

    def background(self, call, *args, **kwargs):
        threads = futures.ThreadPoolExecutor(1)
        self.addCleanup(threads.shutdown, wait=False)
        return threads.submit(call, *args, **kwargs)

    def test_a_claim_that_ends_with_its_session_is_in_doubt_if_it_was_sent(self):
        waiting = self.background(self.client.lock, "/busy")
        self.cell.changes.get(timeout=PATIENCE)
        self.cell.send(ended=True)
        self.assertIsInstance(waiting.exception(PATIENCE), bastion.Expired)
        self.assertIsInstance(waiting.exception(), bastion.UnknownOutcome)
        unsent = self.background(self.client.lock, "/busy").exception(PATIENCE)
        self.assertIs(type(unsent), bastion.Expired)

    def test_a_release_that_ends_with_its_session_is_in_doubt(self):
        releasing = self.background(self.client.lock("/lock").release)
        eventually(lambda: self.cell.changes.get(timeout=PATIENCE).release)
        self.cell.send(ended=True)
        for kind in bastion.Expired, bastion.UnknownOutcome:
            self.assertIsInstance(releasing.exception(PATIENCE), kind)

    def test_a_claim_that_ends_with_a_close_is_in_doubt(self):
        claim = self.client.claim("/busy")
        self.cell.changes.get(timeout=PATIENCE)
        self.client._driver.abandon()
        for kind in bastion.Closed, bastion.UnknownOutcome:
            self.assertRaises(kind, claim.wait)

    def test_a_commit_of_too_many_steps_is_not_sent(self):
        self.assertRaisesRegex(bastion.Invalid, "128", self.client.commit, *[op.write("/f", b"")] * 129, timeout=0)
        self.assertRaises((bastion.Unavailable, bastion.UnknownOutcome), self.client.commit, *[op.write("/f", b"")] * 128, timeout=0)

    def test_an_observer_that_begins_in_jeopardy_says_that_it_knows_no_leader(self):
        self.patch(self.cell, "reply", lambda request: None)
        self.slept = 1200
        self.assertIsNone(self.background(next, election.observe(self.client, "/election")).result(PATIENCE))

    def test_a_leader_whose_address_is_not_utf_8_is_reported(self):
        self.patch(self.client, "read", lambda path, timeout: mock.Mock(bastion.File, data=b"a\xff"))
        self.assertEqual(election.current(self.client, "/election").address, "a\\xff")

    def check_stop(self, await_the_wait):
        self.patch(election, "EXIT_TIMEOUT", 0)
        candidate = election.Candidate(self.client, "/election", "a:80")
        running = self.background(candidate.run, lambda client, guard: 1)
        await_the_wait()
        candidate.stop()
        self.assertIsNone(running.result(PATIENCE))

    def test_a_candidate_stops_while_it_makes_its_directory(self):
        self.check_stop(lambda: self.cell.changes.get(timeout=PATIENCE))

    def test_a_candidate_stops_while_it_publishes(self):
        self.patch(self.client, "mkdir", mock.Mock())
        self.check_stop(lambda: eventually(lambda: self.cell.changes.get(timeout=PATIENCE).txn))

    def test_a_candidate_stops_while_it_reopens_and_a_closed_client_closes_the_late_session(self):
        reopening, go_on, late = threading.Event(), threading.Event(), mock.Mock()
        self.addCleanup(go_on.set)
        self.patch(self.client, "reopen", lambda: (reopening.set(), go_on.wait(), late)[-1])
        self.cell.send(ended=True)
        self.check_stop(lambda: reopening.wait(PATIENCE))
        self.client.close()
        go_on.set()
        eventually(lambda: late.close.called)

    def test_a_new_connection_names_the_session_and_its_cell(self):
        self.cell.hellos.get()
        self.cell.sock.shutdown(socket.SHUT_RDWR)
        self.assertEqual(self.cell.hellos.get(timeout=PATIENCE), m.Hello(version=2, cell="fake", session=9, cell_id=5))

    def test_hung_servers_are_passed_by_the_lease_that_the_cell_chose(self) -> None:
        short = m.Leases(session=4 * SECOND, cache=SECOND, grace=LEASES.grace)
        self.cell.send(renewal=m.Renewal(self.client._driver.session.leases.last_keep_alive, short))
        eventually(lambda: self.client._driver.connector._effort.quick_wait == SECOND // 2)

    def test_probes_find_the_one_server_that_runs(self):
        hung, running, dialled = socket.create_server(("127.0.0.1", 0)), socket.create_server(("127.0.0.1", 0)), []

        def dial(target, _):
            dialled.append(target)
            return socket.create_connection((running if dialled[8:9] == [target] else hung).getsockname())

        book = AddressBook([f"s{i}:1" for i in range(9)], bastion.Placement.SPREAD)
        with hung, running:
            driver = Driver(book, Transport(dial, None, None), cache_bytes=0, lease=0, grace=0)
            self.addCleanup(driver.abandon)
            running.settimeout(PATIENCE)
            for is_probe in True, False:
                with running.accept()[0] as sock:
                    self.assertEqual(sock.recv(1) == b"", is_probe)

    def test_a_change_that_times_out_has_an_unknown_outcome(self):
        def sleep_once_it_is_sent():
            self.cell.changes.get()
            self.slept = 101
            self.client._driver._on_stop.notify()

        threading.Thread(target=sleep_once_it_is_sent).start()
        with self.assertRaises(bastion.Error) as raised:
            self.client.write("/f", b"", timeout=100)
        self.assertIsInstance(raised.exception, bastion.UnknownOutcome)

    def test_an_interrupted_wait_withdraws_its_claim(self):
        interrupted = []

        def interrupt(_, frame):
            if not interrupted and frame.f_code is Driver.wait.__code__:  # in a finalizer, Python would drop the exception
                interrupted.append(True)
                raise KeyboardInterrupt

        def signal_until_interrupted():
            self.cell.changes.get(timeout=PATIENCE)
            eventually(lambda: interrupted or signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1))

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, interrupt))
        signaller = threading.Thread(target=signal_until_interrupted)
        signaller.start()
        self.addCleanup(signaller.join)
        self.assertRaises(KeyboardInterrupt, self.client.lock, "/busy", timeout=PATIENCE)
        while (change := self.cell.changes.get(timeout=PATIENCE)).acquire:
            self.assertEqual(change.acquire.path, "/busy")
        changes = [request for request in self.cell.requests if request.change]
        claim, *copies = [(r.id, r.change) for r in changes if r.change.acquire and r.change.acquire.path == "/busy"]
        self.assertEqual(copies, [claim] * len(copies))  # it may have been sent again, but there is no other
        self.assertEqual(change.release, claim[0])

    def test_a_finalizer_on_the_drivers_thread_waits_for_nothing_and_its_changes_go_on(self):
        def holding():
            with self.lock:
                try:
                    yield
                finally:
                    self.client.write("/last", b"")

        generator, raised = holding(), queue.Queue()
        next(generator)

        def collect():
            try:
                generator.close()
            except bastion.Error as e:
                raised.put(e)

        self.addCleanup(setattr, self.client._driver, "stopped", True)  # or a driver that waits for itself would never end
        self.addCleanup(self.client._driver.abandon, _clock.deadline(PATIENCE))
        self.client._driver.post(collect)
        self.assertIsInstance(raised.get(timeout=PATIENCE), bastion.UnknownOutcome)
        self.assertEqual(self.cell.changes.get(timeout=PATIENCE).txn.ops[0].path, "/last")
        eventually(lambda: self.cell.changes.get(timeout=PATIENCE).release)

    def test_a_keep_alive_does_not_wait_for_all_that_is_posted(self):
        driver, thaw, sent = self.client._driver, self.freeze_driver(), queue.Queue()
        driver.post(lambda: setattr(self, "slept", 390))  # as if the backlog took so long
        for _ in range(5000):
            driver.post(lambda: None)
        before = driver.session.leases.last_keep_alive
        driver.post(lambda: sent.put(driver.session.leases.last_keep_alive - before))
        thaw.set()
        self.assertGreater(sent.get(timeout=PATIENCE), 300 * SECOND)

    def test_a_step_wakes_an_event_loop_once_for_all_its_tasks(self):
        async def main():
            guards = [self.lock.guard() for _ in range(100)]
            tasks = [asyncio.create_task(aio.Guard(guard).sleep()) for guard in guards]
            await asyncio.sleep(0)
            loop = asyncio.get_running_loop()
            with mock.patch.object(loop, "call_soon_threadsafe", wraps=loop.call_soon_threadsafe) as wake:
                self.client._driver.post(self.client._driver.changed.notify)
                self.sync()
                self.sync()
            self.assertEqual(wake.call_count, 1)
            self.lock._start_release()
            self.assertEqual(await asyncio.gather(*tasks), [False] * len(tasks))

        asyncio.run(main())

    def test_tasks_that_wait_with_no_timeout_share_one_timer(self):
        async def main():
            loop, driver = asyncio.get_running_loop(), self.client._driver
            with mock.patch.object(loop, "call_later", wraps=loop.call_later) as timers:
                tasks = [asyncio.create_task(aio.settled(driver, Outcome(), _clock.deadline(None))) for _ in range(100)]
                await asyncio.sleep(0)
            self.assertLess(timers.call_count, 3)
            driver.abandon()
            await asyncio.gather(*tasks)

        asyncio.run(main())

    def test_a_gather_gives_the_driver_only_so_many_reads_at_once(self):
        async def main():
            client, thaw = aio.Client(self.client), self.freeze_driver()
            reads = asyncio.gather(*(client.fetch("/f") for _ in range(2000)))
            await asyncio.sleep(0)
            self.assertLess(len(client._driver._posted), 1500)
            with self.assertRaises(bastion.Unavailable):
                await client.fetch("/f", timeout=0.01)
            thaw.set()
            self.assertEqual(len(await reads), 2000)

        asyncio.run(main())

    def test_a_handler_of_logs_that_blocks_holds_up_no_renewal(self):
        output, log = io.StringIO(), logging.getLogger("bastion")
        handler = logging.StreamHandler(output)
        log.addHandler(handler)
        self.addCleanup(log.removeHandler, handler)
        self.addCleanup(log.setLevel, log.level)
        log.setLevel(logging.WARNING)
        with handler.lock:
            self.slept = 1200
            self.sync()
            self.cell.keep_alives.get(timeout=PATIENCE)
        eventually(lambda: "jeopardy" in output.getvalue())

    def test_a_bug_in_the_driver_ends_the_session(self):
        with self.assertLogs("bastion", "ERROR"):
            self.client._driver.post(lambda: 1 / 0)
            self.assertRaises(bastion.Expired, self.client.fetch, "/f")
        self.assertFalse(self.hit() or self.lock.held)

    def test_a_close_that_interrupts_logging_does_not_wait_for_ever(self):
        self.patch(bastion.client, "STOP_TIMEOUT", 0.1)
        handler, log = logging.StreamHandler(io.StringIO()), logging.getLogger("bastion")
        log.addHandler(handler)
        self.addCleanup(log.removeHandler, handler)
        self.addCleanup(log.setLevel, log.level)
        log.setLevel(logging.WARNING)
        closing = futures.ThreadPoolExecutor(1)
        with handler.lock:  # as the thread that a signal has interrupted would hold it
            self.slept = 1200
            self.client._driver.post(lambda: None)
            eventually(lambda: self.client._driver.status.state is bastion.State.JEOPARDY)  # which it is about to log
            self.assertRaises(bastion.Unavailable, closing.submit(self.client.close, timeout=0.1).result, PATIENCE)
        eventually(lambda: self.client.state is bastion.State.CLOSED)

    def check_child(self):
        """Exit with 0 if this forked child can use nothing of its parent's."""
        try:
            self.assertFalse(self.hit() or self.lock.held or self.guard.held)
            for use in lambda: self.client.read("/f"), lambda: self.client.write("/f", b""), self.watcher.get, self.lock.release:
                self.assertRaises(bastion.Forked, use)
            self.lock.__exit__(None, None, None)
            self.client.close()
            os._exit(0)
        finally:
            os._exit(1)

    def check_fork(self, fork):
        self.watcher, self.guard = self.client.watch("/f"), self.lock.guard()
        thaw = self.freeze_driver()
        pid = fork()
        if pid == 0:
            signal.alarm(PATIENCE)
            self.check_child()
        self.assertEqual(os.waitpid(pid, 0)[1], 0)
        thaw.set()
        self.client.fetch("/f")
        self.assertTrue(self.lock.held and self.cell.changes.empty())
        self.assertEqual(self.client.stats.reconnects, 0)

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_child_that_has_its_ancestors_pid_uses_nothing_of_the_session(self):
        pid = os.getpid()
        self.patch(os, "getpid", lambda: pid)
        self.check_fork(os.fork)

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_child_that_c_code_forked_uses_nothing_of_the_session(self):
        self.check_fork(ctypes.PyDLL(None).fork)

    def fork_the_driver(self):
        """Fork in a step, with a change to send and an invalidation to read. Return the child, and an Event that lets the parent go on.

        The child thereby has the driver's thread, as it would have a green one.
        """
        children, thaw = queue.Queue(), threading.Event()

        def fork():
            self.client._session.commit(m.Txn([m.Op(path="/f")]), lambda result: None)
            self.cell.send(invalidations=[m.Invalidation(epoch=1, id=1, name="/f")])
            pid = os.fork()
            if pid:
                children.put(pid)
                thaw.wait()

        self.addCleanup(thaw.set)
        self.client._driver.post(fork)
        pid = children.get(timeout=PATIENCE)
        self.addCleanup(os.waitpid, pid, 0)
        self.addCleanup(os.kill, pid, signal.SIGKILL)
        return pid, thaw

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_driver_that_outlives_a_fork_leaves_the_connection_to_the_parent(self):
        pid, thaw = self.fork_the_driver()
        sock = self.client._driver.link._connection.sock
        eventually(lambda: not self.cell.acks.empty() or os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))
        self.assertTrue(self.cell.acks.empty(), "the child acknowledged an invalidation of its parent's cache")
        self.assertTrue(select.select([sock], [], [], 10)[0], "the child took the invalidation")
        thaw.set()
        self.client.fetch("/f")
        self.assertFalse(self.hit())
        self.assertEqual((self.cell.changes.qsize(), self.client.stats.reconnects), (1, 0))


class ConnectionTest(unittest.TestCase):
    def test_urgent_frames_overtake_and_the_queue_is_bounded(self):
        large = m.ClientFrame([m.Request(change=m.Change(txn=m.Txn([m.Op(contents=bytes(1 << 20))])))])
        with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as sock:
            connection = Connection(sock, "")
            sock.setblocking(False)
            for _ in range(63):
                connection.send(large, urgent=False)
            connection.send(m.ClientFrame(keep_alive=1), urgent=True)
            self.assertTrue(connection.write())
            with listener.accept()[0] as server:
                urgent = _framed(m.ClientFrame(keep_alive=1))
                self.assertEqual(read_exactly(server, len(urgent)), urgent)
                for _ in range(63):
                    connection.send(large, urgent=False)
                self.assertRaisesRegex(ConnectionError, "behind", connection.write)


class ClockTest(unittest.TestCase):
    @unittest.skipUnless(sys.platform == "linux", "other systems have other clocks")
    def test_the_clock_counts_sleep(self):
        self.assertEqual(self.read(raw=5, monotonic=5, boot=12), 12 * SECOND)

    @unittest.skipUnless(sys.platform == "linux", "other systems have other clocks")
    def test_the_clock_is_not_slewed(self):
        self.assertEqual(self.read(raw=12, monotonic=11, boot=11), 12 * SECOND)

    @unittest.skipUnless(sys.platform == "linux", "other systems have other clocks")
    def test_a_time_namespace_hides_no_sleep(self):
        start = {"raw": 1000, "monotonic": 1000, "boot": 0}  # a container's time since boot may be set back
        self.assertEqual(self.read(raw=1005, monotonic=1005, boot=12, start=start), 12 * SECOND)

    def test_only_forward_steps_of_the_wall_clock_count(self):
        wall = unstepped = 0
        meter = _clock.StepMeter(lambda: wall * SECOND, lambda: unstepped * SECOND)
        for wall, unstepped, want in (100, 100, 0), (50, 100, 0), (60, 100, 10), (160, 200, 10):
            self.assertEqual(meter.total(), want * SECOND)

    def read(self, start=None, **end):
        """Return how far the clock moves in a new process, while the kernel's move from zero, or from start, to end, in seconds."""
        names = {time.CLOCK_MONOTONIC_RAW: "raw", time.CLOCK_MONOTONIC: "monotonic", time.CLOCK_BOOTTIME: "boot"}
        readings = dict(start or dict.fromkeys(end, 0))
        real, thread = time.clock_gettime_ns, threading.get_ident()

        def kernel(clock):  # the threads of other tests' clients keep the real time
            return readings[names[clock]] * SECOND if threading.get_ident() == thread else real(clock)

        module = importlib.util.module_from_spec(_clock.__spec__)
        with mock.patch.object(time, "clock_gettime_ns", kernel):
            _clock.__spec__.loader.exec_module(module)
            began = module.now()
            readings.update(end)
            return module.now() - began
