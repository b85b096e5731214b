# Java kept a lock in a cell that had gone back in time, or been restored

**Found by** an independent test of the clients, on release 0.8.

**How it showed.** All disks were put back to an earlier copy. Python refused the cell. Java's `isHeld` stayed true while another had the lock, and it read an old value, directly and through an agent.
By reading, it also passed over a restoration that was silent for a second, and never asked again.

**Cause.** Calls carried no highest revision, and an agent's own client did not know what its callers had seen. Addresses were greeted once, before the first session.

**Fix.** Calls and answers carry [`Bastion-Seen`](../java-network.md#the-rules). Java keeps the [roll call](../roll-call.md): before each session, and afterwards for servers that were silent.
An agent that is restarted after the cell went back still gives reads until the caller's next renewal is refused, which is within about 2 s.

**Cost.** A greeting within the server for each of Java's reads. A dark address costs `connect` 3.5 s, where it cost 1 s. Servers of 0.8 ignore the header, and give no such protection.

**Test.** `TestCallerThatHasSeenALostPastIsRefused`, `RefusalChecks.testHighestRevisionIsSentAndItsLossRefusesReadsToo` and `CensusChecks.testCellIsLeftOnceItsRestorationAnswers`.
