# A salvage dropped later writes, far from the range that it named

Found by an independent test of the salvage. One block of nodes was damaged, and the log deleted one of its files. All 20 later overwrites of other files were missing, and a deleted file was back.

**Cause.** The deletion failed on what remained, so every later revision was one too low. A session's token depends on its revision, so each later session had another token, and its changes were refused.

**Fix.** The log does not say how a change fared, but it does name each session that is used. So at each opening a salvage tries the nearest 4,096 revisions either way for a token that the log has (`state/remains.go`).
If it has fallen behind, it skips ahead. It also names the paths of all changes that failed.

**Test.** `TestSalvageKeepsLaterSessionsWritesAfterAChangeHasFaredOtherwise`.

**What is left.** A change that is conditional on a shifted generation fails, and is named. One that failed in the cell for the sake of a lost node may succeed here, and only the general warning covers that.
