"""What tooz's own tests do not try: the loss of a session, and a fork. python_test.go runs those."""

import contextlib
import importlib.util
import os
import threading
import unittest
from concurrent import futures
from unittest import mock
from urllib import parse

import bastion
from bastion import _clock, election
from bastion._core.protocol import SECOND

from . import knownbug
from .cell import PATIENCE, Cell, eventually, needs_cell


@needs_cell
@unittest.skipUnless(importlib.util.find_spec("tooz"), "tooz is not installed")
class ToozTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1")

    def test_a_waiter_that_has_lost_the_right_to_write_has_not_timed_out(self):
        import tooz

        from bastion.tooz import _tooz_errors

        with self.assertRaises(tooz.ToozError) as raised, _tooz_errors():
            raise bastion.errors.PermissionDeniedInDoubt("no")
        self.assertIs(type(raised.exception), tooz.ToozError)

    def start(self, member, **options):
        from bastion.tooz import BastionDriver

        driver = BastionDriver(member, parse.urlsplit(f"bastion://{self.cell.addresses}/{self.id()}"), options)
        driver.start()
        self.addCleanup(driver.stop)
        return driver

    def test_the_url_chooses_a_grace_period(self):
        self.assertEqual(self.start(b"a", grace=["7"])._client.grace, 7)

    def test_a_heartbeat_recovers_the_groups_of_a_lost_session_but_not_its_locks(self):
        a, b = self.start(b"../a"), self.start(b"b")
        a.join_group_create(b"..", {"weight": 2})
        lock = a.get_lock("lock")
        self.assertTrue(lock.acquire() and lock.is_still_owner())
        self.cell.command("evict", str(a.client().session_id))
        eventually(lambda: not lock.is_still_owner() and not b.get_members(b"..").get())
        eventually(lambda: a.heartbeat() and b.get_members(b"..").get() == {b"../a"})
        self.assertEqual(b.get_member_capabilities(b"..", b"../a").get(), {"weight": 2})
        self.assertFalse(lock.release())

    def lose_session(self, driver):
        """End the session at once. To the driver that is the same as an expiry."""
        driver.client().close()

    def test_a_group_that_was_left_is_not_joined_again_however_it_was_named(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        driver.leave_group("group").get()
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_leader_stands_down_however_its_group_was_named(self):
        driver = self.start(b"a")
        driver.watch_elected_as_leader(b"group", lambda event: None)
        driver.run_watchers()
        self.assertTrue(driver.stand_down_group_leader("group"))
        self.assertIsNone(driver.get_leader(b"group").get())

    def test_a_candidate_whose_session_is_replaced_just_as_it_wins_campaigns_again(self):
        driver, campaign = self.start(b"a"), election.campaign
        driver.watch_elected_as_leader(b"group", lambda event: None)

        def win_and_lose(*args, **kwargs):
            term = campaign(*args, **kwargs)
            self.lose_session(driver)
            driver.heartbeat()  # as another thread might
            return term

        with mock.patch.object(election, "campaign", win_and_lose):
            driver.run_elect_coordinator()
        driver.run_elect_coordinator()
        self.assertEqual(driver.get_leader(b"group").get(), b"a")
        self.assertTrue(driver.stand_down_group_leader(b"group"))

    def test_a_group_whose_join_timed_out_but_took_effect_is_joined_again(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.create_group(b"group").get()
        create = driver.client().create

        def lose_the_answer(*args, **kwargs):
            create(*args, **kwargs)
            raise bastion.UnknownOutcome("no answer")

        with mock.patch.object(driver.client(), "create", lose_the_answer):
            self.assertRaises(coordination.OperationTimedOut, driver.join_group(b"group").get)
        self.assertRaises(coordination.MemberAlreadyExist, driver.join_group(b"group").get)
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), {b"a"})

    def test_a_group_that_is_left_while_a_heartbeat_joins_it_again_stays_left(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        self.lose_session(driver)
        write, writing, go_on = driver.client().write, threading.Event(), threading.Event()

        def slow_write(*args, **kwargs):  # as if it waited for a dead cacher of the group
            writing.set()
            go_on.wait(PATIENCE)
            return write(*args, **kwargs)

        with mock.patch.object(driver.client(), "write", slow_write), futures.ThreadPoolExecutor(2) as threads:
            beat = threads.submit(driver.heartbeat)
            self.assertTrue(writing.wait(PATIENCE))
            futures.wait([threads.submit(driver.leave_group, b"group")], timeout=0.5)  # it may rightly wait for the heartbeat
            go_on.set()
            beat.result()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_change_of_membership_that_timed_out_does_not_undo_a_later_one(self):
        import tooz

        def rejoin(driver):
            driver.join_group(b"group").get()
            self.lose_session(driver)
            return driver.heartbeat

        for method, prepare, later, members in (
            ("write", rejoin, "leave_group", set()),
            ("create", lambda driver: lambda: driver.join_group(b"group").get(), "leave_group", set()),
            ("delete", lambda driver: lambda: driver.leave_group(b"group").get(), "join_group", {b"delete"}),
        ):
            with self.subTest(method), futures.ThreadPoolExecutor(1) as cell:
                driver, thawed = self.start(method.encode()), threading.Event()
                with contextlib.suppress(tooz.ToozError):
                    driver.create_group(b"group").get()
                earlier = prepare(driver)
                change, sent = getattr(driver.client(), method), []

                def delayed(*args, timeout=None, change=change, sent=sent, thawed=thawed, **kwargs):
                    """Wait as if for a frozen cacher of the group. The change is made even if its caller has given up."""
                    sent.append(cell.submit(lambda: thawed.wait(PATIENCE) and change(*args, **kwargs)))
                    if not futures.wait(sent, timeout).done:
                        raise bastion.UnknownOutcome("no answer")
                    return sent[0].result()

                def later_is_settled(driver=driver, later=later):
                    try:
                        getattr(driver, later)(b"group").get()
                    except tooz.coordination.OperationTimedOut:
                        return False
                    except tooz.coordination.MemberNotJoined:
                        pass
                    return True

                driver.timeout = 0.3
                with mock.patch.object(driver.client(), method, delayed):
                    while not sent:  # a slow machine may use up the timeout before the change
                        self.assertRaises(tooz.coordination.OperationTimedOut, earlier)
                settled = later_is_settled()
                thawed.set()
                futures.wait(sent)
                driver.timeout = PATIENCE
                self.assertTrue(settled or later_is_settled())
                self.assertEqual(driver.get_members(b"group").get(), members)

    def test_a_leave_is_not_acknowledged_while_a_lost_session_keeps_the_member_listed(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.join_group_create(b"group")
        lost = driver.client()
        self.addCleanup(lost.close)
        driver._client = self.cell.connect()  # and the cell keeps the old session, as a new master does
        driver.timeout = 0.5
        for _ in range(2):
            self.assertRaises(coordination.OperationTimedOut, driver.leave_group(b"group").get)
        driver.timeout, watch = PATIENCE, driver.client().watch

        def watch_and_end_the_session(*args, **kwargs):
            watcher = watch(*args, **kwargs)
            lost.close()
            return watcher

        with mock.patch.object(driver.client(), "watch", watch_and_end_the_session):
            driver.leave_group(b"group").get()
        driver.heartbeat()
        self.assertEqual(driver.get_members(b"group").get(), set())

    def test_a_heartbeat_does_not_write_old_capabilities_over_new(self):
        import tooz

        driver = self.start(b"a")
        driver.join_group_create(b"group", "old")
        self.lose_session(driver)
        write, writing, go_on = driver.client().write, threading.Event(), threading.Event()

        def slow_first_write(*args, **kwargs):
            if not writing.is_set():
                writing.set()
                go_on.wait(PATIENCE)
            return write(*args, **kwargs)

        def join_and_update():
            with contextlib.suppress(tooz.ToozError):
                driver.join_group(b"group", "new").get()
            driver.update_capabilities(b"group", "new").get()

        with mock.patch.object(driver.client(), "write", slow_first_write), futures.ThreadPoolExecutor(2) as threads:
            beat = threads.submit(driver.heartbeat)
            self.assertTrue(writing.wait(PATIENCE))
            update = threads.submit(join_and_update)
            futures.wait([update], timeout=0.5)  # it may rightly wait for the heartbeat
            go_on.set()
            beat.result(), update.result()
        self.assertEqual(driver.get_member_capabilities(b"group", b"a").get(), "new")

    def test_an_update_that_timed_out_but_took_effect_outlasts_its_session(self):
        from tooz import coordination

        driver = self.start(b"a")
        driver.join_group_create(b"group", "old")
        write = driver.client().write

        def lose_the_answer(*args, **kwargs):
            write(*args, **kwargs)
            raise bastion.UnknownOutcome("no answer")

        with mock.patch.object(driver.client(), "write", lose_the_answer):
            self.assertRaises(coordination.OperationTimedOut, driver.update_capabilities(b"group", "new").get)
        self.lose_session(driver)
        driver.heartbeat()
        self.assertEqual(driver.get_member_capabilities(b"group", b"a").get(), "new")

    def test_the_steps_of_a_call_share_its_timeout(self):
        driver = self.start(b"a")
        real, timeouts = driver._client, []

        class SlowClient:
            """Each call takes a second, by a clock that only this thread sees."""

            state = bastion.State.EXPIRED

            def __getattr__(self, name):
                def call(*args, timeout, **kwargs):
                    timeouts.append(timeout)
                    return working if name == "reopen" else mock.Mock()

                return call

        working = SlowClient()
        working.state = bastion.State.SAFE
        now, thread = _clock.now, threading.get_ident()
        self.addCleanup(setattr, driver, "_client", real)
        # A change of membership has no timeout of its own, so that of the wait for it stands in.
        waits = mock.patch("bastion.tooz._in_background", lambda call: mock.Mock(result=lambda timeout: call(timeout=timeout)))
        with waits, mock.patch.object(_clock, "now", lambda: len(timeouts) * SECOND if threading.get_ident() == thread else now()):
            for call in driver.create_group, driver.delete_group, driver.join_group, lambda group: driver.update_capabilities(group, ""):
                driver._client = SlowClient()
                timeouts.clear()
                call(b"group").get()
                self.assertEqual(timeouts, [driver.timeout - step for step in range(len(timeouts))])
                self.assertGreater(len(timeouts), 1)

    def test_an_endless_timeout_is_not_taken_for_none_at_all(self):
        from bastion.tooz import _wait_for

        self.assertEqual(_wait_for(_clock.deadline(float("inf"))), threading.TIMEOUT_MAX)

    def test_a_stop_during_the_replacement_of_a_session_leaves_none_open(self):
        import tooz

        driver = self.start(b"a")
        lost = driver.client()
        self.lose_session(driver)
        replacement = lost.reopen()
        self.addCleanup(replacement.close)
        with mock.patch.object(lost, "reopen", lambda timeout: (driver.stop(), replacement)[1]):
            self.assertRaises(tooz.ToozError, driver.get_lock(b"lock").acquire)
        self.assertIs(replacement.state, bastion.State.CLOSED)
        driver.start()

    def test_a_stop_ends_a_heart_that_cannot_replace_its_session(self):
        driver = self.start(b"a")
        lost, reopening = driver.client(), threading.Event()
        self.lose_session(driver)

        def reopen_in_an_outage(timeout):
            reopening.set()
            driver.heart._dead.wait(PATIENCE)
            raise bastion.Unavailable("no session")

        with futures.ThreadPoolExecutor(1) as threads, mock.patch.object(lost, "reopen", reopen_in_an_outage):
            driver.heart.start()
            self.assertTrue(reopening.wait(PATIENCE))
            threads.submit(driver.stop).result(PATIENCE)
        driver.start()

    def test_a_call_does_not_outlast_its_timeout_behind_another_that_is_replacing_the_session(self):
        from tooz import coordination

        driver = self.start(b"a")
        lost, reopening, go_on = driver.client(), threading.Event(), threading.Event()
        self.lose_session(driver)
        driver.timeout = 0.1

        def reopen_in_an_outage(timeout):
            reopening.set()
            go_on.wait(PATIENCE)
            raise bastion.Unavailable("no session")

        with mock.patch.object(lost, "reopen", reopen_in_an_outage), futures.ThreadPoolExecutor(2) as threads:
            threads.submit(driver.get_groups)
            self.assertTrue(reopening.wait(PATIENCE))
            done, _ = futures.wait([threads.submit(driver.get_groups)], timeout=10)
            go_on.set()
        self.assertTrue(done)
        self.assertRaises(coordination.OperationTimedOut, done.pop().result().get)

    def test_a_thread_that_lost_a_lock_neither_owns_nor_releases_the_grant_of_another(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as other:
            self.assertTrue(lock.acquire())
            lost = lock.sequencer
            self.cell.command("evict", str(driver.client().session_id))
            eventually(lambda: not lock.is_still_owner())
            self.assertTrue(other.submit(lock.acquire).result())
            self.assertEqual((lock.is_still_owner(), lock.sequencer, lock.release()), (False, lost, False))
            self.assertTrue(other.submit(lock.is_still_owner).result())
        self.assertTrue(lock.release())  # a thread with no grant of its own may release another's

    def test_a_block_whose_lock_was_released_neither_owns_nor_releases_the_next_grant(self):
        lock = self.start(b"a").get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as other:
            with lock:
                self.assertTrue(lock.release() and other.submit(lock.acquire).result())
                self.assertEqual((lock.is_still_owner(), lock.sequencer, lock.release()), (False, None, False))
            self.assertTrue(other.submit(lock.is_still_owner).result())
        self.assertTrue(lock.release())

    def test_threads_take_turns_to_acquire_and_release_for_each_other(self):
        lock = self.start(b"a").get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as a, futures.ThreadPoolExecutor(1) as b:
            for take, give in (lock.__enter__, lambda: lock.__exit__(None, None, None)), (lock.acquire, lock.release):
                for taker, giver in (a, b), (b, a):
                    self.assertTrue(taker.submit(take).result())
                    giver.submit(give).result()
                    self.assertFalse(taker.submit(lock.is_still_owner).result())

    def test_shared_blocks_that_end_on_other_threads_leave_nothing_held(self):
        lock = self.start(b"a").get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as a, futures.ThreadPoolExecutor(1) as b:
            for thread in a, b:
                thread.submit(lock.__enter__, shared=True).result()
            lock.__exit__(None, None, None)
            b.submit(lock.__exit__, None, None, None).result()
        self.assertFalse(lock.is_still_owner())

    def test_a_block_releases_a_lock_that_it_has_taken_again(self):
        lock = self.start(b"a").get_lock(b"lock")
        with lock:
            self.assertTrue(lock.release() and lock.acquire())
        self.assertTrue(lock.acquire(blocking=False))

    def test_a_block_releases_a_lock_that_it_took_again_after_its_session_was_lost(self):
        driver = self.start(b"a")
        with driver.get_lock(b"lock") as lock:
            self.lose_session(driver)
            self.assertTrue(lock.acquire())
        self.assertTrue(lock.acquire(blocking=False))

    def test_another_thread_is_given_the_grant_that_replaced_a_lost_one(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        self.assertTrue(lock.acquire())
        self.lose_session(driver)
        self.assertTrue(lock.acquire())
        with futures.ThreadPoolExecutor(1) as other:
            self.assertEqual(other.submit(lambda: lock.sequencer).result(), lock.sequencer)
            self.assertTrue(other.submit(lock.release).result())

    def test_a_signal_handler_releases_in_the_middle_of_a_call(self):
        lock = self.start(b"a").get_lock(b"lock")
        self.assertTrue(lock.acquire())
        with lock._mutex():
            self.assertTrue(lock._mutex().acquire(blocking=False), "the handler would wait for ever")
            lock._mutex().release()
            self.assertTrue(lock.release())

    def test_known_issue_a_release_for_a_lost_grant_on_a_third_thread_frees_the_next(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as first, futures.ThreadPoolExecutor(1) as second:
            self.assertTrue(first.submit(lock.acquire).result())
            self.lose_session(driver)
            self.assertTrue(second.submit(lock.acquire).result())
            lock.release()  # for the first
            with knownbug.expect(self):
                self.assertTrue(second.submit(lock.is_still_owner).result())

    def test_an_exit_stack_releases_a_lock_that_was_pushed(self):
        lock = self.start(b"a").get_lock(b"lock")
        with contextlib.ExitStack() as stack:
            self.assertTrue(lock.acquire())
            stack.push(lock)
        self.assertTrue(lock.acquire(blocking=False))

    def test_a_block_that_lost_its_lock_and_ends_on_another_thread_frees_no_other(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as first, futures.ThreadPoolExecutor(1) as second:
            first.submit(lock.__enter__).result()
            self.lose_session(driver)
            second.submit(lock.__enter__).result()
            lock.__exit__(None, None, None)
            self.assertTrue(second.submit(lock.is_still_owner).result())

    def test_a_block_that_ends_while_another_thread_releases_for_it_frees_no_other(self):
        lock, release = self.start(b"a").get_lock(b"lock"), bastion.Lock.release
        released, ended = threading.Event(), threading.Event()

        def slowly(lock, timeout):
            release(lock, timeout)
            if not released.is_set():
                released.set()
                ended.wait(PATIENCE)

        with futures.ThreadPoolExecutor(1) as worker, futures.ThreadPoolExecutor(1) as second:
            with mock.patch.object(bastion.Lock, "release", slowly), lock:
                releasing = worker.submit(lock.release)
                self.assertTrue(released.wait(PATIENCE))
                second.submit(lock.__enter__).result()
            ended.set()
            self.assertTrue(releasing.result() and second.submit(lock.is_still_owner).result())

    def test_known_issue_a_block_that_has_released_its_lock_leaves_another_grant_held(self):
        lock = self.start(b"a").get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as other:
            with lock:
                self.assertTrue(lock.release() and other.submit(lock.acquire).result())  # for this block
            with knownbug.expect(self):
                self.assertFalse(lock.is_still_owner())

    def test_a_release_is_repeated_on_another_thread_of_a_pool(self):
        lock = self.start(b"a").get_lock(b"lock")
        with futures.ThreadPoolExecutor(1) as holder, futures.ThreadPoolExecutor(1) as other:
            self.assertTrue(lock.acquire())
            with self.release_timing_out():
                lock.release()
            self.assertTrue(holder.submit(lock.acquire).result() and other.submit(lock.release).result())
            self.assertTrue(holder.submit(lock.is_still_owner).result())

    def test_known_issue_a_release_that_is_repeated_on_the_next_holders_thread_frees_its_grant(self):
        lock = self.start(b"a").get_lock(b"lock")
        self.assertTrue(lock.acquire())
        with self.release_timing_out():
            lock.release()
        self.assertTrue(lock.acquire())  # for another task of a pool
        lock.release()
        with knownbug.expect(self):
            self.assertTrue(lock.is_still_owner())

    @contextlib.contextmanager
    def release_timing_out(self):
        from tooz import coordination

        release = bastion.Lock.release

        def unconfirmed(lock, timeout):
            release(lock, timeout)
            raise bastion.UnknownOutcome("the cell has yet to confirm the release")

        with self.assertRaises(coordination.OperationTimedOut), mock.patch.object(bastion.Lock, "release", unconfirmed):
            yield

    def test_a_release_that_is_repeated_after_a_timeout_is_for_the_same_grant(self):
        driver = self.start(b"a")
        for own in True, False:
            with self.subTest(own=own), futures.ThreadPoolExecutor(1) as other:
                lock = driver.get_lock(str(own))
                self.assertTrue(lock.acquire() if own else other.submit(lock.acquire).result())
                with self.release_timing_out():
                    lock.release()
                self.assertTrue(other.submit(lock.acquire).result())
                self.assertTrue(lock.release())
                self.assertTrue(other.submit(lock.is_still_owner).result())
                self.assertTrue(other.submit(lock.release).result())

    def test_a_block_releases_its_shared_grant_though_the_release_of_an_inner_one_timed_out(self):
        lock = self.start(b"a").get_lock(b"lock")
        with lock(shared=True), self.release_timing_out(), lock(shared=True):
            pass
        self.assertFalse(lock.is_still_owner())

    def test_known_issue_the_release_after_one_that_timed_out_frees_no_other_grant(self):
        lock = self.start(b"a").get_lock(b"lock")
        self.assertTrue(lock.acquire(shared=True) and lock.acquire(shared=True))
        with self.release_timing_out():
            lock.release()
        lock.release()
        with knownbug.expect(self):
            self.assertFalse(lock.is_still_owner())

    def test_a_forked_worker_takes_locks_of_its_own_and_leaves_its_parent_alone(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        with driver.get_lock(b"parent") as lock:
            pid = os.fork()
            if pid == 0:
                try:
                    self.assertIsNone(lock.sequencer)
                    self.assertFalse(lock.is_still_owner() or lock.release() or driver.get_lock(b"parent").acquire(blocking=False))
                    with driver.get_lock(b"child"):
                        pass
                    driver.stop()
                    os._exit(0)
                finally:
                    os._exit(1)
            self.assertEqual(os.waitpid(pid, 0)[1], 0)
            driver.client().check(lock.sequencer)
        self.assertEqual(driver.get_members(b"group").get(), {b"a"})
        self.assertEqual(driver.client().list(f"/{self.id()}/locks").names, [])
