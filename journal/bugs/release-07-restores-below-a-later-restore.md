# Release 0.7's restore counts from below that of a later release

**Found by** an independent reading of [wide ranges](../wide-ranges.md). Not fixed.

**How it showed.** A backup of 0.7 was restored by this release as incarnation 1, and then by 0.7 as incarnation 2. A file's generation fell from `0x105b2db8775398` to `0x205b1e6cbc372`, and sequencers are drawn from the same numbers.
With this release for both restores it rose.

**Cause.** 0.7 starts incarnation N at N × 2^48, and later releases at N × 2^52.

**Why this release cannot mend it.** The second restore runs only 0.7's program, on a backup that 0.7 wrote, so nothing of ours is read.
To restore such a backup into the narrow range would put it below the restores that 0.8 has already made. Giving 0.7 an incarnation of 16 × (the last + 1) avoids it.

The same holds for the other case: a cell that has made over 65,536 changes a second, and whose machines are all put back to images with 0.7, is not seen to have gone back in time. That was not reproduced, and has no test.

**Test.** `TestKnownIssueRestoreByRelease07NumbersBelowALaterReleases`.
