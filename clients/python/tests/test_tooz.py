"""What tooz's own tests do not try: the loss of a session, and a fork. python_test.go runs those."""

import importlib.util
import os
import unittest
from concurrent import futures
from urllib import parse

from .cell import Cell, eventually, needs_cell


@needs_cell
@unittest.skipUnless(importlib.util.find_spec("tooz"), "tooz is not installed")
class ToozTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1")

    def start(self, member):
        from bastion.tooz import BastionDriver

        driver = BastionDriver(member, parse.urlsplit(f"bastion://{self.cell.addresses}/{self.id()}"), {})
        driver.start()
        self.addCleanup(driver.stop)
        return driver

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

    def test_a_forked_worker_takes_locks_of_its_own_and_leaves_its_parent_alone(self):
        driver = self.start(b"a")
        driver.join_group_create(b"group")
        with driver.get_lock(b"parent") as lock:
            pid = os.fork()
            if pid == 0:
                try:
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
