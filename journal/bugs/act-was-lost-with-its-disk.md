# An act was lost with its replica's disk

**Found by** a reading of how acts reach the history.

**How it showed.** An administrator acted while the cell could not commit, and that replica's disk was lost before it could. The history had neither the act nor a gap.

**Cause.** Only that replica kept the act.

**Fix.** An act that has not been logged after 100 ms is offered to every peer, each second, while no master answers. A replica that cannot propose one keeps it in memory, and does the same. It is the call that a master already takes, so 0.8 only refuses it. A replica gives the act up when it records or copies its event.

Rejected: keeping it on the peers' disks. One that returned weeks later would log it again, under that day's date.

**Tests.** `TestAnActWhileThereIsNoMasterOutlastsItsReplica`, `TestAKeptActIsGivenUpOnceItsEventHasBeenCopied`.

**Cost.** While there is no master, each replica with such an act calls each peer once a second.

**Left.** If no peer is up, as in `TestKnownIssueAnActWhileThereIsNoMasterIsLostWithItsDisk`, there is nowhere else to put it. Such a vouch has had no effect on any other replica. Refusing it would stop the one step that ends an outage.
