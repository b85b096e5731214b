"""Which names a session caches, against a master that answers at once and keeps interests as a cell would."""

from bastion._core import messages as m
from bastion._core.protocol import SECOND

from . import test_session


class Admission(test_session.SessionTest):
    def setUp(self):
        super().setUp(cache_bytes=1 << 30)
        self.interests, self.logged, self.scanned = set(), 0, 0

    def serve(self):
        while self.frames:
            frame = self.frames.pop(0)
            if frame.keep_alive:
                self.receive(renewal=m.Renewal(frame.keep_alive, test_session.LEASES, [], 0))
            for request in frame.requests:
                self.interests -= {forget.name for forget in request.forgets}
                if not request.read:
                    self.reply(request)
                    continue
                if request.read.interest and request.read.name not in self.interests:
                    self.interests.add(request.read.name)
                    self.logged += 1
                self.answer(request, 1, cacheable=bool(request.read.interest))

    def idle(self, seconds):
        for _ in range(seconds * 4):
            self.now += SECOND // 4
            self.step(self.session.tick)
            self.serve()

    def look_up(self, name, stat_only=False):
        hit = self.read(name, stat_only) is None
        self.serve()
        self.assertResults(1)
        self.results.clear()
        return hit

    def scan(self, names):
        for _ in range(names):
            self.scanned += 1
            self.look_up(f"/once{self.scanned}")

    def loop(self, names):
        return sum(self.look_up(f"/again{i}") for i in range(names))

    def test_a_scan_costs_few_interests_and_only_for_a_while(self):
        for _ in range(150):
            self.look_up(f"/once{self.scanned + 1}", stat_only=True)
            self.scan(3)
            self.idle(1)
        self.assertEqual((self.logged, self.interests), (16, set()))

    def test_few_names_are_hits_from_the_second_read_however_late(self):
        self.loop(16)
        self.idle(300)
        self.assertEqual(self.loop(16), 16)

    def test_a_client_that_reads_its_names_again_is_never_refused(self):
        for names in (10, 40, 160, 640):
            self.loop(names)
            self.assertEqual(self.loop(names), names)

    def test_a_slow_loop_becomes_hits_after_a_scan(self):
        self.scan(200)
        for _ in range(3):
            self.loop(1024)
            self.idle(130)
        self.assertEqual(self.loop(1024), 1024)

    def test_a_scan_leaves_what_is_watched_or_has_been_hit(self):
        self.loop(2)
        self.loop(2)
        self.scan(100)
        self.watch("/once1")
        self.watch("/watched")
        self.idle(130)
        self.assertEqual(self.interests, {"/again0", "/again1", "/once1", "/watched"})
