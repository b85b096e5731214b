# One broken link got a sound voter suspended after 4 s

**Found by** an independent test of the core.

**How it showed.** Two followers could not hear each other for 56 s. All processes but one of those two restarted, the other 4 s late. It was suspended at once, and after two more deaths a live majority had no master.

**Cause.** [A restarted replica takes up others' counts of silence](restart-put-off-a-suspension.md). It took the greatest, so one replica's deafness became everybody's, and the master's rule of the least count had nothing lower to go by.

**Fix.** A replica also counts how much of a silence was shared: only while it hears a majority, and only since any replica last showed that it heard the member. Nothing else is taken up.

**Test.** `TestRestartedReplicasTakeUpNoSilenceThatWasOnlyAnothersDeafness`.

**Cost.** A few more bytes in each heartbeat for each silent member. Time without a majority is not passed on to a replica that restarts.
