"""Stands in an election, by the rules of the Go package election, and leads until it is stopped.

usage: leader.py HTTP_ADDRESS,... DIRECTORY OWN_ADDRESS
"""

import signal
import sys

from cell import Cell
from session import Session


def lead(cell, directory, address):
    with Session(cell) as session:  # closing it takes down the address and frees the lock, in one step
        session.change("Commit", ops=[{"kind": "MKDIR", "path": directory, "parents": True}])
        grant = session.change("Acquire", path=directory, wait=True)
        session.change("Write", path=directory + "/leader", contents=address.encode(), ephemeral=True, if_held=grant.sequencer)

        was_safe = None
        try:
            while not session.ended.wait(0.05):
                if (safe := session.safe()) != was_safe:
                    print("leading " + grant.sequencer if safe else "in jeopardy", flush=True)
                    was_safe = safe
        finally:
            print("stopped", flush=True)  # before the lock is let go
        sys.exit("the session has expired")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    lead(Cell(sys.argv[1]), *sys.argv[2:])
