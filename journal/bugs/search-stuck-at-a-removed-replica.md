# The search for a voter stuck at a removed replica

**Found by** an independent test of the replicas.

**How it showed.** A name had passed to a new machine, and the removed replica still ran on its old directory, where the others' `--members` had it. The new machine was down for 6 s, just as a suspended voter returned.
It was never called again, so three sound replicas had no master.

**Cause.** A replica answered any ping from its cell, whichever member it was for. The search ended at the first answer.

**Fix.** A replica answers only its own pings, and a pong bears its id. A search ends only at an answer with the member's id, since an earlier release still answers any ping.

**Test.** `TestRemovedReplicaIsNotTakenForItsNamesakeByItsPongs`.

**Cost.** Ten bytes in a pong.
