# A flipped bit in the members was stored by every replica

**Found by** an independent test of the replicas, which altered a running master's memory.

**How it showed.** One bit of a member's address flipped. The master saved it, and logged it to every replica at the next change of members, which cut a healthy voter off.

**Cause.** The members, admissions and history are in the log's position and not in the state, so no seal, sum or audit covered them.

**Fix.** A position has a checksum (`consensus/seal.go`), and one that is made from a damaged position is damaged too. It is checked wherever the state's own damage is, and after it is encoded for a save or a change of members. A replica that fails the check exits, and keeps its disk.

**Tests.** `TestAlteredMembersAreNotProposed`, `TestSealCoversEveryField` and `TestReplicaWithAnAlteredMemberStopsAndKeepsItsDisk`.

**Cost.** A hash of a few dozen words, about twice in each turn of the loop. It was not measured. A change that is announced and not yet proposed got [its own checksum](announced-members-had-no-checksum.md) later.
