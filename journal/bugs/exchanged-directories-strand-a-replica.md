# Two replicas on one machine that exchanged their directories' paths left the cell without a master

## How it showed

Found by independent testing of the real programs. Torture's seed 7 did not recover from `swap_directories`. With three replicas on one machine and no other fault,
the second of the pair to start was stranded, and the cell needed a vouch, in 4 runs of 4.

## Cause

A witness is named for its directory's path. The first replica used the other's file again, and so held its lock. The second could not erase it, nor see that its proof was gone.

## Fix

A directory that has been moved since it last ran erases the file at its new path, and makes another. A replica whose marked file is no longer at its path,
while a live process has another there, takes its own for erased. The rule is the same as before: no run counts while its old proof may stand.

Independent testing found that a moved directory is still stranded if the one that takes its path is empty, or is an old copy from that path, since neither knows that it was moved.
That is open (`TestEmptyDirectoryAtAMovedOnesPathDoesNotStrandIt`, which is expected to fail).

## Test

`TestReplicasThatExchangeTheirDirectoriesPathsAreNotStranded`.

## Cost

None.
