# Feeds gave purged contents

**Found by** an independent test of the history.

**How it showed.** After `history purge` had returned, any reader of the file got the secret by following it from an earlier revision, also after a failover.

**Cause.** A purge was only an event in the history. The feeds' record has each write's contents, and proxies keep pages of it.

**Fix.** The state remembers the purges that cover its record, and a feed that comes to a version which was replaced and then purged is told `MISSED`. So is one that asks only for stats, since those have a checksum. A version that was current at the purge is still given.
The purges travel with the pieces of the record that a replica fetches after a start. A purge draws no revision, so the giver must have applied the caller's log index. A piece from release 0.8 has no purges, and counts as a purge of the root.
A proxy gives a page to no call that came 2 s after it asked for the page, and a purge waits for so long.

Not chosen: erasing the record in place. That holds up the log for a walk of 64 MiB, and changes a format that 0.8 copies. Nor telling proxies of each purge: 0.8's would not listen, whereas the wait covers their second too, unless the page was late.

**Tests.** `TestAFeedIsMissedExactlyIfItPassesAPurgedVersion` (against a model), `TestAPurgeOutlastsCountlessOthersAndAReplicaThatKeepsNone`, `TestALatePageIsGivenToNoCallThatCameLongAfterItWasAskedFor`, `TestAPurgeOutwaitsThePagesThatProxiesShare`.

**Cost.** A purge takes at least 2.1 s. A page that takes over 2 s to reach a proxy is not kept. In an upgrade from 0.8, a feed that is behind a replica's restart, and passes a replaced version, is told `MISSED`. A master that still runs 0.8 still gives the contents.
