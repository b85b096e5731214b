# A truncated witness crashed its replica

**Found by** an independent test of the replicas.

**How it showed.** A running replica's witness was emptied, as `cp` over it does first, and the replica died of SIGBUS.

**Cause.** The file is written through a mapping, with no guard. A short file also passed for the unsealed one of an earlier release, so the check that runs each second took it to be in place.

**Fix.** Every use of the mapping recovers from a fault. A file that is short, or has missed a store, is made again from the process's own copy. A start believes no file that is shorter than an earlier release's.

**Test.** `TestTruncatedWitnessIsSurvivedAndNotBelieved`.

**Cost.** Two deferred calls for each word that is stored. That was not measured.
