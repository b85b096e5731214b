import os
import signal
import threading
import unittest

import bastion
from bastion import op
from bastion._core import checksums, codec, messages
from bastion._core.calls import Call
from bastion._core.feed import Advance, TreeRead, take
from bastion._core.protocol import Code, FeedChangeKind

from .cell import PATIENCE, Cell, eventually, needs_cell


def written(revision, contents=b"x"):
    return messages.FeedChange(revision, FeedChangeKind.WRITTEN, "/d/f", messages.Stat(generation=revision, size=1), contents)


def encoded(*changes):
    return codec.encode(messages.FeedChanges(list(changes)))


def reply(*pages):
    return messages.Reply(feed=messages.FeedPages(list(pages)))


class PagesTest(unittest.TestCase):
    def test_a_feed_takes_only_pages_that_join_up(self):
        pages = reply(messages.FeedPage(3, 6, encoded(written(4), written(6))), messages.FeedPage(5, 9, encoded(written(6), written(8))))
        self.assertEqual(take(pages, 4), Advance([written(6), written(8)], 9, False, []))
        self.assertRaises(bastion.Invalid, take, pages, 2)
        self.assertRaisesRegex(bastion.Invalid, "upgrade", take, messages.Reply(), 2)

    def test_an_altered_page_is_asked_for_again(self):
        call = Call(messages.Request(feed=messages.Feed("/d", 3)), print)
        page = messages.FeedPage(3, 6, encoded(written(4)))
        page.checksum = checksums.of_page(call.request.feed, page)
        self.assertIsNone(call.verified(reply(page)).error)
        page.changes = b""
        self.assertEqual(call.verified(reply(page)).error, messages.Error(Code.OVERLOADED, "the answer was altered on its way"))

    def test_a_tree_takes_nothing_of_another_revision(self):
        read = TreeRead("/d", False)
        read.take_page(reply(messages.FeedPage(5, 5, nodes=encoded(written(4, b"")))))
        read.fill("/d/f", messages.Answer(stat=messages.Stat(generation=6), contents=b"n"))
        self.assertFalse(read.is_whole)
        read.fill("/d/f", messages.Answer(stat=messages.Stat(generation=4), contents=b"y"))
        read.advance(Advance([written(3, b"o")], 3, False, []))
        self.assertEqual((read.is_whole, read.revision, read.nodes["/d/f"].contents), (True, 5, b"y"))

    def test_a_tree_of_shared_pages_is_no_older_than_its_own_first(self):
        read = TreeRead("/d", False)
        for since, through, following in (12, 12, "/d/z"), (10, 10, "/d/z"), (10, 11, ""), (11, 12, ""):
            self.assertFalse(read.is_whole)
            read.take_page(reply(messages.FeedPage(since, through, next=following)))
        self.assertTrue(read.is_whole)

    def test_a_deleted_subtree_loses_only_what_came_before(self) -> None:
        def made(path: str, at: int) -> messages.FeedChange:
            return messages.FeedChange(at, path=path, stat=messages.Stat(instance=at))

        read = TreeRead("/d", False, shared=False)
        read.take_page(reply(messages.FeedPage(5, 5, nodes=encoded(made("/d/e/old", 2), made("/d/ee", 2)), next="/d/z")))
        self.assertEqual(read.next_page(), messages.Feed("/d", 5, "/d/z", net=True, rescans=True))
        closed = messages.FeedChange(7, bastion.ChangeKind.DELETED.value, "/d/e", with_subtree=True)
        read.advance(Advance([closed, made("/d/e/new", 9)], 9, False, [made("/d/e/secret", 6), made("/d/e/newer", 9)]))
        self.assertEqual((sorted(read.nodes), list(read.unreadable)), (["/d/e/new", "/d/ee"], ["/d/e/newer"]))

    def test_a_reading_goes_back_for_a_subtree_that_comes_into_view(self):
        def came(path, at):
            return encoded(messages.FeedChange(at, path=path, stat=messages.Stat(instance=1), with_subtree=True))

        read = TreeRead("/d", False, shared=False)
        for page, scan in [
            (messages.FeedPage(5, 5, next="/d/m/f"), "/d/m/f"),
            (messages.FeedPage(5, 6, came("/d/a", 6), next="/d/n/f"), "/d/a/ "),
            (messages.FeedPage(6, 6, next="/d/a/b/f"), "/d/a/b/f"),
            (messages.FeedPage(6, 6, next="/d/b/f"), "/d/n/f"),
            (messages.FeedPage(6, 7, came("/d/z", 7)), "/d/z/ "),
            (messages.FeedPage(7, 7), ""),
        ]:
            self.assertFalse(read.is_whole)
            read.take_page(reply(page))
            self.assertEqual(read.next_page().scan, scan)
        self.assertTrue(read.is_whole)


@needs_cell
class FeedTest(unittest.TestCase):
    def test_a_tree_and_its_changes(self):
        cell = Cell(self.addCleanup, "--replicas=1")
        client = cell.connect()
        self.assertEqual(dict(client.read_tree("/d")), {})
        paths = [f"/d/e/{i}" for i in range(4)]
        for path in paths:  # more than a page
            client.write(path, path.encode() * 30_000, parents=True)
        tree = client.read_tree("/d")
        self.assertEqual(list(tree), ["/d", "/d/e", *paths])
        self.assertEqual([tree[path] for path in paths], [client.fetch(path) for path in paths])
        self.assertEqual(client.read_tree("/d", contents=False)[paths[0]], (b"", tree[paths[0]].stat))

        feed = client.follow_tree("/d", tree.revision)
        client.write("/dd", "outside")
        self.assertIsNone(feed.get(0.05))
        both = client.commit(op.write("/d/z", "z"), op.delete(paths[0]))
        client.set_acl("/d/z", bastion.ACL(read="*"))
        got = []
        eventually(lambda: got.append(feed.get(0)) or got[-1])
        kind = bastion.ChangeKind
        self.assertEqual(got[-1].revision, both)
        told = [(c.kind, c.path, c.file and c.file.text) for c in got[-1].changes]
        self.assertEqual(told, [(kind.DELETED, paths[0], None), (kind.CREATED, "/d/z", "z")])

        other = cell.connect()
        resumed = other.follow_tree("/d", feed.revision)
        self.assertEqual(next(resumed).changes[0].kind, kind.ACL_SET)
        self.assertRaises(bastion.Missed, other.follow_tree("/d", both + 1000).get)
        for wrong in 0, -1, "7", tree:
            self.assertRaises(bastion.Invalid, other.follow_tree, "/d", wrong)
        other.close()
        self.assertEqual(list(resumed), [])

    def test_trees_and_mirrors_count_what_they_lack(self):
        cell = Cell(self.addCleanup, "--replicas=1")
        admin, alice = cell.connect(), cell.connect(principal="alice")
        admin.commit(op.write("/d/first", "x", parents=True), op.set_acl("/d", bastion.ACL("*")), op.write("/d/second", "x"))
        with alice.mirror("/d") as mirror:
            for step, lacking in (op.write("/d/first", "y"), 1), (op.set_acl("/d/second", bastion.ACL()), 2), (op.delete("/d/first"), 1):
                admin.commit(step)
                with mirror.view() as tree:
                    self.assertEqual((tree.unreadable, alice.read_tree("/d").unreadable), (lacking, lacking))

    def test_a_mirror_reads_again_when_its_rights_change(self):
        cell = Cell(self.addCleanup, "--replicas=1")
        admin = cell.connect()
        admin.write("/d/closed/f", "x", parents=True)
        admin.commit(*(op.set_acl(path, bastion.ACL(read)) for path, read in [("/d", "*"), ("/d/closed", ""), ("/d/closed/f", "*")]))
        with cell.connect(principal="alice").mirror("/d") as mirror:
            with mirror.view() as tree:
                self.assertEqual(list(tree), ["/d"])
                self.assertRaises(bastion.Invalid, mirror.view().__enter__)
            admin.set_acl("/d/closed", bastion.ACL("*"))
            with mirror.view() as tree:
                self.assertEqual(tree["/d/closed/f"].text, "x")
        self.assertRaises(bastion.Closed, mirror.view().__enter__)

    def test_a_feed_and_a_mirror_go_through_a_failover(self):
        cell = Cell(self.addCleanup, "--replicas=3")
        writer, master = cell.connect(), cell.master()
        reader = cell.connect(master["addr"])
        feed = reader.follow_tree("/d", writer.mkdir("/d"))
        mirror = reader.mirror("/d")
        acknowledged = []

        def write():
            for i in range(60):
                acknowledged.append(writer.commit(op.write("/d/a", str(i)), op.write("/d/b", str(i))))
                if i == 30:
                    os.kill(master["pid"], signal.SIGKILL)

        writing = threading.Thread(target=write)
        writing.start()
        told = []
        for _ in range(60):
            told.append(feed.get(PATIENCE).revision)
            latest = max(acknowledged[-1:] + told)
            with mirror.view(PATIENCE) as tree:
                self.assertGreaterEqual(tree["/d/a"].stat.generation, latest)
                self.assertEqual(tree["/d/a"].data, tree["/d/b"].data)
        writing.join()
        self.assertEqual(told, acknowledged)
