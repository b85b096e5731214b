# `backup` ignored a signal, and waited for followers that were out of reach

## How it showed

Found by an independent test of the operator's tools. With no master, Ctrl-C did nothing until the timeout.
With packets to two followers dropped, 12 backups of 80 failed, though the master could be reached.

## Cause

The wait for the first byte did not end with the command's context. Followers were tried in turn, for 5 s each.

## Fix

The wait ends with either context. All untried followers are greeted at once, and the first to answer is asked. If none does in a second, the master is.

## Test

`TestBackupThatAwaitsAMasterCanBeInterrupted`, `TestBackupAsksNoFollowerThatIsOutOfReach`.

## Cost

One more handshake with each follower. The nearest tends to be chosen.
