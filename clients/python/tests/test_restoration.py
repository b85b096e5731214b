"""A client whose cell's restoration answers only once it has its session. test_scenarios.py has those that answer sooner."""

import random
import socket
import unittest

import bastion
from bastion._connection import _framed
from bastion._core import messages as m
from bastion._core.address import join_address
from bastion._core.addresses import AddressBook
from bastion._core.lookout import Lookout
from bastion._core.protocol import SECOND

from .cell import PATIENCE, eventually
from .test_driver import FakeCell, Listener

OURS = m.Welcome(cell="fake", cell_id=5)
RESTORATION = m.Welcome(cell="fake.1", cell_id=1 << 40, ancestors=[5, 6])
LEFT = m.Welcome(error=m.Error(message="this cell has been restored"), replaced_cell=5)


class RestorationTest(unittest.TestCase):
    def test_a_session_ends_when_the_restoration_answers_late(self) -> None:
        answers: list[m.Welcome] = []

        def take(sock: socket.socket) -> None:
            with sock:
                sock.recv(1000)
                sock.sendall(b"".join(map(_framed, answers)))

        cell, late = FakeCell(), Listener(take)
        self.addCleanup(cell.listener.stop)
        self.addCleanup(late.stop)
        client = bastion.connect(f"{5:016x}@{join_address(*cell.listener.address)},{join_address(*late.address)}", timeout=PATIENCE)
        self.addCleanup(client._driver.abandon)
        client.read("/file")

        answers.append(RESTORATION)
        with self.assertRaises(bastion.UnknownOutcome):
            client.write("/file", "which the cell never answers", timeout=PATIENCE)
        eventually(lambda: client.state is bastion.State.EXPIRED)
        with self.assertRaisesRegex(bastion.Error, "has been restored"):
            client.read("/file")
        with self.assertRaisesRegex(bastion.Invalid, "has been restored"):
            client.reopen(timeout=PATIENCE)

    def test_a_session_ends_when_its_proxy_leaves_the_cell(self) -> None:
        cell = FakeCell()
        self.addCleanup(cell.listener.stop)
        client = bastion.connect(join_address(*cell.listener.address), timeout=PATIENCE)
        self.addCleanup(client._driver.abandon)
        client.read("/file")

        cell.send(replaced=LEFT.error)
        eventually(lambda: client.state is bastion.State.EXPIRED)
        with self.assertRaisesRegex(bastion.Error, "has been restored"):
            client.read("/file")
        with self.assertRaisesRegex(bastion.Invalid, "has been restored"):
            client.reopen(timeout=PATIENCE)

    def lookout(self, silent: list[str]) -> tuple[AddressBook, Lookout]:
        book = AddressBook("a:1,b:1,x:1", bastion.Placement.SPREAD)
        book.learn(OURS)
        book.keep_to(OURS)
        return book, Lookout(book, silent, random.Random(0))

    def test_a_lookout_leaves_only_for_a_restoration_that_serves(self) -> None:
        given_up = m.Welcome(cell_id=1 << 40, ancestors=[5, 6], no_master=True)
        for answer, leaves, asks_again in (
            (OURS, False, False),
            (m.Welcome(cell="fake.1", cell_id=9), False, False),
            (m.Welcome(), False, True),
            (given_up, False, True),
            (RESTORATION, True, True),
            (LEFT, True, True),
            (m.Welcome(error=LEFT.error, replaced_cell=9), False, True),
        ):
            book, lookout = self.lookout(["x:1"])
            lookout.answered(lookout.targets()[0], answer)
            self.assertEqual((bool(book.replaced), lookout.pause() < 60 * SECOND), (leaves, asks_again), answer)

    def test_a_lookout_comes_round_to_every_address_but_seldom(self) -> None:
        _, lookout = self.lookout([])
        rounds = [(lookout.pause(), lookout.targets()) for _ in range(3)]
        self.assertGreaterEqual(min(pause for pause, _ in rounds), 600 * SECOND)
        self.assertEqual(sorted(targets for _, targets in rounds), [["a:1"], ["b:1"], ["x:1"]])
