"""Lock objects of tooz that threads share, that lose their session, or whose release the cell is slow to confirm."""

import contextlib
import os
import threading
from concurrent import futures
from unittest import mock

import bastion

from .cell import PATIENCE, eventually
from .test_tooz import ToozCase


class ToozLockTest(ToozCase):
    def thread(self):
        pool = futures.ThreadPoolExecutor(1)
        self.addCleanup(pool.shutdown, wait=False)
        return pool

    def release_timing_out(self):
        return mock.patch.object(bastion.Lock, "release", side_effect=bastion.UnknownOutcome("the cell has yet to confirm the release"))

    def test_a_lost_grant_must_be_released_before_the_lock_is_acquired_again(self):
        import tooz

        driver = self.start(b"a")
        lock, other = driver.get_lock(b"lock"), self.thread()
        self.assertTrue(lock.acquire())
        lost = lock.sequencer
        self.cell.command("evict", str(driver.client().session_id))
        eventually(lambda: driver._client.state.final)
        self.assertRaisesRegex(tooz.ToozError, "release it", lock.acquire)
        self.assertFalse(other.submit(lock.acquire, blocking=False).result() or other.submit(lock.acquire, blocking=0.05).result())
        self.assertEqual((lock.is_still_owner(), lock.sequencer, lock.release()), (False, lost, False))
        self.assertTrue(lock.acquire() and other.submit(lock.release).result())

    def test_a_release_for_a_lost_grant_on_a_third_thread_does_not_free_the_next(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        for take, give in (lock.acquire, lock.release), (lock.__enter__, lock.__exit__):
            first, second = self.thread(), self.thread()
            self.assertTrue(first.submit(take).result())
            self.lose_session(driver)
            taking = second.submit(take)
            futures.wait([taking], timeout=0.3)  # it rightly waits for the release
            give()  # for the first
            self.assertTrue(taking.result(PATIENCE) and second.submit(lock.is_still_owner).result())
            second.submit(give).result()

    def test_a_grant_that_is_lost_while_another_is_on_its_way_keeps_its_place(self):
        driver = self.start(b"a")
        lock, client = driver.get_lock(b"lock"), driver.client

        def overtaken():
            driver.client = client
            self.assertTrue(self.thread().submit(lock.acquire).result())
            self.lose_session(driver)
            return client()

        driver.client = overtaken
        self.assertFalse(lock.acquire(blocking=False))
        self.assertFalse(lock.release())
        self.assertTrue(lock.acquire(PATIENCE))

    def test_a_block_that_has_released_its_lock_leaves_the_next_grant_to_its_own_release(self):
        lock = self.start(b"a").get_lock(b"lock")
        with lock:
            self.assertTrue(lock.release() and self.thread().submit(lock.acquire).result())
        self.assertTrue(lock.is_still_owner() and lock.release())
        self.assertFalse(lock.is_still_owner())

    def test_a_block_whose_lock_was_released_for_it_cannot_release_the_next_grant(self):
        lock, watchdog = self.start(b"a").get_lock(b"lock"), self.thread()
        for take, give in (lock.acquire, lock.release), (lock.__enter__, lock.__exit__):
            second = self.thread()
            with lock:
                self.assertTrue(watchdog.submit(lock.release).result() and second.submit(take).result())
                self.assertFalse(lock.release())
            self.assertTrue(lock.is_still_owner())
            second.submit(give).result()

    def test_a_block_releases_a_lock_that_it_took_again_after_its_session_was_lost(self):
        driver = self.start(b"a")
        with driver.get_lock(b"lock") as lock:
            self.lose_session(driver)
            self.assertEqual((lock.release(), lock.acquire()), (False, True))
        self.assertTrue(lock.acquire(blocking=False))

    def test_a_shared_block_that_releases_early_leaves_anothers_hold_and_sequencer_alone(self):
        driver = self.start(b"a")
        lock, other = driver.get_lock(b"lock"), self.thread()
        with lock(shared=True):
            sequencer = other.submit(lambda: lock.__enter__(shared=True).sequencer).result()
            self.assertTrue(lock.release())
        driver.client().check(sequencer)
        other.submit(lock.__exit__).result()
        self.assertTrue(driver.get_lock(b"lock").acquire(PATIENCE))

    def test_a_signal_handler_releases_in_the_middle_of_a_call(self):
        lock = self.start(b"a").get_lock(b"lock")
        self.assertTrue(lock.acquire())
        with lock._slot.changed:
            self.assertTrue(lock._slot.changed.acquire(blocking=False), "the handler would wait for ever")
            lock._slot.changed.release()
            self.assertTrue(lock.release())

    def test_a_release_that_is_not_confirmed_gives_no_cause_to_repeat_it(self):
        import tooz

        lock, repeat = self.start(b"a").get_lock(b"lock"), True
        self.assertTrue(lock.acquire())
        with self.release_timing_out(), contextlib.suppress(tooz.ToozError):
            repeat = not lock.release()
        self.assertFalse(repeat)
        self.assertTrue(lock.acquire(PATIENCE) and lock.is_still_owner())  # for another task of a pool

    def test_a_release_in_jeopardy_is_true_only_if_the_cell_confirms_it(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        self.assertTrue(lock.acquire())
        with self.jeopardy(driver):
            self.assertTrue(lock.release())
        self.assertTrue(lock.acquire(shared=True) and lock.acquire(shared=True))
        with self.jeopardy(driver), self.release_timing_out(), mock.patch.object(driver, "timeout", 0.05):
            self.assertEqual((lock.release(), lock.release()), (False, False))

    def test_the_release_after_one_that_was_not_confirmed_frees_the_other_hold(self):
        driver = self.start(b"a")
        lock = driver.get_lock(b"lock")
        self.assertTrue(lock.acquire(shared=True) and lock.acquire(shared=True))
        with self.release_timing_out():
            self.assertTrue(lock.release() and lock.is_still_owner() and lock.release())
        self.assertFalse(lock.is_still_owner())
        self.assertTrue(driver.get_lock(b"lock").acquire(PATIENCE))

    def test_nested_blocks_leave_nothing_held_though_no_release_is_confirmed(self):
        lock = self.start(b"a").get_lock(b"lock")
        with self.release_timing_out(), lock(shared=True), lock(shared=True):
            pass
        self.assertTrue(lock.acquire(PATIENCE))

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

    def test_an_exit_stack_releases_a_lock_that_was_pushed(self):
        lock = self.start(b"a").get_lock(b"lock")
        with contextlib.ExitStack() as stack:
            self.assertTrue(lock.acquire())
            stack.push(lock)
        self.assertTrue(lock.acquire(blocking=False))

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
