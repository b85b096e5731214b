# One commit stopped the cell, and replicas set sound disks aside

**Found by** two independent tests of `10c139ec`. An administrator committed a `SET_ACL` of a ZooKeeper node, and then an `IMPORT_ZK` of it or its child.
A majority exited and set their disks aside, and `backup --data` failed on every copy.

**Cause.** `setACL` copied the node but shared its `znode`. The import took that for the draft's own and changed it, which broke the old node's seal at every replica.
A broken seal in memory was then treated as a damaged disk.

**Fix.**

- `node.clone` is the one way to copy a node that may be ZooKeeper's. It applies at every version, so the stopped cell's log now replays, and a salvage loses nothing.
- Below version 7 a master refuses such a commit, since a follower may still run `10c139ec`.
- A failed check of the running state (`node.ErrFaultInMemory`) makes a replica exit and keep its disk. The error names the entry, if it was applying one, and so does a salvage.
  Nothing is saved after a failed check, and a start checks the store and the log, so the disk needs no other judge. The alternative was to replay the log first,
  and keep the disk only if the fault came again. That would miss a fault that each master in turn meets outside the log.

**Tests.** `TestNoMixOfOperationsDamagesTheState` commits every ordered pair of kinds of operation, at versions 5 to 7, and compares running with reloaded states. It found no other such sharing.
Also `TestAnImportAfterASetACLWaitsUntilNoOlderReplicaCanMeetIt` and `TestAFaultInEveryReplicasMemorySetsNoDiskAside`.

**Cost.** One more small allocation for a `SET_ACL` of a ZooKeeper node. Bad memory now shows as an exit, and no longer as data that was set aside.
