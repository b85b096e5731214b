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

    # The present state, and then each change, even after the session has expired. An error says why there is no file to give.
    for state in bastion.follow.file(client, "/config/mode"):
        print("now", state.data if isinstance(state, bastion.File) else state)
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
