# Two replicas on one machine that exchanged their directories' paths left the cell without a master

## How it showed

Found by independent testing of the real programs. Torture's seed 7 did not recover from `swap_directories`. With three replicas on one machine and no other fault,
the second of the pair to start was stranded, and the cell needed a vouch, in 4 runs of 4.

## Cause

A witness is named for its directory's path. The first replica used the other's file again, and so held its lock. The second could not erase it, nor see that its proof was gone.

## Fix

A start erases the file at its path, and makes another, unless its directory's mark names that very file. A replica whose marked file is no longer at its path,
while a live process has another there, takes its own for erased. The rule is the same as before: no run counts while its old proof may stand. To erase a file can only take a proof away.

A file that only earlier releases have used is kept, since no directory names it, and its proof is needed in an upgrade.

Our first fix erased the file only if the mark named another path. Independent testing found that a moved directory was still stranded if the one that took its path was empty,
or was an old copy from that path, since neither knows that it was moved.

Our second fix [erased a good proof](upgrade-on-a-full-disk-erases-the-proof.md) if the first start after an upgrade did not get as far as its mark.

A directory is still stranded while a copy of itself runs at its old path, with the same mark. That is as it should be, since the copy may have inherited the proof. Stop the copy, and restart the replica.

## Test

`TestReplicasThatExchangeTheirDirectoriesPathsAreNotStranded`, `TestEmptyDirectoryAtAMovedOnesPathDoesNotStrandIt`, `TestOldDirectoryAtAMovedOnesPathDoesNotStrandIt` and `TestOnlyAnotherDirectorysWitnessIsVacated`.

## Cost

None.
