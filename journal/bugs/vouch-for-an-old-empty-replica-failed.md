# `vouch --empty` failed for a replica that was not yet upgraded

**Found by** an independent test of the operator's commands.

**How it showed.** The power failed during an upgrade, and a replica of `10c139ec` lost its disk. Status advised `vouch --empty`, which timed out each time.

**Cause.** Only the empty replica kept that word, and the earlier release does not know it.

**Fix.** For such a replica the command gives the word to the upgraded ones. There it covers only the run that last answered them, so a restart ends it, as it otherwise does.
The command fails if one that asks for the word does not take it (`TestVouchToTheOthersFailsIfOneThatWaitsForItDoesNotTakeIt`).

**Test.** `TestCandidatesTakeTheWordForAnEmptyDiskOfAnEarlierRelease`.

**Cost.** None. A damaged disk under the earlier release still needs the word, since it answers just as an empty one does.
