"""A fenced leader. Run several, each with an address of its own, and pause or kill whichever leads."""

import os
import signal
import sys

import bastion
from bastion import election


def serve(client: bastion.Client, guard: bastion.Guard) -> None:
    print("leading with sequencer", guard.sequencer.number, flush=True)
    while guard.sleep(0.5):  # false as soon as leadership is in doubt
        try:
            # This process may be paused just here. If another leads by then, the cell refuses the write.
            client.write("/schedule", sys.argv[1], if_held=guard.sequencer, timeout=1)
        except bastion.Error as error:
            print("not written:", error, file=sys.stderr)
    print("stopped", flush=True)


with bastion.connect(os.environ.get("BASTION_CELL", "localhost:7400"), certs=os.environ.get("BASTION_CERTS") or None) as client:
    candidate = election.Candidate(client, "/scheduler", address=sys.argv[1])
    signal.signal(signal.SIGTERM, lambda *_: candidate.stop())
    candidate.run(serve)
