"""The tables are the Go client's, so that both read an address alike, and take it to mean the same cell."""

import json
import random
import unittest
from pathlib import Path

from bastion import errors
from bastion._core import messages as m
from bastion._core.address import canonical, parse_cell
from bastion._core.census import Census


def table(name):
    return json.loads((Path(__file__).parent / "testdata" / name).read_text())


def welcome(server):
    return m.Welcome(
        cell=server["name"],
        cell_id=server["id"],
        replica="r",
        no_master=server.get("no_master", False),
        replicas=[m.Address(member) for member in server.get("members", [])],
        live_proxies=server.get("live", []),
        former_proxies=server.get("former", []),
        silent_replicas=server.get("silent", []),
        ancestors=server.get("ancestors", []),
    )


class AddressTest(unittest.TestCase):
    def test_parse_cell(self):
        cases = table("cells.json")
        for text, want in cases["good"].items():
            identity, _, addresses = want.rpartition("@")
            self.assertEqual(parse_cell(text), (identity, addresses.split(",")))
        for text, want in cases["bad"].items():
            with self.subTest(text), self.assertRaisesRegex(errors.Invalid, want):
                parse_cell(text)

    def test_which_cell_is_meant(self):
        for world in table("worlds.json"):
            for seed in range(10):
                self.survey(world, random.Random(seed))

    def survey(self, world, rand):
        census = Census(parse_cell(world["cell"]), certified=world.get("certified", False), pinned=world.get("pinned", False))
        servers = {address: welcome(server) for server in world["servers"] for address in server["at"]}

        def meant():
            return {server["id"] for server in world["servers"] if census.means(server["id"])}

        for _ in range(4):
            for name in census.lookups():
                census.resolved(name, world.get("hosts", {}).get(canonical(name), []))
            targets = census.begin_round()
            for address in rand.sample(targets, len(targets)):
                census.answered(address, servers.get(address, m.Welcome()))
                self.assertLessEqual(meant(), {world["use"]}, world["name"])
            census.end_round(targets)
            awaited = census.awaited(census.chosen()) if census.chosen() else []
            for address in rand.sample(awaited, len(awaited)):
                census.answered(address, servers.get(address, m.Welcome()))
                self.assertLessEqual(meant(), {world["use"]}, world["name"])
            for address in awaited:
                census.pass_over(address)
        self.assertEqual(meant(), {world["use"]} - {0}, world["name"])
        self.assertEqual(bool(census.doubt()), not world["use"], world["name"])


class RestoreTest(unittest.TestCase):
    def test_the_id_of_a_restore_means_only_later_cells(self):
        first = (1 << 64) - 3  # so that the sums wrap
        second_restore = parse_cell(f"{first + 2:016x}@host:1")
        for incarnation, matches in (0, False), (1, False), (2, True), (100, True), (32767, True), (32768, False):
            server = m.Welcome(cell_id=1 << 40, ancestors=[first, (first + incarnation) % (1 << 64)])
            self.assertEqual(second_restore.has_id_of(server), matches, incarnation)
