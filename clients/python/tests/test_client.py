"""The public interface, against a real cell with no faults."""

import os
import shutil
import ssl
import sys
import threading
import unittest
from concurrent import futures
from unittest import mock

import bastion
from bastion import election, op

from .cell import PATIENCE, Cell, eventually, needs_cell


@needs_cell
class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1")

    def setUp(self):
        self.a, self.b = self.enter(self.cell.connect()), self.enter(self.cell.connect())
        self.pool = self.enter(futures.ThreadPoolExecutor(8))
        self.dir = "/" + self.id()
        self.file = self.dir + "/file"
        self.a.mkdir(self.dir)

    def enter(self, manager):
        self.addCleanup(manager.__exit__, None, None, None)
        return manager.__enter__()

    def test_a_large_file_is_written_in_fragments_under_a_short_lease(self):
        contents = os.urandom(200_000)
        self.enter(self.cell.connect(lease=5)).write(self.file, contents)
        self.assertEqual(self.b.read(self.file).data, contents)

    def test_a_session_chooses_its_grace_period(self):
        self.assertEqual(self.a.grace, 45)
        for asked, granted in (1, 5), (7.5, 7.5), (3600, 45):
            self.assertEqual(self.enter(self.cell.connect(grace=asked)).grace, granted)
        for asked in -1, float("nan"), float("inf"):
            self.assertRaisesRegex(bastion.Invalid, "grace period", self.cell.connect, grace=asked)

    def test_a_scanner_reads_every_kind_of_name(self):
        self.a.write(self.file, "old")
        for batch in range(30):  # three pages' worth
            self.a.commit(*(op.write(f"{self.dir}/{100 * batch + i:0200}", "") for i in range(100)))
        for i in range(50):
            self.assertRaises(bastion.NotFound, self.b.read, f"{self.dir}/absent{i}")
        self.assertEqual(self.b.stat(self.file).size, 3)
        self.assertRaises(bastion.NotDir, self.b.list, self.file)
        for _ in range(3):  # with no interest, with one, and from the cache
            self.assertEqual(self.b.read(self.file).text, "old")
            self.assertEqual(len(self.b.list(self.dir).entries), 3001)
        self.a.write(self.file, "new")
        self.assertEqual(self.b.read(self.file).text, "new")

    def test_files_and_guards(self):
        self.assertRaises(bastion.NotFound, self.b.read, self.file)
        generation = self.a.write(self.file, "één", if_generation=0)
        file = self.b.read(self.file)
        self.assertEqual((file.text, file.stat.generation, file.stat), ("één", generation, self.b.stat(self.file)))
        self.assertRaises(bastion.Conflict, self.a.write, self.file, b"", if_generation=0)
        self.assertRaises(bastion.Exists, self.a.commit, op.delete(self.file), op.mkdir(self.dir))
        self.assertEqual(self.b.fetch(self.file), file)
        self.a.commit(op.check(self.file, if_generation=generation), op.delete(self.file), op.create(self.file))
        self.assertRaises(bastion.Gone, self.a.delete, self.file, if_instance=file.stat.instance)
        self.assertRaises(bastion.IsDir, self.b.read, self.dir)
        self.assertRaises(bastion.NotDir, self.b.list, self.file)
        self.assertRaises(bastion.NotEmpty, self.b.delete, self.dir)

    def test_bad_input_is_raised_to_its_caller_and_harms_nothing(self):
        self.a.list(self.dir)
        self.a.stat("/")
        self.assertRaises(bastion.Invalid, self.a.stat, self.dir + "/")  # though it is the name of a listing in the cache
        self.assertRaises(bastion.Invalid, self.a.list, "")
        self.assertRaises(bastion.Invalid, self.a.write, self.file, b"", if_instance=0)
        self.assertRaises(bastion.Invalid, self.a.lock, self.dir, lock_delay=61)
        self.assertRaises(bastion.TooLarge, self.a.commit, *[op.write(self.file, bytes(bastion.MAX_FILE_SIZE))] * 9)
        self.assertRaises(TypeError, self.a.write, self.file, 5)
        self.assertRaises(TypeError, self.a.write, self.file, b"", parents=2, timeout=5)
        self.assertRaises(TypeError, self.a.lock, self.dir, wait=5, timeout=5)
        self.assertRaises(TypeError, self.a.write, self.file, b"", if_instance="")
        self.assertRaises(TypeError, self.a.lock, self.dir, if_instance="")
        self.assertRaises(OverflowError, self.a.write, self.file, b"", if_generation=-1)
        self.assertRaises(OverflowError, self.a.lock, self.dir, lock_delay=-1)
        self.assertRaises(bastion.Invalid, bastion.connect, "nowhere")
        self.a.write(self.file, b"")

    def test_a_read_is_cached_until_a_write(self):
        for data in b"old", b"new":
            self.a.write(self.file, data)
            hits = self.b.stats.hits
            eventually(lambda: self.assertEqual(self.b.read(self.file).data, data) or self.b.stats.hits > hits)

    def test_a_listing_follows_changes_and_spans_pages(self):
        names = [f"{i:05}" + "x" * 200 for i in range(4096)]
        for start in range(0, len(names), 128):
            self.a.commit(*[op.create(f"{self.dir}/{name}") for name in names[start : start + 128]])
            if start < 1024:
                self.assertEqual(self.b.list(self.dir).names, names[: start + 128])
        for at in 7, 2000, -1:
            before, gone = self.b.list(self.dir), names.pop(at)
            self.a.commit(op.delete(f"{self.dir}/{gone}"), op.delete(f"{self.dir}/{names[at]}"), op.mkdir(f"{self.dir}/{names[at]}"))
            after = self.b.list(self.dir)
            self.assertEqual(after.names, names)
            self.assertIs(after.entries[-9], before.entries[-10 if at < 0 else -9])  # so it was not sent again
            changes = [(bastion.Entry(gone, False, False), False), (bastion.Entry(names[at], True, False), True)]
            self.assertEqual(list(after.changes_since(before)), sorted(changes))
        self.assertEqual([entry.name for entry in self.b.entries(self.dir)], names)

    def test_watches(self):
        with self.b.watch(self.file) as node, self.b.watch_children(self.dir) as children:
            self.assertEqual((next(node).exists, next(children).exists, node.get(timeout=0)), (False, True, None))
            revision = self.a.write(self.file, b"here", ephemeral=True)
            self.assertEqual((next(node).file.data, next(children).version), (b"here", revision))
            self.a.close()
            self.assertFalse(next(node).exists)
        self.assertEqual(list(node), [])

    def test_a_revoked_reader_loses_its_cache_and_its_watch(self):
        self.a.write(self.file, b"secret")
        reader = self.enter(self.cell.connect(principal="reader"))
        self.a.set_acl(self.file, bastion.ACL(read="*"))
        watcher = reader.watch(self.file)
        self.assertEqual(next(watcher).file.stat.acl, ("*", "", ""))
        self.a.set_acl(self.file, bastion.ACL())
        self.assertRaises(bastion.PermissionDenied, reader.read, self.file)
        self.assertRaises(bastion.PermissionDenied, list, watcher)

    def test_locks(self):
        with self.a.lock(self.file, create=True) as first:
            self.cell.command("check", str(first.sequencer))
            self.assertRaises(bastion.Busy, self.b.lock, self.file, wait=False)
            with self.assertRaises(bastion.Unavailable) as timed_out:
                self.b.lock(self.file, timeout=0.05)
            self.assertIsInstance(timed_out.exception, bastion.UnknownOutcome)
            eventually(lambda: not self.b.lock_info(self.file).waiters)
            second = self.b.claim(self.file, shared=True)
            eventually(lambda: [waiter.session for waiter in self.a.lock_info(self.file).waiters] == [self.b.session_id])
        with second, self.a.lock(self.file, shared=True):
            self.assertGreater(second.sequencer.number, first.sequencer.number)
            self.assertRaises(bastion.Released, first.check)
            self.assertRaises(bastion.Stale, self.a.check, first.sequencer)
            self.assertRaises(bastion.Stale, self.a.write, self.file, b"", if_held=first.sequencer)

    def test_threads_share_a_client(self):
        def increment(client):
            with client.lock(self.file) as lock:
                client.write(self.file, str(int(client.read(self.file).text) + 1), if_held=lock.sequencer)

        self.a.write(self.file, "0")
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1e-5)
        list(self.pool.map(increment, [self.a, self.b] * 50))
        self.assertEqual(self.a.read(self.file).text, "100")

    def test_close_ends_every_wait_and_thread(self):
        self.b.lock(self.dir)
        waiting, watching = self.pool.submit(self.a.lock, self.dir), self.pool.submit(list, self.a.watch(self.file))
        eventually(lambda: self.b.lock_info(self.dir).waiters)
        self.a.close()
        self.b.close()
        self.assertIsInstance(waiting.exception(), bastion.Closed)
        self.assertEqual(len(watching.result()), 1)
        eventually(lambda: not [thread for thread in threading.enumerate() if thread.name.startswith("bastion")])

    def test_a_forked_child_opens_a_session_of_its_own(self):
        with self.a.lock(self.dir) as lock:
            pid = os.fork()
            if pid == 0:
                try:
                    with self.a.reopen() as own:
                        self.assertRaises(bastion.Busy, own.lock, self.dir, wait=False)
                    os._exit(0)
                finally:
                    os._exit(1)
            self.assertEqual(os.waitpid(pid, 0)[1], 0)
            self.a.check(lock.sequencer)

    def test_elections(self):
        leaders = election.observe(self.b, self.dir)
        self.assertIsNone(next(leaders))
        candidate = election.Candidate(self.b, self.dir, "b:80")
        with election.campaign(self.a, self.dir, "a:80") as term:
            self.assertEqual((term.leading, next(leaders).address), (True, "a:80"))
            quitter = election.Candidate(self.b, self.dir)
            running, quitting = (self.pool.submit(c.run, lambda client, guard: guard.sleep()) for c in (candidate, quitter))
            eventually(lambda: len(self.a.lock_info(self.dir).waiters) == 2)
            quitter.stop()
            self.assertIsNone(quitting.result(PATIENCE))
        self.assertRaises(bastion.Released, term.publish, "a:81")
        self.assertEqual(next(filter(None, leaders)).address, "b:80")
        candidate.stop()
        self.assertIsNone(running.result(PATIENCE))
        self.assertEqual(election.Candidate(self.a, self.dir).run(lambda client, guard: election.current(client, self.dir) or 7), 7)
        self.assertEqual(self.a.lock_info(self.dir).holders, ())

    def test_an_election_outlasts_the_deletion_of_its_directory(self):
        mkdir, deletions = self.a.mkdir, []

        def mkdir_and_lose_it(path, **options):
            mkdir(path, **options)
            if deletions:
                self.b.delete(deletions.pop())

        with mock.patch.object(self.a, "mkdir", mkdir_and_lose_it):
            deletions += [self.dir] * 2
            with election.campaign(self.a, self.dir, "a:80") as term:
                self.assertTrue(term.leading)
            deletions += [self.dir] * 2
            self.assertEqual(election.Candidate(self.a, self.dir).run(lambda client, guard: 7), 7)

    def test_a_wrong_address_is_explained(self):
        with self.assertRaisesRegex(bastion.Unavailable, "refused"):
            bastion.connect("127.0.0.1:1", timeout=0.5)

    def test_the_tour(self):
        tour = self.cell.start(sys.executable, "-m", "examples.tour")
        self.assertEqual(tour.stdout.read().split("\n"), ["fast", "now b'safe'", "refused", "10.0.0.7:9000", ""])


@needs_cell
class TLSTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cell = Cell(cls.addClassCleanup, "--replicas=1", "--tls")
        cls.certs = cls.cell.dir / "certs"

    def issue(self, name):
        self.cell.command("certs", "issue", name, f"--dir={self.certs}")
        return self.certs / name

    def test_the_certificate_names_the_principal_and_large_frames_pass(self):
        with self.cell.connect() as admin, self.cell.connect(certs=self.issue("app")) as app:
            data = os.urandom(bastion.MAX_FILE_SIZE)
            with futures.ThreadPoolExecutor(16) as pool:
                list(pool.map(lambda i: admin.write(f"/{i}", data), range(32)))
                self.assertEqual(set(pool.map(lambda i: admin.fetch(f"/{i}").data, range(32))), {data})
            admin.set_acl("/0", bastion.ACL())
            self.assertRaises(bastion.PermissionDenied, app.read, "/0")

    def test_the_wrong_credentials_fail_at_once(self):
        self.assertRaises(bastion.PermissionDenied, self.cell.connect, certs=None)
        self.assertRaises(bastion.Invalid, self.cell.connect, certs=self.cell.dir)
        other = Cell(self.addCleanup, "--replicas=1")
        self.assertRaisesRegex(bastion.PermissionDenied, "TLS", other.connect, certs=self.cell.certs)
        self.cell.command("certs", "init", f"--dir={other.dir}/certs", "--cell-name=dev", "--members=r1=127.0.0.1:1")
        self.assertRaisesRegex(bastion.PermissionDenied, "trust", self.cell.connect, certs=other.dir / "certs/admin")

    def test_credentials_load_after_a_renewal_that_was_cut_short(self):
        torn = shutil.copytree(self.issue("torn"), self.cell.dir / "torn")
        shutil.copy(self.issue("torn") / "tls.key", torn)
        self.cell.connect(certs=torn).close()
        shutil.copy(self.issue("another") / "tls.key", torn)
        self.assertRaises(bastion.Invalid, self.cell.connect, certs=torn)

    def test_a_client_leaves_a_server_that_has_been_revoked(self):
        own = shutil.copytree(self.issue("watchful"), self.cell.dir / "watchful")
        server = ssl.PEM_cert_to_DER_cert((self.certs / "r1/tls.crt").read_text())
        with self.cell.connect(certs=own) as client:
            (own / "revoked").write_text(f"{bastion._tls._serial(server):x}\n")
            eventually(lambda: client._driver.link._connection is None)
            (own / "revoked").write_text("")  # so that it can close its session

    def test_a_running_client_is_told_that_its_certificate_is_refused(self) -> None:
        own = shutil.copytree(self.issue("refused"), self.cell.dir / "refused")
        client = self.cell.connect(certs=own)
        self.addCleanup(client._driver.abandon)
        self.cell.command("certs", "revoke", "refused", f"--dir={self.certs}")

        def is_told() -> bool:
            with self.assertRaises(bastion.Error) as caught:
                client.fetch("/absent", timeout=0.1)
            return not isinstance(caught.exception, bastion.PermissionDenied) and "certificate" in str(caught.exception)

        eventually(is_told)

    def test_a_revocation_is_heeded_though_the_key_is_unusable(self):
        issued = self.issue("keyless")
        server = ssl.PEM_cert_to_DER_cert((self.certs / "r1/tls.crt").read_text())
        for name, spoil in ("missing", os.remove), ("rubbish", lambda key: key.write_text("x")):
            own = shutil.copytree(issued, self.cell.dir / name)
            with self.cell.connect(certs=own) as client:
                spoil(own / "tls.key")
                (own / "revoked").write_text(f"{bastion._tls._serial(server):x}\n")
                eventually(lambda: "revoked" in client._driver.connector.last_failure)
                shutil.copytree(issued, own, dirs_exist_ok=True)  # so that it can close its session
                (own / "revoked").write_text("")
                eventually(lambda: client._driver.link._connection)

    def test_a_session_goes_on_with_renewed_files_once_its_first_certificate_is_revoked(self):
        own = self.issue("renewed")
        first = bastion._tls._serial(ssl.PEM_cert_to_DER_cert((own / "tls.crt").read_text()))
        stale = shutil.copytree(own, self.cell.dir / "stale")

        def is_refused(certs):
            try:
                self.cell.connect(certs=certs)._driver.abandon()
            except bastion.PermissionDenied:
                return True
            return False

        with self.cell.connect(certs=own) as client:
            connection = client._driver.link._connection
            self.issue("renewed")
            self.cell.command("certs", "revoke", f"{first:x}", f"--dir={self.certs}")
            eventually(lambda: is_refused(stale))
            eventually(lambda: client._driver.link._connection is not connection)
            self.assertRaises(bastion.NotFound, client.fetch, "/absent")

    def test_a_server_is_refused_if_it_is_revoked_or_of_another_cell_or_a_client(self):
        def der(name):
            return ssl.PEM_cert_to_DER_cert((self.certs / name / "tls.crt").read_text())

        own = shutil.copytree(self.issue("careful"), self.cell.dir / "careful")
        with self.cell.connect(certs=own) as client:
            bundle = client._options.transport.credentials._bundle
            self.assertRaisesRegex(ValueError, "role", bundle._admit, [der("admin")])
            self.assertRaisesRegex(ValueError, "cell", bundle._admit, [der("r1").replace(b"bastion://d", b"bastion://x")])
        (own / "revoked").write_text(f"# a comment\n{bastion._tls._serial(der('r1')):x} r1\n")
        self.assertRaisesRegex(bastion.PermissionDenied, "revoked", client.reopen)  # which reads the directory again
