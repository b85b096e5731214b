# A purge beside release 0.8 left the secret in its feeds

**Found by** an independent test of purges in an upgrade.

**How it showed.** New programs made a purge, and reported success. Then a replica of 0.8 became master, and its feed gave the secret.

**Cause.** That release erases its history, so it counted as done. But [its feeds ignore purges](feeds-gave-purged-contents.md).

**Fix.** A replica now says that its feeds obey. Below cell version 9 a purge erases what it can, and then fails unless every member has said so. The client fails too if the replica that made the purge has not. The error says to upgrade and purge again.

Nothing in the log makes 0.8 forget a change: the signs that end its feeds are changes of rights, which spare administrators, and imports.

**Test.** `TestAPurgeErasesButFailsWhileAReplicasFeedsMayIgnoreIt`.

**Cost.** Until the version rises, a purge also fails while a replica is down, since nobody knows which release it will return with. This release's client reports every purge in a cell of 0.8 as failed.

**Left.** A replica that goes back to 0.8 after a purge copies the feeds' record, and ignores the purge. A client of 0.8 that is answered by a replica of 0.8 is told of success.

The test's own script took the purge's success for granted. Its copy does as the error says, upgrading the last replica and purging again, before it reads the feed.
