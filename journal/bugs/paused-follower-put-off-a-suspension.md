# A paused follower put off a suspension

**Found by** an independent test of the replicas.

**How it showed.** One of five died, a follower was frozen for 30 s, and the master handed over. When the four rebooted, 70 s after the death, they needed a vouch.

**Cause.** A new master goes by the least count of silence. A replica counts none while it is paused, and only one that had restarted took up the others' counts.

**Fix.** A replica also takes up a silence that a majority shared while it was paused, up to the length of that pause.

**Test.** `TestPausedFollowerDoesNotPutOffASuspension`.

**Cost.** None.
