# A sync that failed at the start did not cost the proof

## How it showed

Found by earlier work on the project, which listed it as a limit.

A replica's sync failed while it opened its log, and it exited. The next start inherited the proof, though the kernel may show bytes that it could not write.

## Cause

Only a failure in the running replica's log writer erased the proof.

## Fix

Any failure to open the data erases it, and so does an I/O error while the directory is being locked. A start on a full disk, which stops before it writes, still keeps it.

## Test

`TestFailedSyncAtTheStartCostsTheProof`.

## Cost

After a start that could not open its data, for whatever reason, the replica needs an admission.
