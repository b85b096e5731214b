"""What outlasts an expiry, against a real cell."""

import subprocess
import sys
import time
import unittest
from concurrent import futures
from unittest import mock

import bastion
from bastion import _recovery, election, follow

from . import knownbug
from .cell import PATIENCE, Cell, eventually, needs_cell

BUSY_THREADS = """
import os, threading, time, bastion
client, go, end = bastion.connect(os.environ["BASTION_CELL"], lease=3, timeout=60), threading.Event(), time.monotonic() + 90
def compute():
    go.wait()
    while client.state is bastion.State.SAFE and time.monotonic() < end:
        for _ in range(10_000): pass
    os._exit(0 if time.monotonic() >= end else 5)
for _ in range(300):
    threading.Thread(target=compute).start()
go.set()
compute()
"""


def give_up(client):
    """Have a client give its session up, as after a long outage. The cell is not told."""
    client._driver.post(lambda: client._session._stop(bastion.State.EXPIRED))
    eventually(lambda: client._driver.stopped)


@needs_cell
class RecoveryTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1", "--cache-lease=500ms")

    def test_followers_say_that_they_cannot_know_and_then_go_on(self):
        writer, client = self.cell.connect(), self.cell.connect()
        files, listings, leaders = follow.file(client, "/d/a"), follow.children(client, "/d"), election.follow(client, "/e")
        self.assertIsInstance(next(files), bastion.NotFound)
        writer.write("/d/a", "1", parents=True)
        term = election.campaign(writer, "/e", "a:1")
        self.assertEqual((next(files).text, len(next(listings).entries), next(leaders).address), ("1", 1, "a:1"))

        writer.write("/d/a", "heard of, but out of date when it is asked for")
        give_up(client)
        writer.commit(bastion.op.write("/d/a", "2"), bastion.op.write("/d/b", ""))
        term.publish("b:1")
        self.assertIsInstance(next(files), bastion.Expired)
        self.assertIsInstance(next(listings), bastion.Expired)
        self.assertIsNone(next(leaders))
        self.assertEqual((next(files).text, len(next(listings).entries), next(leaders).address), ("2", 2, "b:1"))
        writer.write("/d/a", "3")
        self.assertEqual(next(files).text, "3")

        client.close()
        self.assertEqual([*files, *listings, *leaders], [])

    @knownbug.timed
    def test_known_issue_hundreds_of_busy_threads_keep_the_gil_from_renewals(self) -> None:
        program = subprocess.run([sys.executable, "-c", BUSY_THREADS], env=self.cell.env, capture_output=True, check=False)
        self.assertIn(program.returncode, (0, 5), program.stderr)
        with knownbug.expect(self):
            self.assertEqual(program.returncode, 0, "its lease ran out")

    def test_the_current_leader_is_known_again_after_an_expiry(self) -> None:
        client = self.cell.connect()
        term = election.campaign(self.cell.connect(), "/current", "a:1")
        give_up(client)

        def address() -> str | None:
            try:
                return election.current(client, "/current").address
            except bastion.Expired:
                return None

        eventually(lambda: address() == "a:1")
        term.resign()
        client.close()
        self.assertRaises(bastion.Closed, election.current, client, "/current")

    def test_a_follower_that_begins_after_an_expiry_says_so(self):
        client = self.cell.connect()
        self.addCleanup(client.close)
        give_up(client)
        with mock.patch.object(client, "reopen", side_effect=bastion.Unavailable("an outage")):
            first = futures.ThreadPoolExecutor(1).submit(next, follow.file(client, "/late"))
            self.assertIsInstance(first.result(PATIENCE), bastion.Expired)

    def test_a_follower_outlasts_a_quota_that_refuses_its_watch(self):
        client = self.cell.connect(lease=3)
        self.addCleanup(client.close)
        files = follow.file(client, "/refused")
        with mock.patch.object(bastion.Watcher, "_begin", lambda watcher: watcher._notify(bastion.LimitExceeded("too many interests"))):
            next(files)
            self.cell.connect().write("/refused", "new")
            self.assertEqual(next(state for state in files if isinstance(state, bastion.File)).text, "new")

    def test_loops_outlast_a_time_without_the_right_to_read(self):
        admin, alice = self.cell.connect(), self.cell.connect(principal="alice")
        admin.mkdir("/shut")
        admin.set_acl("/shut", bastion.ACL("*"))
        election.campaign(admin, "/shut", "here")
        (path,) = (f"/shut/{entry.name}" for entry in admin.list("/shut").entries)
        files, leaders = follow.file(alice, path), election.follow(alice, "/shut")
        for _ in range(2):
            self.assertEqual((next(files).text, next(leaders).address), ("here", "here"))
            admin.set_acl(path, bastion.ACL(""))
            self.assertIsInstance(next(files), bastion.PermissionDenied)
            with self.assertLogs("bastion", "WARNING"):
                self.assertIsNone(next(leaders))
            admin.set_acl(path, bastion.ACL("*"))

    def test_recovery_outlasts_a_want_of_descriptors(self):
        client = self.cell.connect()
        self.addCleanup(client.close)
        give_up(client)
        with mock.patch.object(bastion._driver, "Waker", side_effect=[OSError("too many open files"), bastion._waker.Waker()]):
            self.assertIsNot(client.recover(timeout=PATIENCE), client)

    def test_all_share_one_session_which_has_no_lock_and_ends_with_the_client(self):
        client = self.cell.connect()
        self.assertIs(client.recover(), client)
        lock = client.lock("/lock", create=True)
        give_up(client)
        with futures.ThreadPoolExecutor(8) as threads:
            (new,) = set(threads.map(lambda _: client.recover(timeout=PATIENCE), range(8)))
        self.assertFalse(lock.held)
        self.assertNotIn(new.session_id, [holder.session for holder in new.lock_info("/lock").holders])
        client.close()
        self.assertIs(new.state, bastion.State.CLOSED)
        self.assertRaises(bastion.Closed, client.recover)

    def test_a_close_ends_the_wait_and_the_dialling(self):
        client = self.cell.connect()
        give_up(client)
        with mock.patch.object(client, "reopen", side_effect=bastion.Unavailable("an outage")), futures.ThreadPoolExecutor(1) as threads:
            self.assertRaises(bastion.Unavailable, client.recover, timeout=0)
            waiting = threads.submit(client.recover, timeout=PATIENCE)
            client.close()
            self.assertRaises(bastion.Closed, waiting.result)
            eventually(lambda: not client._recovery._attempts)

    def test_a_refusal_is_raised_and_each_try_waits_longer(self):
        client = self.cell.connect()
        give_up(client)
        began = time.monotonic()
        with mock.patch.object(_recovery, "FIRST_BACKOFF", 0.01), mock.patch.object(client, "reopen", side_effect=bastion.Invalid("another cell")):
            for _ in range(6):
                self.assertRaises(bastion.Invalid, client.recover)
        self.assertGreater(time.monotonic() - began, 0.01 * (2**6 - 1) / 4)
