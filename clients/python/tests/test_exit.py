"""What a client leaves behind when it is closed, and when its program exits without closing it."""

import gc
import os
import subprocess
import sys
import textwrap
import unittest

import bastion
from bastion._waker import Waker

from .cell import PATIENCE, Cell, needs_cell

PRELUDE = """
import atexit, os, sys, threading
path = sys.argv[1]

def read():
    import bastion
    client = bastion.connect(os.environ["BASTION_CELL"], timeout=60)
    bastion._exit.TIMEOUT = 60  # for a busy machine
    while not client.stats.hits:
        client.read(path)
    return client
"""


@needs_cell
class ExitTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1", "--session-lease=1m", "--cache-lease=8s")
        cls.client = cls.cell.connect()

    def setUp(self):
        self.path = "/" + self.id()
        self.client.write(self.path, "")

    def run_program(self, body):
        """Run a program, and see that it then holds up no write."""
        argv = [sys.executable, "-c", PRELUDE + textwrap.dedent(body), self.path]
        folder = os.path.dirname(bastion.__path__[0])
        ended = subprocess.run(argv, env=self.cell.env, cwd=folder, capture_output=True, timeout=PATIENCE, check=False)
        self.assertEqual((ended.returncode, b"Traceback" in ended.stderr), (0, False), ended.stderr)
        self.client.write(self.path, "next", timeout=4)

    def holders(self):
        return len(self.client.lock_info(self.path).holders)

    def test_a_program_that_exits_with_no_lock_gives_up_its_cache_and_its_session(self):
        self.run_program("client = read(); client.lock(path).release(); client.create(path + '-alive', ephemeral=True)")
        self.assertRaises(bastion.NotFound, self.client.fetch, self.path + "-alive")

    def test_a_lock_is_left_to_the_lease_since_files_are_flushed_later(self):
        self.run_program("read().lock(path); file = open(os.devnull, 'w'); file.write('under the lock')")
        self.assertEqual(self.holders(), 1)

    def test_a_lock_is_left_to_the_lease_if_a_daemon_may_be_working_under_it(self):
        self.run_program("threading.Thread(target=read().lock(path).guard().sleep, daemon=True).start()")
        self.assertEqual(self.holders(), 1)

    def test_a_lock_is_left_to_the_lease_beside_a_thread_that_threading_did_not_start(self):
        self.run_program(
            """
            import _thread, time
            read().lock(path)
            began = threading.Event()
            _thread.start_new_thread(lambda: (began.set(), time.sleep(600)), ())
            began.wait()
            """
        )
        self.assertEqual(self.holders(), 1)

    def test_a_lock_is_left_to_the_lease_if_a_child_may_be_working_under_it(self):
        self.run_program("import subprocess; child = subprocess.Popen('cat', stdin=subprocess.PIPE); read().lock(path)")
        self.assertEqual(self.holders(), 1)

    def test_a_lock_is_left_to_the_lease_if_a_child_that_ended_may_have_left_another(self):
        self.run_program("read().lock(path); os.system('sleep 1 &')")
        self.assertEqual(self.holders(), 1)

    def test_permits_and_items_are_left_to_the_lease_unless_they_were_given_up(self):
        daemon = "threading.Thread(target=threading.Event().wait, daemon=True).start()"
        permit, item = "coord.Semaphore(client, dir, 1).acquire()", "(queue.put(''), queue.take())[1]"
        cases = (permit, daemon, 1), (item, daemon, 1), (permit, "", 1), (permit + ".release()", daemon, 0), (item + ".done()", daemon, 0)
        for i, (take, work, is_left) in enumerate(cases):
            with self.subTest(take=take, work=work):
                self.run_program(
                    f"""
                    from bastion import coord
                    client, dir = read(), path + "-{i}"
                    client.write(dir + "/alive", "", ephemeral=True, parents=True)
                    queue = coord.Queue(client, dir)
                    {take}
                    {work}
                    """
                )
                self.assertEqual(sum(entry.ephemeral for entry in self.client.list(f"{self.path}-{i}").entries), 2 * is_left)

    def test_an_exit_skips_no_lock_delay(self):
        self.run_program("read().lock(path, lock_delay=1)")
        self.assertEqual(self.holders(), 1)

    def test_a_daemon_that_watches_ends_without_an_error(self):
        self.run_program("threading.Thread(target=list, args=[read().watch(path)], daemon=True).start()")

    def test_a_handler_that_was_registered_first_may_use_the_client(self):
        self.run_program("atexit.register(lambda: lock.check()); lock = read().lock(path)")

    def test_a_client_that_a_handler_opens_is_closed_too(self):
        self.run_program("atexit.register(read)")

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_child_that_exits_ends_only_its_own_session(self):
        self.run_program(
            """
            client = read()
            if os.fork() == 0:
                read()
                sys.exit()
            assert os.wait()[1] == 0
            client.fetch(path)
            """
        )

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_worker_of_multiprocessing_ends_its_session(self):
        self.run_program("import multiprocessing; multiprocessing.get_context('fork').Process(target=read).start()")

    @unittest.skipUnless(sys.platform == "linux", "it reads /proc")
    def test_a_client_that_has_ended_keeps_no_descriptor(self):
        gc.collect()
        gc.disable()
        self.addCleanup(gc.enable)
        before = set(os.listdir("/proc/self/fd"))
        self.cell.connect().close()
        self.cell.connect()._driver.abandon()
        self.assertRaises(bastion.Unavailable, bastion.connect, "127.0.0.1:1", timeout=0.05)
        self.assertLessEqual(set(os.listdir("/proc/self/fd")), before)

    @unittest.skipUnless(sys.platform == "linux", "it forks")
    def test_a_daemon_keeps_its_files_when_it_drops_its_parents_client(self):
        self.run_program(
            """
            import gc
            read().close()
            client = read()
            if os.fork() == 0:
                os.closerange(3, 64)
                files = [os.open(os.devnull, os.O_WRONLY) for _ in range(16)]
                client.close()
                del client
                gc.collect()
                os._exit(sum(not os.path.exists(f"/proc/self/fd/{fd}") for fd in files))
            assert os.wait()[1] == 0
            """
        )


class WakerTest(unittest.TestCase):
    def test_its_sockets_stay_open_until_the_last_sender_has_finished(self):
        waker = Waker()
        writer = waker._writer

        class ClosedWhileSending:
            close = writer.close

            def send(self, data):
                waker.close()
                writer.send(data)

        waker._writer = ClosedWhileSending()
        waker.wake()
        waker.wake()
        self.assertEqual((writer.fileno(), waker.reader.fileno()), (-1, -1))
