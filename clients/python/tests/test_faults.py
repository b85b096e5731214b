"""Directed faults, with real processes. 'bastion-lab torture --python' does random ones."""

import os
import signal
import socket
import sys
import threading
import time
import unittest

import bastion
from bastion import election

from .cell import PATIENCE, Cell, eventually, needs_cell

# It reads a file for each line of its input, and prints its hits so far and the number in the file, or 0 in jeopardy.
READER = """
import os, sys, bastion
client = bastion.connect(sys.argv[1], timeout=60)
for line in sys.stdin:
    try:
        number = client.read(line.strip()).text
    except bastion.Jeopardy:
        number = 0
    print(client.stats.hits, number, flush=True)
"""


@needs_cell
class FaultTest(unittest.TestCase):
    def test_the_cache_is_never_out_of_date(self):
        cell = Cell(self.addCleanup, "--replicas=3", "--cache-lease=500ms")
        client, master = cell.connect(), cell.master()
        reader = cell.start(sys.executable, "-c", READER, master["addr"])  # so that it loses its proxy with the master
        acknowledged = hits = 0

        def write(times=1):
            nonlocal acknowledged
            for _ in range(times):
                client.write("/counter", str(acknowledged + 1))
                acknowledged += 1

        def check():
            """Report whether the read was a hit."""
            nonlocal hits
            floor, before = acknowledged, hits
            print("/counter", file=reader.stdin)
            hits, number = map(int, reader.stdout.readline().split())
            self.assertFalse(0 < number < floor, f"read {number} after the write of {floor} was acknowledged")
            return hits > before

        def race():
            for _ in range(20):
                eventually(check)
                writer = threading.Thread(target=write, args=[3])
                writer.start()
                while writer.is_alive():
                    check()
                check()

        write()
        race()
        os.kill(master["pid"], signal.SIGKILL)
        race()
        self.assertEqual(acknowledged, 121)
        # A frozen reader must notice as it wakes: by the clock if a read is waiting (P5), or else by its next renewal (C6).
        for renewed in False, True:
            eventually(check)
            reader.send_signal(signal.SIGSTOP)
            time.sleep(1)  # until its cache lease has lapsed, so that it is not even told
            write()
            threading.Timer(0.1, reader.send_signal, [signal.SIGCONT]).start()
            time.sleep(1 if renewed else 0)
            check()

    def test_a_leader_outlasts_an_outage(self):
        cell = Cell(self.addCleanup, "--replicas=3", "--session-lease=3s", "--tls")
        leader = cell.start(sys.executable, "-m", "examples.leader", "a:80")
        leading = leader.stdout.readline()
        master = cell.master()
        follower = next(process for process in cell.processes if process != master)
        os.kill(follower["pid"], signal.SIGSTOP)
        os.kill(master["pid"], signal.SIGKILL)
        stopped = leader.stdout.readline()
        os.kill(follower["pid"], signal.SIGCONT)
        self.assertEqual((stopped, leader.stdout.readline()), ("stopped\n", leading))
        leader.terminate()
        self.assertEqual(leader.wait(PATIENCE), 0)
        self.assertIsNone(election.current(cell.connect(), "/scheduler"))

    def test_a_paused_leader_is_fenced_and_campaigns_again(self):
        cell = Cell(self.addCleanup, "--replicas=1", "--session-lease=2s", "--max-session-lease=1m")
        leader, client = cell.start(sys.executable, "-m", "examples.leader", "a:80"), cell.connect(lease=60)
        old = int(leader.stdout.readline().split()[-1])
        leader.send_signal(signal.SIGSTOP)
        with election.campaign(client, "/scheduler", "b:80") as term:
            generation = client.write("/schedule", "ours", if_held=term.sequencer)
            leader.send_signal(signal.SIGCONT)
            self.assertEqual(leader.stdout.readline(), "stopped\n")
            eventually(lambda: client.lock_info("/scheduler").waiters)
            self.assertEqual(client.stat("/schedule").generation, generation)
        self.assertTrue(old < term.sequencer.number < int(leader.stdout.readline().split()[-1]))

    def test_a_client_leaves_a_draining_proxy_and_keeps_its_lock(self):
        cell = Cell(self.addCleanup, "--replicas=1", "--proxies=1")
        proxy = next(process for process in cell.processes if process["role"] == "proxy")
        client = cell.connect(proxy["addr"])
        lock = client.lock("/lock", create=True)
        guard = lock.guard()
        with self.assertLogs("bastion", "INFO") as logs:
            os.kill(proxy["pid"], signal.SIGTERM)
            eventually(lambda: client.stats.reconnects)
            client.check(lock.sequencer)
            bastion._log.await_handled(PATIENCE)
        self.assertTrue(guard.held)
        self.assertFalse(
            [line for line in logs.output if "left" in line and "silent" not in line], "it should have moved before it was cut off"
        )

    def test_a_session_does_not_reopen_in_another_cell(self):
        cells = [Cell(self.addCleanup, "--replicas=1") for _ in range(2)]
        client = bastion.connect("cell:1", dialer=lambda _, timeout: socket.create_connection(cells[0].addresses.split(":"), timeout))
        client.close()
        cells.reverse()
        self.assertRaisesRegex(bastion.Invalid, "this is cell", client.reopen)
