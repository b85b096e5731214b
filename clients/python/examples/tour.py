"""Files, a watch, a lock and an election. Start a cell with 'bastion dev', and run this."""

import os

import bastion
from bastion import election

with bastion.connect(os.environ.get("BASTION_CELL", "localhost:7400")) as client:
    # Files. A read comes from the cache when it can, and is never out of date.
    client.write("/config/mode", "fast", parents=True)
    file = client.read("/config/mode")
    print(file.text)

    # A compare-and-swap. It raises bastion.Conflict if the file has been written since we read it.
    client.write("/config/mode", "safe", if_generation=file.stat.generation)

    # A watch gives the present state, and then each change.
    with client.watch("/config/mode") as events:
        for event in events:
            print("now", event.file.data if event.file else "absent")
            break

    # A lock. Its sequencer proves the grant, and the cell refuses a write from a holder that has lost it.
    with client.lock("/jobs/report", create=True) as lock:
        client.write("/jobs/report", "done", if_held=lock.sequencer)
    try:
        client.write("/jobs/report", "too late", if_held=lock.sequencer)
    except bastion.Stale:
        print("refused")

    # An election. The block runs once this program has won, and leaving it resigns.
    with election.campaign(client, "/indexer", "10.0.0.7:9000"):
        leader = election.current(client, "/indexer")
        print(leader.address if leader else "nobody")
