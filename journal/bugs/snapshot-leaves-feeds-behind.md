# A snapshot leaves feeds behind

**Found by** an independent check of a record of clients' requests.

**How it showed.** A follower was paused for 15 s, installed a snapshot, and was handed the mastership. A feed that was 32 MB behind failed with `ErrMissed`. So it does at `10c139ec`. No change was skipped in silence.

**Cause.** The record of changes is not part of a snapshot, so it begins afresh there, as after a restart.

**Fix.** From cell version 8 the replica [fetches the record from its peers](../earlier-changes.md) once it serves. The snapshot is as it was.

**Tests.** `TestLoadedStateTakesEarlierChangesForFeeds`, and `TestFeedOutlastsAMasterThatHasJustLoadedItsState` on real replicas.

**Cost.** Up to 80 MiB from one peer after each start or snapshot.
