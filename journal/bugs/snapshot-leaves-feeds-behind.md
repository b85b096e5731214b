# A snapshot leaves feeds behind

This bug is open.

**Found by** an independent check of a record of clients' requests.

**How it showed.** A follower was paused for 15 s, installed a snapshot, and was handed the mastership. A feed that was 32 MB behind failed with `ErrMissed`. So it does at `10c139ec`. No change was skipped in silence.

**Cause.** The record of changes is not part of a snapshot, so it begins afresh there, as after a restart.

**Why it stays.** A snapshot would have to carry up to 64 MiB more, in a new format, while a majority may be waiting for it. We did not build that.

**Test.** `TestKnownIssueLoadedStateHasNoEarlierChangesForFeeds` is expected to fail.
