"""Runs the Go dialler's scenarios, as its run_test.go does. testdata/scenarios.txt explains them."""

import heapq
import itertools
import pathlib
import random
import unittest
from collections import defaultdict
from fnmatch import fnmatchcase

from bastion import Placement, errors
from bastion._core import messages as m
from bastion._core.addresses import AddressBook
from bastion._core.connector import Connector
from bastion._core.endpoints import Untrusted
from bastion._core.monitor import Search
from bastion._core.pace import Verb
from bastion._core.protocol import MILLISECOND, SECOND, Code

SEEDS = 10  # at least, for each scenario
SEARCHES = {
    "search-any": (Search.ANY_SERVER, 3600),
    "search-late": (Search.ANY_SERVER, 3600),
    "search-new": (Search.NEW_CONNECTION, 3600),
    "search-master": (Search.MASTER, 1),
    "search-few": (Search.FEW_REPLICAS, 3),
}


def seconds(text):
    return round(float(text) * SECOND)


def fits(server, patterns):
    return any(fnmatchcase(server, pattern) for pattern in patterns)


class Run:
    """Plays the servers and the session."""

    def __init__(self, lines, outage, seed):
        self.lines, self.rand = lines, random.Random(seed)
        names = [f"p{i}" for i in range(int(self.args("proxies", "6")[0]))] + [f"r{i}" for i in range(5)]
        self.servers = {f"10.0.0.1:{i + 1}": name for i, name in enumerate(names)}
        self.hosts = {f"{name}:1": self.addresses(*behind) for name, *behind in lines.get("host", [])}
        if "named" in lines:
            self.hosts = {f"{self.servers[address]}:1": [address] for address in self.addresses("p*")}
        given = [] if "named" in lines else self.addresses(*self.args("given", "p*"))
        cell = ("0000000000000001@" if "id" in lines else "") + ",".join([*given, *self.hosts])
        placement = Placement.PINNED if "pinned" in lines else Placement.STICKY if "sticky" in lines else Placement.SPREAD
        book = AddressBook(cell, placement, "".join(self.args("zone")))
        self.connector = Connector(book, self.rand, looks_up=True, lease=seconds(self.args("lease", "0")[0]))
        self.now = self.outage_ends = 0
        self.events, self.order, self.faults, self.present = [], itertools.count(), {}, None
        event, *named = self.args("when", "lost")
        self.is_prelude = event != "new"
        self.reset()
        if self.is_prelude:
            self.until(60 * SECOND)
            self.connector.opened(self.now, self.present.welcome)
            self.is_prelude = False
            self.reset()
            self.begin(event, self.addresses(*named), self.present)
        self.outage_ends = self.now + outage
        self.until(self.outage_ends + seconds([*self.args("served"), *self.args("unserved"), *self.args("refused")][0]))

    def reset(self):
        self.served_by, self.refusal, self.dialled, self.handshakes, self.open, self.most_open = None, None, [], 0, set(), 0
        self.probes = 0

    def args(self, word, otherwise=""):
        return self.lines[word][0] if word in self.lines else otherwise.split()

    def addresses(self, *patterns):
        return [address for address, server in self.servers.items() if fits(server, patterns)]

    def begin(self, event, addresses, present):
        if event == "lost":
            self.connector.disconnected(self.now)
        elif event in ("move", "drain"):
            self.connector.move(self.now, m.Move("".join(addresses), draining=event == "drain"))
        elif self.present is present:
            search, every = SEARCHES[event]
            self.connector.search(search, addresses)
            if event == "search-late":
                self.connector.hurry(self.now)
            self.after(every * SECOND, lambda: self.begin(event, addresses, present))

    def after(self, wait, do):
        heapq.heappush(self.events, (self.now + wait, next(self.order), do))

    def until(self, end):
        while True:
            while action := self.connector.next_action(self.now):
                self.do(action)
            self.refusal = self.connector.refusal()
            if self.refusal or self.served_by:
                return
            at, do = self.connector.deadline(), lambda: None
            assert at > self.now
            if self.events and self.events[0][0] <= at:
                at, _, do = heapq.heappop(self.events)
            if at > end:
                return
            self.now = at
            do()

    def do(self, action):
        if isinstance(action, str):
            self.after(MILLISECOND, lambda: self.connector.resolved(self.now, action, self.hosts[action]))
        else:
            verb, attempt = action
            verbs = {Verb.CONNECT: self.connect, Verb.GREET: self.greet, Verb.CLOSE: self.open.discard, Verb.USE: self.use, Verb.PROBE: self.probe}
            verbs[verb](attempt)

    def fault_of(self, server):
        if self.is_prelude:
            return {"": "well" if fits(server, self.args("at", "p0")) else "refuses"}
        for line in self.lines.get("fault", []):
            *patterns, kind = [word for word in line if "=" not in word]
            fault = dict(word.split("=") for word in line if "=" in word) | {"": kind}
            if len(self.dialled) < int(fault.get("after", 0)) or self.now < seconds(fault.get("from", 0)):
                continue
            if fits(server, patterns) and self.dialled.count(server) < float(fault.get("first", "inf")):
                return fault
        return {"": "well"}

    def kind_of(self, attempt):
        fault = self.faults[attempt]
        return fault.get("outage", fault[""]) if self.now < self.outage_ends else fault[""]

    def connect(self, attempt):
        fault = self.faults[attempt] = self.fault_of(self.servers[attempt.address])
        self.dialled.append(self.servers[attempt.address])
        wait = max(seconds(fault.get("connect", 0)), MILLISECOND)
        if self.kind_of(attempt) == "refuses":
            self.after(wait, lambda: self.connector.failed(self.now, attempt, ConnectionRefusedError()))
        elif self.kind_of(attempt) != "drops":
            self.after(wait, lambda: self.connector.connected(self.now, attempt, attempt.address))

    def probe(self, attempt):
        self.probes += 1
        fault = self.faults[attempt] = self.fault_of(self.servers[attempt.address])
        if self.kind_of(attempt) not in ("refuses", "drops", "hung", "killed") or fault.get("probe") == "answered":
            self.after(2 * max(seconds(fault.get("connect", 0)), MILLISECOND), lambda: self.connector.awake(attempt))

    def greet(self, attempt):
        self.handshakes += 1
        self.open.add(attempt)
        self.most_open = max(self.most_open, len(self.open))
        wait, was = max(seconds(self.faults[attempt].get("greet", 0)), MILLISECOND), self.kind_of(attempt)
        if was in ("hung", "killed"):
            wait += max(self.outage_ends - self.now, 0)

        def answer():
            kind = self.kind_of(attempt)
            if kind == "hangs-up" or was == "killed":
                self.connector.failed(self.now, attempt, ConnectionResetError())
            elif kind == "crowded":
                self.connector.failed(self.now, attempt, errors.Overloaded("crowded"))
            elif kind == "untrusted":
                self.connector.failed(self.now, attempt, Untrusted("untrusted"))
            elif kind != "hung":
                self.connector.answered(self.now, attempt, self.welcome(attempt.address, kind))

        self.after(wait, answer)

    def welcome(self, address, kind):
        if kind == "restored":
            return m.Welcome(cell="cell.1", cell_id=1 << 40, ancestors=[1, 2])
        lost = self.addresses(*self.args("lost"))
        proxies = [proxy for proxy in self.addresses("p*") if proxy not in lost]
        zones = {proxy: "abc"[i % 3] if "zones" in self.lines else "" for i, proxy in enumerate(proxies)}
        w = m.Welcome(cell="cell", cell_id=2 if kind == "foreign" else 1, no_master=kind == "no-master")
        w.error = {"full": m.Error(Code.OVERLOADED), "forbids": m.Error(Code.PERMISSION)}.get(kind)
        w.replicas = [m.Address(replica) for replica in self.addresses("r*")]
        if "hidden" in self.lines:
            return w
        if "named" in self.lines:
            w.live_proxies = list(self.hosts)
            w.named_proxy_ips = [proxy for proxy in proxies if proxy not in self.addresses(*self.args("named"))]
            return w
        w.live_proxies, w.addr, w.zone = proxies, address if address in zones else "", zones.get(address, "")
        w.former_proxies = [proxy for proxy in self.addresses("p*") if proxy in lost]
        w.silent_replicas = [replica for replica in self.addresses("r*") if replica in lost]
        w.reached_replicas = self.addresses(*self.args("reached"))
        others = [proxy for proxy in self.rand.sample(proxies, len(proxies)) if proxy != address]
        near, far = [p for p in others if zones[p] == w.zone], [p for p in others if zones[p] != w.zone]
        w.proxies = near[:3] + far[:3] if "zones" in self.lines else near[:6]
        w.proxy_zones = [zones[proxy] for proxy in w.proxies]
        return w

    def use(self, attempt):
        def leave_unless_well():
            if self.present is attempt and self.kind_of(attempt) == "well":
                self.served_by = self.servers[attempt.address]
            elif self.present is attempt:
                self.connector.disconnected(self.now)

        self.open.discard(attempt)
        self.present = attempt
        if "from" in (fault := self.fault_of(self.servers[attempt.address])):
            self.faults[attempt] = fault
        if self.kind_of(attempt) in ("well", "restored") or "unserved" in self.lines:
            self.served_by = self.servers[attempt.address]
        else:
            self.after(130 * MILLISECOND if self.args("when") == ["new"] and "from" not in fault else 2 * SECOND, leave_unless_well)

    def has_passed(self):
        by = self.args("served")[1:] or ["*"]
        is_served = self.served_by and fits(self.served_by, by) if "served" in self.lines else not self.served_by
        counts = {"dials": len(self.dialled), "handshakes": self.handshakes, "open": self.most_open, "probes": self.probes}
        is_sparing = all(count <= float(self.args(word, "inf")[0]) for word, count in counts.items())
        is_sparing &= not any(fits(server, self.args("spares")) for server in self.dialled)
        had_sign = "yes" if self.connector.sign_of_life_at else "no"
        return is_served and is_sparing and self.args("sign-of-life", had_sign) == [had_sign] and bool(self.refusal) == ("refused" in self.lines)


class ScenariosTest(unittest.TestCase):
    def test_scenarios(self):
        for block in (pathlib.Path(__file__).parent / "testdata/scenarios.txt").read_text().split("\n== ")[1:]:
            name, *rest = block.strip().split("\n")
            lines = defaultdict(list)
            for word, *args in map(str.split, rest):
                lines[word].append(args)
            first, last, step = map(seconds, lines.get("outages", [[0, 0, 1]])[0])
            outages = range(first, last + 1, max(step, (last - first) // 11))
            with self.subTest(name):
                for seed, outage in zip(range(max(SEEDS, len(outages))), itertools.cycle(outages)):
                    run = Run(dict(lines), outage, seed)
                    self.assertTrue(run.has_passed(), (seed, outage, run.served_by, run.refusal, run.dialled, run.handshakes, run.most_open))

    def test_a_client_that_was_stalled_does_not_take_the_old_cell(self):
        """The restoration's answer may be waiting to be read."""
        lines = ["given r[01]", "id", "when new", "lost r*", "reached r*", "fault r* hung after=1", "unserved 0.01"]
        run = Run({word: [args] for word, *args in map(str.split, lines)}, 0, 0)
        run.now = run.connector.deadline() + 100 * MILLISECOND
        run.until(run.now)
        self.assertIsNone(run.served_by)
        run.until(SECOND)
        self.assertIsNotNone(run.served_by)
