# An earlier connection's close ended a resumed ZooKeeper session

**Found by** a review. The promise was narrowed then. An independent test later showed it on real processes.

**How it showed.** A close waited in a paused proxy while the session was resumed elsewhere and took a lock. When the proxy woke, about half of such sessions ended.

**Cause.** A close did not carry its connection's attachment. Only its random request number decided whether it was refused.

**Fix.** The close carries the attachment as its fingerprint. A new field would have been refused by an older master during an upgrade.
The master refuses a fenced close at any cell version. From version 7 the entry does too, which covers an attach that was still on its way to the log.
Below 7 the master lets a session have only one attach or close on its way, and puts off the next (`master/zkupgrade.go`).
A proxy of an earlier release sends no attachment. But each connection numbers its requests from a random start, so a close that is far from the lane's last number is refused. About one such close in four million still passes.

**Tests.** `TestBeforeTheRiseACloseDoesNotRaceWithAnAttach`, `TestAnOldProxysCloseIsFencedByItsNumber`, `TestAnAttachFencesTheCloseOfTheConnectionBefore` and `TestTheMasterRefusesAnEarlierConnectionsCloseAtAnyVersion`.
The simulator now fails if a session is closed though its client has not asked for that since it was last accepted.

**Cost.** None.
